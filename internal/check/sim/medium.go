package sim

import (
	"slices"
	"time"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/storage/store/engine"
	"example.com/catena/internal/storage/store/pairs"
)

// medium is the model of one Pebble database, and of the time that work on it takes.
type medium struct {
	db      *database
	content pairs.Map
	due     []*func()
}

func (m *medium) Load() pairs.Map { return m.content }

func (m *medium) Store(at cluster.Position, content pairs.Map) {
	d := m.db
	if d.dead {
		d.failf("%v flushes after its death", d.peer)
	}
	if m.content = content; d.disowned {
		return
	}
	if d.trace != nil {
		d.logf("absorbs %v", at)
	}
	d.counts[Flushes]++
	d.stored.database, d.stored.content = at, content
}

func (m *medium) Start(kind engine.Work, job func()) {
	d, mean := m.db, m.db.seek
	var stall time.Duration
	if kind == engine.Tasks {
		// A database with little room has to flush often.
		mean, stall = min(d.flush, 5*ms*time.Duration(d.room)), d.node.databaseStall.remaining(d.now)
	} else if kind == engine.Fetches && mean == 0 {
		job()
		return
	}
	m.due = append(m.due, &job)
	d.after(stall+d.diskDelay(mean), func() { m.run(&job) })
}

func (m *medium) run(job *func()) {
	if i := slices.Index(m.due, job); i >= 0 {
		m.due = slices.Delete(m.due, i, i+1)
		(*job)()
	}
}

func (m *medium) Finish() {
	for len(m.due) > 0 {
		m.run(m.due[0])
	}
}
