package record

import (
	"time"

	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/storage/cross"
	"example.com/catena/internal/storage/store/ids"
)

// HomeTraceName is that of the row for a named ID in its own partition.
func HomeTraceName(home, name []byte) []byte {
	return TraceOf(home, cross.LabelOf(&wire.Request{Name: name}, [][]byte{home})).Name
}

// TraceIn returns the zero value for any other row.
func TraceIn(row *wire.Value) ids.Trace {
	if timeAfter(TraceVerdict, 2, row) == 0 {
		return ids.Trace{}
	}
	d := wire.NewDecoder(row.Bytes[len(TraceVerdict):])
	return ids.Trace{Began: decodeMillis(&d), End: decodeMillis(&d)}
}

// GuestPart is one that a guest has applied.
type GuestPart struct {
	Home, Guest []byte
	ID          []byte
	Named       bool
	// Arrived is when its call reached the home, and Applied the time of its record.
	Arrived, Applied ids.Millis
}

// Question returns the call that reads the guest's trace of a named ID.
func (p *GuestPart) Question() *wire.Request {
	return &wire.Request{Kind: wire.KindReadTrace, Partition: p.Guest, Name: HomeTraceName(p.Home, p.ID)}
}

// Adoption returns the call that tells the home of the part, or nil if its named ID has ended. answer is that to the Question, for such an ID.
// The call has a beginning, which tells it from an import's. lostAt is the time of the loss.
func (p *GuestPart) Adoption(answer *wire.Outcome, lostAt ids.Millis, window time.Duration) *wire.Request {
	adopt := func(name []byte, row wire.Value) *wire.Request {
		return &wire.Request{Kind: wire.KindAdoptID, Partition: p.Home, Name: name, Verdict: &row, Began: int64(lostAt)}
	}
	if !p.Named {
		return adopt(MarkerName(p.Home, p.ID), markerAt(ids.TimeOf(p.ID), window, MayHaveApplied, p.ID))
	}
	life, guestTime := cross.Life{Began: answer.Counters[0], End: answer.Counters[1]}, lostAt
	// Release 0.8.0 tells only the first two.
	if len(answer.Counters) > 3 {
		guestTime, life.Lasts = ids.Millis(answer.Counters[2]), answer.Counters[3] == 0
	}
	if life.Began == 0 && p.Applied+ids.RemnantLife < guestTime {
		return nil
	} else if life.Began == 0 {
		// No trace ends so soon, so the part is from level 1, which left none.
		life.Began = int64(max(p.Arrived, 1))
	}
	return adopt(HomeTraceName(p.Home, p.ID), NamedTrace(life))
}

// TraceAnswer returns the answer to a Question, from the row and the time of the guest's shard.
func TraceAnswer(row *wire.Value, now ids.Millis) *wire.Outcome {
	trace := TraceIn(row)
	return &wire.Outcome{Status: wire.Applied, Counters: []int64{int64(trace.Began), int64(trace.End), int64(now), int64(row.Deadline)}}
}
