package record

import (
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/storage/cross"
	"example.com/catena/internal/storage/store/ids"
	"example.com/catena/internal/storage/store/rows"
)

// Holds and decisions are rows of their partitions, named by their attempts. They are not kept with the other
// rows, but in a cross.Table, which each flush stores in the meta. So one that ends within a memtable costs the disk nothing.
const (
	SpaceHolds     rows.Space = 'h'
	SpaceDecisions rows.Space = 'j'
)

// IsPending reports whether the space is that of the holds or of the decisions.
func IsPending(space rows.Space) bool { return space == SpaceHolds || space == SpaceDecisions }

// PendingRow is the record that adds a hold or a decision, or with no content removes it.
// A decision comes just before the commit of its home's part.
type PendingRow struct {
	Space           rows.Space
	Partition, Name []byte
	Content         []byte
}

func (*PendingRow) kind() recordKind { return kindPending }

func (p *PendingRow) append(payload []byte) []byte {
	return append(append(wire.AppendBytes(append(payload, byte(p.Space)), p.Partition), p.Name...), p.Content...)
}

func (p *PendingRow) decode(body *wire.Decoder) {
	*p = PendingRow{rows.Space(body.Byte()), cross.DecodePartition(body), body.Fixed(uint64(len(cross.Name{}))), body.Rest()}
	if !IsPending(p.Space) {
		body.Fail()
	}
}

func (p *PendingRow) apply(r *Reader) {
	var value *wire.Value
	r.changes, value = AppendChange(r.changes, new(rows.NewPartition(p.Partition)), p.Space, p.Name)
	if value.Version = r.Version; len(p.Content) > 0 {
		value.Kind, value.Bytes = wire.Bytes, p.Content
	}
	if p.Space == SpaceDecisions {
		r.decided = cross.LabelOfDecision(p.Content)
	}
}

// SettleHold is the record that ends a hold and applies its part.
type SettleHold struct {
	Name  []byte
	Label cross.Label
	// Waited is as in changes.Joint.
	Waited ids.Millis
	Effects
}

func (*SettleHold) kind() recordKind { return kindSettlement }

func (s *SettleHold) append(payload []byte) []byte {
	return s.Effects.append(appendUvarints(wire.AppendBytes(append(payload, s.Name...), s.Label), uint64(s.Waited)))
}

func (s *SettleHold) decode(body *wire.Decoder) {
	s.Name, s.Label, s.Waited = body.Fixed(uint64(len(cross.Name{}))), cross.DecodeLabel(body), decodeMillis(body)
	s.Effects.decode(body)
}

func (s *SettleHold) apply(r *Reader) {
	(&PendingRow{Space: SpaceHolds, Partition: s.Partition, Name: s.Name}).apply(r)
	s.Effects.apply(r)
	r.label = s.Label
}

// PendingTable is a cross.Table, the applied cross.Roll, or a cross.Head.
type PendingTable interface {
	Load(encoded []byte) error
	LoadHold(encoded []byte) error
	LoadDecision(encoded []byte) error
	EndHold(cross.Name)
	EndDecision(cross.Name)
}

// ChangePending takes a change of a hold or a decision, which is always the first of its record.
func ChangePending(t PendingTable, c *Change) error {
	switch ends := c.Value.Kind == wire.Missing; {
	case c.Key.Space == SpaceHolds && ends:
		t.EndHold(cross.Name(c.Key.Name))
	case c.Key.Space == SpaceHolds:
		return t.LoadHold(c.Value.Bytes)
	case ends:
		t.EndDecision(cross.Name(c.Key.Name))
	default:
		return t.LoadDecision(c.Value.Bytes)
	}
	return nil
}

// IsPending reports whether the row is a hold or a decision.
func (r *Row) IsPending() bool { return r.Kind == HoldRow || r.Kind == DecisionRow }

// LoadInto adds a hold or a decision to a table.
func (r *Row) LoadInto(t PendingTable) error {
	if r.Kind == HoldRow {
		return t.LoadHold(r.Value.Bytes)
	}
	return t.LoadDecision(r.Value.Bytes)
}

// eachPending sets r to each row in an encoded meta in turn, and reports whether visit wants more.
// It leaves out the holds that change nothing, since no call of the shard's history will run where the rows go.
func (r *Row) eachPending(encoded []byte, visit func(*Row) bool) (bool, error) {
	var (
		m Meta
		t cross.Table
	)
	if m.Decode(encoded) != nil || t.Load(m.Pending) != nil {
		return false, Corrupt("the database's holds and decisions")
	}
	for _, h := range t.Holds() {
		if *r = (Row{HoldRow, h.Partition, h.Name[:], wire.Value{Kind: wire.Bytes, Bytes: h.Encoded()}}); h.Changes() && !visit(r) {
			return false, nil
		}
	}
	for _, c := range t.Decisions() {
		if *r = (Row{DecisionRow, c.Label.Home(), c.Guests[0].Name[:], wire.Value{Kind: wire.Bytes, Bytes: c.Encoded()}}); !visit(r) {
			return false, nil
		}
	}
	return true, nil
}
