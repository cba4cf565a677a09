package history

import (
	"errors"
	"testing"
	"time"

	"example.com/catena"
)

func span(start, end time.Duration) Call { return Call{Start: start, End: end} }

func readAll(c Call, s state) Read {
	r := Read{Call: c, Cells: s.cells}
	for key := range r.Asked {
		r.Asked[key] = true
	}
	return r
}

// good returns a right history, with the state after each applied write: a
// plain write, one that is retried after a lost reply, a refusal that is
// replayed after a top-up, an update, and a cancelled write.
func good() (*Partition, []state) {
	var s state
	states := []state{s}
	apply := func(w Write) Result {
		result := s.apply(w, catena.Version(10*len(states)))
		states = append(states, s)
		return result
	}
	plain := Write{From: 0, To: 1, Amount: 90, Note: FirstNote, Text: 7}
	retried := Write{From: 1, To: 2, Amount: 5, NoteOp: MoveNote, Note: FirstNote, Target: FirstNote + 1}
	p := &Partition{Name: "p"}
	add := func(w Write, attempts ...Attempt) {
		p.Requests = append(p.Requests, &Request{Write: w, Attempts: attempts})
	}
	unknown := Result{Outcome: catena.Unknown}
	refused := Result{Outcome: catena.Refused, Reason: catena.ReasonBelowFloor}
	add(plain, Attempt{Call: span(0, 10), Result: apply(plain)})
	add(retried, Attempt{Call: span(20, 30), Result: unknown}, Attempt{Call: span(40, 50), Result: apply(retried), Replay: true})
	add(Write{From: 0, To: 1, Amount: 20}, Attempt{Call: span(60, 70), Result: refused}, Attempt{Call: span(100, 110), Result: refused, Replay: true})
	update := Write{From: 1, To: 0, Amount: 85, NoteOp: DeleteNotes, Saw: new([Accounts]Cell(s.cells[:Accounts]))}
	add(update, Attempt{Call: span(80, 90), Result: apply(update)})
	add(plain, Attempt{Call: span(120, 130), Result: unknown},
		Attempt{Call: span(140, 150), Resolve: true, Result: Result{Outcome: catena.Refused, Reason: catena.ReasonCancelled}})
	p.Reads = []Read{readAll(span(31, 32), states[1]), readAll(span(33, 34), states[2])}
	p.Last = readAll(span(200, 210), s)
	return p, states
}

func TestCheckCatchesPlantedFaults(t *testing.T) {
	for _, c := range []struct {
		name  string
		plant func(p *Partition, states []state)
		want  error
	}{
		{"none", func(*Partition, []state) {}, nil},
		{"stale read", func(p *Partition, s []state) { p.Reads[0].Cells = s[0].cells }, ErrNotLinearizable},
		{"reads go backwards", func(p *Partition, s []state) { p.Reads[0].Cells, p.Reads[1].Cells = s[2].cells, s[1].cells }, ErrNotLinearizable},
		{"read from the future", func(p *Partition, s []state) { p.Reads[1].Cells = s[3].cells }, ErrNotLinearizable},
		{"old snapshot version", func(p *Partition, _ []state) { p.Last.Version = 29 }, ErrNotLinearizable},
		{"half a transaction", func(p *Partition, s []state) { p.Reads[0].Cells[2] = s[2].cells[2] }, ErrNotConserved},
		{"lost write", func(p *Partition, s []state) { p.Last.Cells = s[2].cells }, ErrNotOnce},
		{"cancelled write ran", func(p *Partition, s []state) {
			s[3].apply(p.Requests[4].Write, 40)
			p.Last.Cells = s[3].cells
		}, ErrNotOnce},
		{"replay differs", func(p *Partition, _ []state) { p.Requests[2].Attempts[1].Result = Result{Outcome: catena.Applied} }, ErrNotOnce},
		{"ran twice", func(p *Partition, _ []state) { p.Requests[2].Attempts[1].Replay = false }, ErrNotOnce},
		{"failure reported for a write that ran", func(p *Partition, _ []state) {
			a := p.Requests[1].Attempts
			a[0].Result.Outcome, a[1].Resolve = catena.Retryable, true
		}, ErrNotOnce},
		{"valid request called invalid", func(p *Partition, _ []state) { p.Requests[1].Attempts[0].Result.Outcome = catena.Invalid }, ErrNotOnce},
		{"wrong refusal", func(p *Partition, _ []state) { p.Requests[2].Write.Amount = 10 }, ErrNotLinearizable},
		{"wrong counter in a reply", func(p *Partition, _ []state) { p.Requests[0].Attempts[0].Result.Counters[1]++ }, ErrNotLinearizable},
		{"update on stale reads", func(p *Partition, s []state) { copy(p.Requests[3].Write.Saw[:], s[1].cells[:]) }, ErrNotLinearizable},
		{"never settled", func(p *Partition, _ []state) { p.Requests[4].Attempts = p.Requests[4].Attempts[:1] }, ErrUndecided},
	} {
		t.Run(c.name, func(t *testing.T) {
			p, states := good()
			c.plant(p, states)
			if err := p.Check(time.Minute); !errors.Is(err, c.want) {
				t.Errorf("got %v, want %v", err, c.want)
			}
		})
	}
}

func TestTimeOutIsAFailure(t *testing.T) {
	// To rule out the last read, the search must try every subset of the others.
	p := &Partition{Last: readAll(span(2, 3), state{cells: [len(Keys)]Cell{FirstNote: {1, 1}}})}
	for range 64 {
		p.Reads = append(p.Reads, readAll(span(0, 1), state{}))
	}
	if err := p.Check(10 * time.Millisecond); !errors.Is(err, ErrUndecided) {
		t.Errorf("got %v", err)
	}
}
