package store

import (
	"bytes"
	"errors"

	"example.com/catena/internal/base/wire"
	"example.com/catena/internal/storage/store/ids"
	"example.com/catena/internal/storage/store/rows"
)

// A named ID's row can have a deadline, as a key's can, and is then found by the same sweep. It is remembered until the head has logged its end.

// namedID is the record that replaces the row of a named ID, or deletes it.
type namedID struct {
	partition, name []byte
	verdict         wire.Value
}

func (*namedID) kind() recordKind { return kindNamedID }

func (n *namedID) append(payload []byte) []byte {
	return n.verdict.Append(wire.AppendBytes(wire.AppendBytes(payload, n.partition), n.name))
}

func (n *namedID) decode(body *wire.Decoder) {
	n.partition, n.name = body.Bytes(), body.Bytes()
	if n.verdict.Decode(body); !n.valid() {
		body.Fail()
	}
}

func (n *namedID) valid() bool {
	if n.verdict.Kind == wire.Missing {
		return isName(n.partition, wire.MaxPartition) && isName(n.name, wire.MaxID)
	}
	return n.verdict.Kind == wire.Bytes && (&Row{NamedIDRow, n.partition, n.name, n.verdict}).valid()
}

func (n *namedID) apply(r *entryReader) {
	partition, verdict := rows.NewPartition(n.partition), n.verdict
	verdict.Version = r.version
	r.changes = append(r.changes, change{partition.Key(spaceNamed, n.name), verdict})
	r.meta.origin.use()
}

// CheckVerdict returns an error unless a named ID can have it.
func CheckVerdict(partition, name []byte, verdict wire.Value) error {
	if n := (namedID{partition, name, verdict}); verdict.Kind == wire.Missing || !n.valid() {
		return errors.New("the ID or its outcome is not one that a cluster has exported")
	}
	return nil
}

// keptUntil returns the deadline of a request's ID, which has no row, or zero.
// A row outlasts the time for which the attempts of its call may run: see checkBegan.
func (x *execution) keptUntil(r *request) (wire.Deadline, error) {
	if r.Keep == 0 {
		return 0, nil
	}
	now, err := x.view.Now()
	return max(now, wire.Deadline(r.Began)) + wire.Deadline(max(r.Keep, wire.LeastKeep)), err
}

// editID is given the verdict that the ID has, or nil. A repeated call changes nothing, even if the ID has been used anew.
func (x *execution) editID(r *request, stored []byte) error {
	if err := CheckVerdict(r.Partition, r.Name, *r.Verdict); err != nil {
		return err
	}
	outcome, same := wire.Outcome{Status: wire.Applied}, bytes.Equal(stored, r.Verdict.Bytes)
	switch adopts, barred := r.Kind == wire.KindAdoptID, x.checkWritable(r); {
	case stored != nil && !same:
		outcome = wire.Outcome{Status: wire.Conflict, Reason: wire.ReasonIDReused}
	case adopts == same:
	case barred != nil:
		return barred
	case adopts:
		x.log(&namedID{r.Partition, r.Name, *r.Verdict})
	default:
		x.leaveBehind(ids.Millis(r.Began))
		x.log(r.mark(x.overlay.meta.earliest))
		x.log(&namedID{partition: r.Partition, name: r.Name})
	}
	x.reply = outcome.Append(x.reply[:0])
	return nil
}

// expireID logs the end of the request's ID if that is due.
func (x *execution) expireID(r *request) error {
	var verdict wire.Value
	err := x.view.get(new(x.view.partition.Key(spaceNamed, r.Name)), false, &verdict)
	if err == nil && verdict.Deadline.Before(x.view.due) {
		x.log(&namedID{partition: r.Partition, name: r.Name})
	}
	return err
}
