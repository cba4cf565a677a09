package wal

import (
	"bytes"
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/catena/internal/base/files/durable"
	"example.com/catena/internal/base/protocol/cluster"
)

var fuzzFile = fileID{number: 1, salt: 0x0123456789abcdef}

func appendRecord(data []byte, k kind, e cluster.Entry) []byte {
	r := record{kind: k, Entry: e, offset: uint32(len(data))}
	data = append(data, make([]byte, r.size())...)
	r.encode(data[r.offset:], fuzzFile.salt, payloadSum(e.Payload))
	return data
}

func FuzzRecords(f *testing.F) {
	f.Add(appendRecord(appendRecord(nil, kindEntry, sized(1, 13)), kindMark, cluster.Entry{}))
	f.Fuzz(func(t *testing.T, data []byte) {
		for r := range records(data, fuzzFile.salt) {
			again, size := make([]byte, r.size()), headerSize+len(r.Payload)
			if r.encode(again, fuzzFile.salt, payloadSum(r.Payload)); !bytes.Equal(again[:size], data[r.offset:][:size]) {
				t.Fatalf("the record at %d does not encode to its bytes", r.offset)
			}
		}
	})
}

// FuzzOpen gives its input good checksums, so that it reaches the decoders behind them.
func FuzzOpen(f *testing.F) {
	own, history := &file{fileID: fuzzFile}, cluster.History{Promised: 1, Table: cluster.EpochTable{{Epoch: 1, Seq: 1}}}
	c := checkpoint{files: []*file{own}, shards: map[cluster.ShardID]*holdings{0: {history: history, index: index{
		{Span: cluster.Span{First: 2, Last: 3}, epoch: 1, track: &track{file: own, table: own, first: 2, tableAt: headerSize}},
	}}}}
	slots := appendSlot(nil, &record{offset: 48})
	f.Add(slots, c.encode(), uint8(kindHistory), appendHistory(nil, history))
	f.Add(slots, c.encode(), uint8(kindDrop), appendSpan(nil, cluster.Span{First: 3, Last: 4}))
	f.Add(slots, c.encode(), uint8(kindSuccessor), appendFile(nil, own))
	f.Fuzz(func(t *testing.T, table, checkpoint []byte, k uint8, payload []byte) {
		data := appendRecord(nil, kindTable, cluster.Entry{Payload: table})
		data = appendRecord(data, kindCheckpoint, cluster.Entry{Payload: checkpoint})
		data = appendRecord(data, kindEntry, sized(1, 10))
		data = appendRecord(data, kind(k), cluster.Entry{Payload: payload})
		fs := vfs.NewMem()
		must(t, errors.Join(durable.MakeDir(fs, testDir), durable.ReplaceFile(fs, testDir+"/"+fuzzFile.name(), data)))
		l, err := Open(testOptions(fs, func(error) {}))
		if errors.Is(err, ErrDamaged) {
			return
		}
		must(t, err)
		for _, id := range l.Shards() {
			_, spans := l.Shard(id).Held()
			for _, span := range spans {
				if got, err := l.Read(id, span, 1000); err != nil || len(got) == 0 && len(l.Shard(id).Losses()) == 0 {
					t.Errorf("span %v is held, but a read gives %d entries and the error %v, or no loss", span, len(got), err)
				}
			}
		}
		must(t, l.Close())
	})
}

func FuzzParseName(f *testing.F) {
	f.Add(fuzzFile.name())
	f.Fuzz(func(t *testing.T, name string) {
		if id, ours, err := parseName(name); ours && (err != nil || id.name() != name) {
			t.Fatalf("%q parses as %q, error %v", name, id.name(), err)
		}
	})
}
