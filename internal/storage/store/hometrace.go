package store

import (
	"bytes"
	"time"

	"example.com/catena/internal/base/changes"
	"example.com/catena/internal/base/cluster"
	"example.com/catena/internal/base/wire"
	"example.com/catena/internal/storage/cross"
	"example.com/catena/internal/storage/store/ids"
)

// A home that has lost a commit adopts the trace that a guest has of it. That is a row like any other
// trace, so moves, backups, standbys, copies and exports carry it. An expiring ID gets a stand-in.

// MayBeLost is the message for a call whose outcome went in a forced recovery.
const MayBeLost = "a forced recovery may have lost this ID's outcome, and this call will not run; `catena half-applied` names the parts that were kept"

// HasStandIn is that for an expiring ID.
const HasStandIn = "this ID had an outcome, or had expired, before its partition was recovered, copied or imported, and never runs again"

// homeTraceName is that of the row for a named ID in its own partition.
func homeTraceName(home, name []byte) []byte {
	return traceOf(home, cross.LabelOf(&wire.Request{Name: name}, [][]byte{home})).Name
}

// traceIn returns the zero value for any other row.
func traceIn(row *wire.Value) ids.Trace {
	if timeAfter(traceVerdict, 2, row) == 0 {
		return ids.Trace{}
	}
	d := wire.NewDecoder(row.Bytes[len(traceVerdict):])
	return ids.Trace{Began: decodeMillis(&d), End: decodeMillis(&d)}
}

func (x *execution) traceAt(name []byte) (ids.Trace, error) {
	var row wire.Value
	err := x.view.get(new(x.view.partition.Key(spaceNamed, name)), true, &row)
	return traceIn(&row), err
}

// readTrace answers a wire.KindReadTrace.
func (x *execution) readTrace(r *request) error {
	trace, err := x.traceAt(r.Name)
	x.reply = (&wire.Outcome{Status: wire.Applied, Counters: []int64{int64(trace.Began), int64(trace.End)}}).Append(x.reply[:0])
	return err
}

// GuestPart is one that a guest has applied.
type GuestPart struct {
	Home, Guest []byte
	ID          []byte
	Named       bool
	// Arrived is when its call reached the home, and Applied the time of its record.
	Arrived, Applied ids.Millis
}

// PartIn returns the part in a record of the feed, if that may be of a commit which the shard has lost. It points into the record.
func (c *Check) PartIn(r *changes.Record) (GuestPart, bool) {
	if len(r.Joint.Partitions) == 0 || len(r.Changes) == 0 {
		return GuestPart{}, false
	}
	p := GuestPart{r.Joint.Partitions[0], r.Partition, r.ID, r.Named, ids.Millis(r.Time - r.Joint.Waited), ids.Millis(r.Time)}
	// A loss from level 2 may be long past, and its check must not take up all the commits since.
	later := c.lost.since == 0 && p.Arrived > c.lost.before+ids.MarkLife
	return p, !bytes.Equal(p.Home, p.Guest) && p.Applied >= c.Since() && !later && c.owners.Locate(cluster.HashOfBytes(p.Home)) == c.shard
}

// Question returns the call that reads the guest's trace of a named ID.
func (p *GuestPart) Question() *wire.Request {
	return &wire.Request{Kind: wire.KindReadTrace, Partition: p.Guest, Name: homeTraceName(p.Home, p.ID)}
}

// Adoption returns the call that tells the home of the part, or nil if its ID has ended. answer is that to the Question, for a named ID.
func (p *GuestPart) Adoption(answer *wire.Outcome, now ids.Millis, window time.Duration) *wire.Request {
	adopt := func(name []byte, row wire.Value) *wire.Request {
		return &wire.Request{Kind: wire.KindAdoptID, Partition: p.Home, Name: name, Verdict: &row}
	}
	if !p.Named {
		if row := standInAt(ids.TimeOf(p.ID), window, mayHaveApplied, p.ID); ids.Millis(row.Deadline) > now {
			return adopt(standInName(p.Home, p.ID), row)
		}
		return nil
	}
	life := cross.Life{Began: answer.Counters[0], End: answer.Counters[1]}
	if life.Began == 0 && p.Applied+ids.MarkLife < now {
		return nil
	} else if life.Began == 0 {
		// No trace ends so soon, so the part is from level 1, which left none.
		life.Began = int64(max(p.Arrived, 1))
	}
	return adopt(homeTraceName(p.Home, p.ID), namedTrace(life))
}
