package engine

import (
	"context"
	"log/slog"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/catena/internal/base/files/quota"
	"example.com/catena/internal/base/memory/ledger"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/storage/store/arena"
	"example.com/catena/internal/storage/store/disk/lookup"
	"example.com/catena/internal/storage/store/feed"
	"example.com/catena/internal/storage/store/pairs"
	"example.com/catena/internal/storage/store/record"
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

// NewMediumEnv returns an Env whose tenants have a Medium each. It has no budget, and needs no Close.
func NewMediumEnv(pool *arena.Pool, l *ledger.Ledger, fatal func(error)) *Env {
	e := &Env{FS: vfs.NewMem(), Ledger: l, Pool: pool, checksums: quota.NewTurns(), fatal: fatal, logger: slog.New(slog.DiscardHandler)}
	e.Memory.Limit, e.Memory.ledger, e.Memory.lookups = arena.MaxBytes, l, new(lookup.Memory)
	return e
}

// AttachMedium is AttachFolder for a medium, which also takes the place of a database that is closed.
func (s *Tenant) AttachMedium(medium Medium, start Starter) error {
	m, err := metaIn(mapReader{medium.Load()})
	if err != nil {
		return err
	}
	d := s.newDatabase()
	d.backing, d.writer.inline = onMedium{d, medium, map[string]pairs.Map{}}, true
	s.adopt(d, m, start)
	return d.noteFeedMilestones(medium.Load())
}

type onMedium struct {
	d           *Database
	medium      Medium
	checkpoints map[string]pairs.Map
}

func (o onMedium) start(kind Work, job func()) { o.medium.Start(kind, job) }

func (o onMedium) read(use func(Reader) error) error { return use(mapReader{o.medium.Load()}) }

func (onMedium) markDamaged(error) error { return nil }

func (onMedium) checksumPace(context.Context) func(int) error {
	return func(int) error { return nil }
}

func (o onMedium) movePace(ctx context.Context) func(int) error { return o.checksumPace(ctx) }

func (o onMedium) hurry() {
	o.d.cancel()
	o.medium.Finish()
}

func (o onMedium) flushSoon() {
	if s := o.d.shard; !s.Use.FlushWanted.Swap(true) {
		s.Wake()
	}
}

func (o onMedium) store(g *Memtable) error {
	var b mapBatch
	if err := o.d.writer.write(&b, g, o.d.shard.env.MinTimelyFile); err != nil {
		return err
	}
	if g.Meta.Feed.Used() {
		b.RemoveRange([]byte{feed.Space}, feed.After(g.Meta.Feed.Floors.Records))
	}
	content := o.medium.Load().With(&b.Change)
	o.medium.Store(g.Meta.Position, content)
	o.d.noteFlush(g)
	return o.d.noteFeedMilestones(content)
}

func (o onMedium) checkpoint(dir string) error {
	o.checkpoints[dir] = o.medium.Load()
	return nil
}

func (o onMedium) inspect(dir string, use func(scanner, record.Meta) error) error {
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

func (mapReader) Passed() int64 { return 0 }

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

func (b *mapBatch) Set(key, value []byte) error { b.Put(key, value); return nil }

func (b *mapBatch) Delete(key []byte) error { b.Remove(key); return nil }

func (b *mapBatch) DeleteRange(start, end []byte) error { b.RemoveRange(start, end); return nil }

func (*mapBatch) MayEndFile([]byte) error { return nil }

func (*mapBatch) FileRoom() int64 { return math.MaxInt64 }

func (*mapBatch) EndFile() error { return nil }

func (b *mapBatch) writeRows(prefixes [][]byte, write func(rowWriter) error) error {
	for _, prefix := range prefixes {
		b.RemoveRange(prefix, wire.PrefixEnd(prefix))
	}
	return write(b)
}

func (b *mapBatch) writeApart(_ int64, fill func(set func(key, value []byte) error) error) error {
	return fill(b.Set)
}

// noteFeedMilestones takes each block on a medium as a table.
func (d *Database) noteFeedMilestones(content pairs.Map) error {
	var milestones []feed.Milestone
	for key, value := range content.Range([]byte{feed.Space}, feed.End) {
		m, err := feed.MilestoneOf(key, int64(len(value)))
		if milestones = append(milestones, m); err != nil {
			return err
		}
	}
	d.Tail.SetMilestones(milestones)
	return nil
}
