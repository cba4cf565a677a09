package history

import (
	"fmt"

	"github.com/anishathalye/porcupine"

	"example.com/catena"
)

// state is a partition on a single machine that never fails.
type state struct {
	cells [len(Keys)]Cell
	last  catena.Version
}

var model = porcupine.Model{
	Init: func() any { return state{} },
	Step: func(before, input, output any) (bool, any) {
		s := before.(state)
		if read, ok := input.(Read); ok {
			return s.allows(read), before
		}
		ok := s.commit(input.(Write), output.(Result))
		return ok, s
	},
	DescribeOperation: func(input, output any) string { return fmt.Sprintf("%+v -> %+v", input, output) },
}

func (s *state) allows(r Read) bool {
	for key, asked := range r.Asked {
		if asked && r.Cells[key] != s.cells[key] {
			return false
		}
	}
	return r.Version == 0 || r.Version >= s.last
}

// commit runs w, and reports whether it could have had the result got.
func (s *state) commit(w Write, got Result) bool {
	if w.Saw != nil && *w.Saw != [Accounts]Cell(s.cells[:Accounts]) {
		return false
	}
	refused := func(op int, reason catena.Reason) bool {
		return got == Result{Outcome: catena.Refused, Op: op, Reason: reason}
	}
	if s.cells[w.From].N-w.Amount < Floor {
		return refused(takeOp, catena.ReasonBelowFloor)
	}
	if missing, taken := s.cells[w.Note] == (Cell{}), s.cells[w.Target] != (Cell{}); w.NoteOp == MoveNote && (missing || taken) {
		return missing && refused(noteOp, catena.ReasonMissing) || taken && refused(noteOp, catena.ReasonExists)
	}
	if got.Version <= s.last {
		return false
	}
	return got == s.apply(w, got.Version)
}

func (s *state) apply(w Write, version catena.Version) Result {
	add := func(key int, n int64) int64 {
		s.cells[key] = Cell{version, s.cells[key].N + n}
		return s.cells[key].N
	}
	result := Result{Outcome: catena.Applied, Version: version, Counters: [3]int64{add(w.From, -w.Amount), add(w.To, w.Amount), add(Applied, 1)}}
	switch w.NoteOp {
	case PutNote:
		s.cells[w.Note] = Cell{version, w.Text}
	case DeleteNote:
		s.cells[w.Note] = Cell{}
	case MoveNote:
		s.cells[w.Target], s.cells[w.Note] = Cell{version, s.cells[w.Note].N}, Cell{}
	case DeleteNotes:
		clear(s.cells[FirstNote:])
	}
	s.last = version
	return result
}
