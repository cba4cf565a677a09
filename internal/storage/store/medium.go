package store

import (
	"cmp"
	"context"
	"log/slog"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/catena/internal/base/cluster"
	"example.com/catena/internal/base/ledger"
	"example.com/catena/internal/base/wire"
	"example.com/catena/internal/storage/store/arena"
	"example.com/catena/internal/storage/store/disk/lookup"
	"example.com/catena/internal/storage/store/feed"
	"example.com/catena/internal/storage/store/pairs"
)

// Medium is what the simulator gives a shard in the place of Pebble and goroutines.
// Such a shard reads no clock and starts no thread, so it can be run in any order that the simulator draws.
type Medium interface {
	Load() pairs.Map
	// Store replaces the content with the state at a position.
	Store(at cluster.Position, content pairs.Map)
	// Start runs a job at any time, now included. Finish runs all that are still due.
	Start(kind Work, job func())
	Finish()
}

// NewMediumEnv returns an Env for OpenOn alone, which needs no Close. Its tables have no budget. Unless
// sliceRows is zero, a call counts as long after so many rows.
func NewMediumEnv(pool *arena.Pool, l *ledger.Ledger, sliceRows int, fatal func(error)) *Env {
	return &Env{engineEnv: newEngineMediumEnv(pool, l, fatal), slice: cmp.Or(sliceRows*rowWork, sliceWork)}
}

// NewMediumEnv returns an Env whose tenants have a Medium each. It has no budget, and needs no Close.
func newEngineMediumEnv(pool *arena.Pool, l *ledger.Ledger, fatal func(error)) *engineEnv {
	e := &engineEnv{fs: vfs.NewMem(), ledger: l, pool: pool, fatal: fatal, logger: slog.New(slog.DiscardHandler)}
	e.memory.limit, e.memory.ledger, e.memory.lookups = arena.MaxBytes, l, new(lookup.Memory)
	return e
}

// OpenOn is Open for a medium. The shard takes InstallOn for Install and Close for Erase, and sends no Checkpoint.
func (e *Env) OpenOn(m Medium, id cluster.ShardID, wake func()) (*Shard, error) {
	s := e.newShard("", id, wake)
	return s, s.attachMedium(m, s.startTables)
}

// InstallOn replaces the shard's whole state with that of another medium.
func (s *Shard) InstallOn(m Medium) error {
	if err := s.detach(); err != nil {
		return err
	}
	return s.attachMedium(m, s.startTables)
}

// attachMedium is attachFolder for a medium, which also takes the place of a database that is closed.
func (s *tenant) attachMedium(medium Medium, start starter) error {
	m, err := metaIn(mapReader{medium.Load()})
	if err != nil {
		return err
	}
	d := s.newDatabase()
	d.backing, d.writer.inline = onMedium{d, medium, map[string]pairs.Map{}}, true
	s.adopt(d, m, start)
	return d.noteFeedMarks(medium.Load())
}

// Issued returns the last version that a head's executor has given a record. Unlike other methods, it may be called with a reply.
func (s *Shard) Issued() wire.Version { return s.overlay.meta.version }

// Evict frees some cache, as a budget would, and reports whether there was any.
func (s *Shard) Evict() bool { return s.usable() && s.evict() }

type onMedium struct {
	d           *database
	medium      Medium
	checkpoints map[string]pairs.Map
}

func (o onMedium) start(kind Work, job func())       { o.medium.Start(kind, job) }
func (o onMedium) read(use func(reader) error) error { return use(mapReader{o.medium.Load()}) }
func (onMedium) markDamaged(error) error             { return nil }

func (onMedium) checksumPace(context.Context) func(int) error {
	return func(int) error { return nil }
}

func (o onMedium) movePace(ctx context.Context) func(int) error { return o.checksumPace(ctx) }

func (o onMedium) hurry() {
	o.d.cancel()
	o.medium.Finish()
}

func (o onMedium) flushSoon() {
	if s := o.d.shard; !s.use.flushWanted.Swap(true) {
		s.wake()
	}
}

func (o onMedium) store(g *generation) error {
	var b mapBatch
	if err := o.d.writer.write(&b, g); err != nil {
		return err
	}
	if g.meta.feed.Used() {
		b.RemoveRange([]byte{feed.Space}, feed.After(g.meta.feed.Floors.Records))
	}
	content := o.medium.Load().With(&b.Change)
	o.medium.Store(g.meta.position, content)
	o.d.noteFlush(g)
	return o.d.noteFeedMarks(content)
}

func (o onMedium) checkpoint(dir string) error {
	o.checkpoints[dir] = o.medium.Load()
	return nil
}

func (o onMedium) inspect(dir string, use func(scanner, meta) error) error {
	content := mapReader{o.checkpoints[dir]}
	m, err := metaIn(content)
	if err != nil {
		return err
	}
	return use(content.Scan, m)
}

func (o onMedium) discard(dir string) error {
	delete(o.checkpoints, dir)
	return nil
}

type mapReader struct{ content pairs.Map }

func (r mapReader) Get(key []byte) ([]byte, error) { return r.content.Get(key), nil }
func (mapReader) Passed() int64                    { return 0 }

func (r mapReader) Scan(start, end []byte, visit func(key, value []byte) (bool, error)) error {
	for key, value := range r.content.Range(start, end) {
		if more, err := visit(key, value); err != nil || !more {
			return err
		}
	}
	return nil
}

func (r mapReader) ScanReverse(start, end []byte, visit func(key, value []byte) (bool, error)) error {
	var keys [][]byte
	for key := range r.content.Range(start, end) {
		keys = append(keys, key)
	}
	for _, key := range slices.Backward(keys) {
		if more, err := visit(key, r.content.Get(key)); err != nil || !more {
			return err
		}
	}
	return nil
}

func (r mapReader) ScanShort(start, end []byte, _ func(), visit func(key, value []byte) (bool, error)) error {
	return r.Scan(start, end, visit)
}

type mapBatch struct{ pairs.Change }

func (b *mapBatch) Set(key, value []byte) error         { b.Put(key, value); return nil }
func (b *mapBatch) Delete(key []byte) error             { b.Remove(key); return nil }
func (b *mapBatch) DeleteRange(start, end []byte) error { b.RemoveRange(start, end); return nil }
func (*mapBatch) MayEndFile([]byte) error               { return nil }
func (*mapBatch) FileRoom() int64                       { return math.MaxInt64 }
func (*mapBatch) EndFile() error                        { return nil }

func (b *mapBatch) writeRows(prefixes [][]byte, write func(rowWriter) error) error {
	for _, prefix := range prefixes {
		b.RemoveRange(prefix, wire.PrefixEnd(prefix))
	}
	return write(b)
}

func (b *mapBatch) writeApart(_ int64, fill func(set func(key, value []byte) error) error) error {
	return fill(b.Set)
}

// noteFeedMarks takes each block on a medium as a table.
func (d *database) noteFeedMarks(content pairs.Map) error {
	var marks []feed.Mark
	for key, value := range content.Range([]byte{feed.Space}, feed.End) {
		m, err := feed.MarkOf(key, int64(len(value)))
		if marks = append(marks, m); err != nil {
			return err
		}
	}
	d.tail.SetMarks(marks)
	return nil
}
