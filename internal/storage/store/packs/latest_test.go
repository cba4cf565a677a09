package packs

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"strings"
	"testing"

	"example.com/catena/internal/base/memory/ledger"
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/storage/background"
)

// rowsModel is a database's rows, each with the name of its large value.
type rowsModel struct {
	*rand.Rand
	writer  Writer
	version wire.Version
	rows    map[string]string
	// stored has the row of every value that a durable batch had.
	stored map[string]string
}

func newRowsModel(seed uint64, shared *Shared) *rowsModel {
	return &rowsModel{Rand: rand.New(rand.NewPCG(seed, 1)), writer: Writer{latest: NewLatest(shared)}, rows: map[string]string{}, stored: map[string]string{}}
}

// build gives the writer a batch, and returns the rows as they would be after it.
func (m *rowsModel) build() map[string]string {
	after := maps.Clone(m.rows)
	if prefix := fmt.Sprint(m.IntN(40)); m.IntN(2) == 0 {
		m.writer.DropPrefixes([][]byte{[]byte(prefix)})
		maps.DeleteFunc(after, func(row, _ string) bool { return strings.HasPrefix(row, prefix) })
	}
	for i := range 200 {
		// Every other key is the start of the next.
		switch row := fmt.Sprintf("%02d", i/2) + "x"[:i%2]; m.IntN(12) {
		case 0:
			m.writer.Drop([]byte(row))
			delete(after, row)
		case 1, 2:
			p := m.writer.Add([]byte(row), m.version+1+wire.Version(m.IntN(20)), Least, nil)
			after[row] = string(p.shelf.appendName(nil, []byte(row)))
		}
	}
	m.version += 20
	return after
}

// check returns how many rows are known. Only while a batch is being entered may a dead value pass for live.
func (m *rowsModel) check(t *testing.T, entering bool) (rows int) {
	t.Helper()
	for name, row := range m.stored {
		live, known := m.writer.latest.isLive([]byte(name))
		if want := m.rows[row] == name; known && live != want && (want || !entering) {
			t.Fatalf("live is %v for %q, and its row points to %q", live, name, m.rows[row])
		}
		if live {
			rows++
		}
	}
	return rows
}

func (m *rowsModel) step(t *testing.T) (known int) {
	t.Helper()
	before := m.writer
	if after := m.build(); m.IntN(5) == 0 {
		m.writer = before
	} else {
		m.rows = after
		for row, name := range after {
			m.stored[name] = row
		}
		m.check(t, true)
		m.writer.Stored()
	}
	return m.check(t, false)
}

func TestLatestKnowsEveryRowThroughDeletesAndFailedBatches(t *testing.T) {
	for seed := range uint64(10) {
		m := newRowsModel(seed, NewShared(background.NewScheduler(), ledger.New(1<<20)))
		for range 60 {
			if known := m.step(t); known != len(m.rows) {
				t.Fatalf("seed %d: %d of %d rows are known", seed, known, len(m.rows))
			}
		}
	}
}

func TestDatabasesShareTheRoomForTheirLatestRows(t *testing.T) {
	const room = 4 << 10
	shared := NewShared(background.NewScheduler(), ledger.New(4*room))
	var models []*rowsModel
	for seed := range uint64(4) {
		models = append(models, newRowsModel(seed, shared))
		for range 20 {
			used := 0
			for _, m := range models {
				m.step(t)
				used += m.writer.latest.rows.Load().size()
			}
			if used > room {
				t.Fatalf("%d databases have %d bytes of %d", len(models), used, room)
			}
		}
	}
	for i, m := range models {
		if known := m.check(t, false); known < 10 {
			t.Errorf("database %d knows only %d rows", i, known)
		}
		m.writer.latest.Close()
	}
	if left := shared.latestRoom.Load(); left != room {
		t.Errorf("%d bytes of %d have come back", left, room)
	}
}

func TestTheLatestRowsAreNoWorkInProgress(t *testing.T) {
	memory := ledger.New(16 << 20)
	latest := NewLatest(NewShared(background.NewScheduler(), memory))
	defer latest.Close()
	latest.enter([]shelved{{row: make([]byte, 256<<10)}}, nil)
	if size := latest.rows.Load().size(); size == 0 || memory.Reserved() > 0 {
		t.Errorf("of %d bytes, %d are reserved", size, memory.Reserved())
	}
}
