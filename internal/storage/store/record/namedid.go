package record

import (
	"errors"

	"example.com/catena/internal/base/protocol/release"
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/storage/store/rows"
)

// A named ID's row can have a deadline, as a key's can, and is then found by the same sweep. It is remembered until the head has logged its end.

// NamedID is the record that replaces the row of a named ID, or deletes it.
type NamedID struct {
	Partition, Name []byte
	Verdict         wire.Value
}

func (*NamedID) kind() recordKind { return kindNamedID }

func (n *NamedID) append(payload []byte) []byte {
	return n.Verdict.Append(wire.AppendBytes(wire.AppendBytes(payload, n.Partition), n.Name))
}

func (n *NamedID) decode(body *wire.Decoder) {
	n.Partition, n.Name = body.Bytes(), body.Bytes()
	if n.Verdict.Decode(body); !n.valid() {
		body.Fail()
	}
}

func (n *NamedID) valid() bool {
	if n.Verdict.Kind == wire.Missing {
		return isName(n.Partition, wire.MaxPartition) && isName(n.Name, wire.MaxID)
	}
	return n.Verdict.Kind == wire.Bytes && (&Row{NamedIDRow, n.Partition, n.Name, n.Verdict}).valid()
}

func (n *NamedID) apply(r *Reader) {
	partition, verdict := rows.NewPartition(n.Partition), n.Verdict
	verdict.Version = r.Version
	r.changes = append(r.changes, Change{partition.Key(SpaceNamed, n.Name), verdict})
	r.meta.Origin.use()
	r.meta.Copied = max(r.meta.Copied, CopiedIn(&verdict))
}

// CheckVerdict returns an error unless a named ID can have it.
func CheckVerdict(partition, name []byte, verdict wire.Value) error {
	if n := (NamedID{partition, name, verdict}); verdict.Kind == wire.Missing || !n.valid() || !isWhole(&verdict) {
		return errors.New("the ID or its outcome is not one that a cluster has exported")
	}
	return nil
}

// resume notes the end of a time in which IDs were replayed past their deadlines.
func (m *Meta) resume() {
	if m.Level >= release.Level2 {
		m.Resumed = m.Time + 1
	}
}
