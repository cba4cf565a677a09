package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/catena/internal/store/ids"
	"example.com/catena/internal/store/rows"
	"example.com/catena/internal/txn"
	"example.com/catena/internal/wire"
)

// memtableShard is the other way to build a shard: entries go to Pebble's
// memtable, and the head reads through Pebble. It takes the same entries, and
// has the same executor and overlay. IDs are keys, or one record for each entry;
// the records are given no index here, which flatters them on the head.
type memtableShard struct {
	db        *pebble.DB
	idsAsKeys bool
	version   wire.Version
	entries   uint64

	pending    layer
	partition  rows.Partition
	executor   txn.Executor
	ops        []wire.Op
	changes    []change
	key, value []byte
}

func (m *memtableShard) Get(name []byte, _ bool, v *wire.Value) error {
	k := m.partition.Key(rows.Data, name)
	if pending := m.pending.get(&k); pending != nil {
		*v = *pending
		return nil
	}
	return m.read(rows.Data, name, v)
}

func (m *memtableShard) read(space rows.Space, name []byte, v *wire.Value) error {
	m.key = rows.AppendStored(m.key[:0], space, m.partition.Name, name)
	stored, closer, err := m.db.Get(m.key)
	if *v = (wire.Value{}); errors.Is(err, pebble.ErrNotFound) {
		return nil
	} else if err != nil {
		return err
	}
	m.value = append(m.value[:0], stored...)
	return errors.Join(decodeValue(m.value, v), closer.Close())
}

func (m *memtableShard) Scan([]byte, []byte, bool, func([]byte, *wire.Value) bool) error {
	return errors.ErrUnsupported
}

func (m *memtableShard) execute(b *testing.B, calls []Call) []byte {
	payload := (&entryHeader{kind: entryTransactions}).append(make([]byte, 0, 300*len(calls)))
	var verdict []byte
	for i := range calls {
		var r wire.Request
		err := r.Decode(calls[i].Request)
		if m.partition = rows.NewPartition(r.Partition); err == nil {
			m.ops, _, err = r.Parse(m.ops[:0])
		}
		if m.idsAsKeys && err == nil {
			err = m.read(spaceNamed, r.Expiring[:], new(wire.Value))
		}
		if err != nil {
			b.Fatal(err)
		}
		m.version++
		result := must(m.executor.Commit(m, nil, m.ops, m.version))
		verdict = appendVerdict(verdict[:0], fingerprintOf(&r), &result.Outcome)
		first := len(payload)
		payload = appendTransaction(payload, &ids.Record{Partition: r.Partition, ID: r.Expiring[:], Verdict: verdict}, result)
		m.pending.add(payload[first:])
	}
	m.pending.reset()
	return payload
}

func (m *memtableShard) apply(b *testing.B, payload []byte) {
	batch, d := m.db.NewBatch(), wire.NewDecoder(payload)
	check(b, new(entryHeader).decode(&d))
	records := make([]byte, 0, len(payload)/4)
	for d.More() {
		var record []byte
		m.changes, record = decodeTransaction(&d, m.changes[:0])
		changes := m.changes
		if changes[0].key.Space = spaceNamed; !m.idsAsKeys {
			records, changes = append(records, record...), changes[1:]
		}
		for i := range changes {
			c := &changes[i]
			m.key, m.value = rows.AppendStored(m.key[:0], c.key.Space, c.key.Partition, c.key.Name), c.value.Append(m.value[:0])
			if err := batch.Set(m.key, m.value, nil); err != nil {
				b.Fatal(err)
			}
		}
	}
	m.entries++
	check(b, errors.Join(batch.Set(binary.BigEndian.AppendUint64([]byte{byte(spaceTimely)}, m.entries), records, nil),
		batch.Commit(pebble.NoSync), batch.Close()))
}

func BenchmarkMemtable(b *testing.B) {
	for _, role := range []string{"head", "follower"} {
		for _, kind := range []string{"records", "keys"} {
			b.Run(role+"-"+kind, func(b *testing.B) {
				if b.N > 1 {
					benchMemtable(b, role == "head", kind == "keys")
				}
			})
		}
	}
}

func benchMemtable(b *testing.B, head, idsAsKeys bool) {
	s := scenarios[0]
	n := newBenchNode(b, s)
	cache := pebble.NewCache(s.memory / 2)
	defer cache.Unref()
	shards := map[*replica]*memtableShard{}
	// The memtable's databases start as copies of the loaded ones. The replicas only stand for them in measure.
	for i, r := range n.replicas {
		dir := fmt.Sprintf("%s/%d", b.TempDir(), i)
		check(b, r.db.Load().disk.Checkpoint(dir))
		o := &pebble.Options{
			FS: countingFS{vfs.Default, n.written}, Cache: cache, DisableWAL: true, MemTableSize: 32 << 20,
			L0CompactionThreshold: 12, L0StopWritesThreshold: 1000, LBaseMaxBytes: 256 << 20,
		}
		o.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
		o.Levels[0].Compression = func() *sstable.CompressionProfile { return sstable.NoCompression }
		shards[r] = &memtableShard{db: must(pebble.Open(dir, o)), idsAsKeys: idsAsKeys, version: r.applied.version}
		defer func() { check(b, shards[r].db.Close()) }()
	}
	var payload []byte
	left := b.N
	n.measure(b, "trade", func(r *replica, calls []Call) {
		if head {
			n.market.draw(calls, r.clock.Wall)
		} else {
			payload = n.market.entry(payload[:0], shards[r].version, r.clock.Wall)
			shards[r].version += tradesPerEntry
		}
	}, func(r *replica, calls []Call) {
		if head {
			payload = shards[r].execute(b, calls)
		}
		shards[r].apply(b, payload)
		if left -= len(calls); left <= 0 {
			for _, m := range shards {
				check(b, m.db.Flush())
			}
			time.Sleep(time.Second)
		}
	})
}
