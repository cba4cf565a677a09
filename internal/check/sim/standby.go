package sim

import (
	"bytes"
	"reflect"
	"slices"

	"example.com/catena/internal/base/memory/ledger"
	"example.com/catena/internal/base/protocol/changes"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/release"
	"example.com/catena/internal/storage/store"
	"example.com/catena/internal/storage/store/engine"
	"example.com/catena/internal/storage/store/pairs"
	"example.com/catena/internal/storage/store/record"
)

// standby is a lone production store that loads one shard's backup, and replays the raw feed of its ranges wherever they move.
// It gets its steps in any order and any number of times, and loses power. Only the next step may take effect,
// and it must then have the keys, IDs and locks that the model had. The archive is a list: its files and rounds are left out.
type standby struct {
	*world
	db     *store.Shard
	env    *store.Env
	disk   standbyDisk
	source *shard
	places []changes.Place

	steps []replayStep
	rows  uint64
	point record.ReplayPoint
	// taken has the number of steps that had taken effect at each of its entries, from zero.
	taken []int
}

type replayStep struct {
	record.Record
	// After the step these partitions are as in the state.
	partitions [][]byte
	as         *modelState
}

const standbyBackup = "backup"

// standbyDisk does its work only when it is told to finish.
type standbyDisk struct {
	content pairs.Map
	due     []func()
}

func (d *standbyDisk) Load() pairs.Map                             { return d.content }
func (d *standbyDisk) Store(_ cluster.Position, content pairs.Map) { d.content = content }
func (d *standbyDisk) Start(_ engine.Work, job func())             { d.due = append(d.due, job) }

func (d *standbyDisk) Finish() {
	for len(d.due) > 0 {
		job := d.due[0]
		d.due = d.due[1:]
		job()
	}
}

// keepArchiving runs one standby after another. b is nil between two.
func (w *world) keepArchiving(b *standby) {
	switch {
	case b == nil:
		b = w.newStandby()
	case !b.follow() || w.chance(0.02):
		b.promote()
		b = nil
	}
	if w.nemesis.active {
		w.after(w.upTo(2*w.archiveGap), func() { w.keepArchiving(b) })
	} else if b != nil {
		b.promote()
	}
}

// newStandby returns nil unless the copy that it draws has a feed.
func (w *world) newStandby() *standby {
	s := pick(w.random, w.shards...)
	r := w.anyNode(s).latest.replica(s.id)
	if r == nil || !r.hasSoundDatabase() || !r.db.HasFeed() || r.db.Outline().Owners.Founders == 0 {
		return nil
	}
	b := &standby{world: w, source: s, taken: []int{0}}
	b.env = store.NewMediumEnv(w.tables, ledger.New(plenty), 0, b.mustSucceed)
	b.env.SetShards(1)
	b.open()

	c := r.db.Capture()
	r.db.medium.Finish()
	begin := c.BeginRestore()
	begin.Backup, b.steps = standbyBackup, []replayStep{{Record: begin}}
	var rows [][]byte
	r.db.mustSucceed(eachRow(c, func(row *record.Row) { rows = append(rows, row.Append(nil)) }))
	for piece := range slices.Chunk(rows, 1+len(rows)/3) {
		b.steps = append(b.steps, replayStep{Record: &record.LoadRows{Backup: standbyBackup, Source: s.id, After: b.rows, Rows: slices.Concat(piece...)}})
		b.rows += uint64(len(piece))
	}
	for _, owned := range c.Owners.RangesOf(s.id, cluster.AllHashes) {
		b.places = append(b.places, changes.Place{HashRange: owned, Shard: s.id, Version: c.Version})
	}
	as := s.stateAt(c.Position)
	b.archive(nil, w.ownedIn(s, as), as)
	return b
}

func (b *standby) mustSucceed(err error) {
	if err != nil {
		b.failf("the standby fails: %v", err)
	}
}

func (b *standby) open() {
	db, err := b.env.OpenOn(&b.disk, 0, func() {})
	b.mustSucceed(err)
	b.db, b.taken = db, b.taken[:db.Applied().Seq+1]
}

func (b *standby) archive(records []byte, partitions [][]byte, as *modelState) {
	at := record.Replayed{ReplayPoint: b.point}
	b.point.Count++
	b.steps = append(b.steps, replayStep{&record.Replay{Backup: standbyBackup, At: at, Next: b.point, Rows: b.rows, Records: bytes.Clone(records)}, partitions, as})
}

// follow reads on, and sends some steps. It reports whether the feed can go on.
func (b *standby) follow() bool {
	b.places, _ = b.readPages(b.places, &changes.Question{Raw: true}, b.anyNode, func(d *database, _ changes.Place, page *changes.Page) {
		if len(page.Records) > 0 {
			b.archive(page.Records, d.caughtUpIn(page), d.shard.stateAt(d.applied))
		}
	})
	b.sendSome()
	return b.places != nil
}

func (b *standby) next() int { return b.taken[len(b.taken)-1] }

func (b *standby) sendSome() {
	for range 3 {
		near := b.next() + pick(b.random, 0, 0, 0, -1, 1)
		b.send(pick(b.random, min(max(near, 0), len(b.steps)-1), min(b.next(), len(b.steps)-1), b.random.IntN(len(b.steps))))
	}
	if b.chance(0.03) {
		flushed := b.disk.content
		b.mustSucceed(b.db.Close())
		b.disk = standbyDisk{content: flushed}
		b.open()
	}
}

func (b *standby) send(i int) {
	step, before, next := b.steps[i], b.db.Origin(), b.next()
	at := cluster.Position{Epoch: 1, Seq: b.db.Applied().Seq + 1}
	p, err := b.db.ExecuteRecord(step.Record, store.Now{At: at, Level: release.Highest, Wall: origin.Add(b.now), Window: b.cluster.IDWindow})
	b.mustSucceed(err)
	if !b.db.Apply(p.Entry) || reflect.DeepEqual(b.db.Origin(), before) == (i == next) {
		b.failf("step %d, a %T, takes the standby from %+v to %+v, and it needs step %d", i, step.Record, before, b.db.Origin(), next)
	}
	p.Buffer.Release()
	if i != next {
		b.taken = append(b.taken, next)
		return
	}
	b.taken = append(b.taken, next+1)
	b.counts[ReplayedSteps]++
	if len(step.partitions) > 0 && (b.db.Origin().Stage == record.Restored || b.chance(0.15)) {
		c := b.db.Capture()
		b.disk.Finish()
		b.mustSucceed(b.source.compare(c, step.partitions, step.as, true))
		b.db.Poll()
	}
}

func (b *standby) promote() {
	last := b.steps[len(b.steps)-1]
	last.Record = &record.FinishReplay{Backup: standbyBackup, At: b.point}
	for b.steps = append(b.steps, last); b.next() < len(b.steps); {
		b.sendSome()
	}
	b.send(b.random.IntN(len(b.steps)))
	b.mustSucceed(b.db.Close())
	b.counts[Promotions]++
}
