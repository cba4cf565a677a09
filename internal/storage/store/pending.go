package store

import (
	"time"

	"example.com/catena/internal/base/wire"
	"example.com/catena/internal/storage/cross"
	"example.com/catena/internal/storage/store/ids"
	"example.com/catena/internal/storage/store/rows"
)

// Holds and decisions are rows of their partitions, named by their attempts. They are not kept with the other
// rows, but in a cross.Table, which each flush stores in the meta. So one that ends within a generation costs the disk nothing.
const (
	spaceHolds     rows.Space = 'h'
	spaceDecisions rows.Space = 'j'
)

func isPending(space rows.Space) bool { return space == spaceHolds || space == spaceDecisions }

// pendingRow is the record that adds a hold or a decision, or with no content removes it.
// A decision comes just before the commit of its home's part.
type pendingRow struct {
	space           rows.Space
	partition, name []byte
	content         []byte
}

func (*pendingRow) kind() recordKind { return kindPending }

func (p *pendingRow) append(payload []byte) []byte {
	return append(append(wire.AppendBytes(append(payload, byte(p.space)), p.partition), p.name...), p.content...)
}

func (p *pendingRow) decode(body *wire.Decoder) {
	*p = pendingRow{rows.Space(body.Byte()), cross.DecodePartition(body), body.Fixed(uint64(len(cross.Name{}))), body.Rest()}
	if !isPending(p.space) {
		body.Fail()
	}
}

func (p *pendingRow) apply(r *entryReader) {
	var value *wire.Value
	r.changes, value = appendChange(r.changes, new(rows.NewPartition(p.partition)), p.space, p.name)
	if value.Version = r.version; len(p.content) > 0 {
		value.Kind, value.Bytes = wire.Bytes, p.content
	}
	if p.space == spaceDecisions {
		r.decided = cross.LabelOfDecision(p.content)
	}
}

// settlement is the record that ends a hold and applies its part.
type settlement struct {
	name  []byte
	label cross.Label
	// waited is as in changes.Joint.
	waited ids.Millis
	Effects
}

func (*settlement) kind() recordKind { return kindSettlement }

func (s *settlement) append(payload []byte) []byte {
	return s.Effects.append(appendUvarints(wire.AppendBytes(append(payload, s.name...), s.label), uint64(s.waited)))
}

func (s *settlement) decode(body *wire.Decoder) {
	s.name, s.label, s.waited = body.Fixed(uint64(len(cross.Name{}))), cross.DecodeLabel(body), decodeMillis(body)
	s.Effects.decode(body)
}

func (s *settlement) apply(r *entryReader) {
	(&pendingRow{space: spaceHolds, partition: s.Partition, name: s.name}).apply(r)
	s.Effects.apply(r)
	r.label = s.label
}

// pendingTable is a cross.Table, the applied cross.Roll, or a cross.Head.
type pendingTable interface {
	Load(encoded []byte) error
	LoadHold(encoded []byte) error
	LoadDecision(encoded []byte) error
	EndHold(cross.Name)
	EndDecision(cross.Name)
}

// loadPending changes the applied table and the head's, for records that do not pass through the overlay.
// A hold that is lost is half a commit, so an error must damage the replica.
func (s *Shard) loadPending(load func(pendingTable) error) error {
	if err := load(&s.pending); err != nil || s.head == nil {
		return err
	}
	return load(s.head)
}

// changePending takes a change of a hold or a decision, which is always the first of its record.
func changePending(t pendingTable, c *change) error {
	switch ends := c.value.Kind == wire.Missing; {
	case c.key.Space == spaceHolds && ends:
		t.EndHold(cross.Name(c.key.Name))
	case c.key.Space == spaceHolds:
		return t.LoadHold(c.value.Bytes)
	case ends:
		t.EndDecision(cross.Name(c.key.Name))
	default:
		return t.LoadDecision(c.value.Bytes)
	}
	return nil
}

func (r *Row) isPending() bool { return r.Kind == HoldRow || r.Kind == DecisionRow }

// loadInto adds a hold or a decision to a table.
func (r *Row) loadInto(t pendingTable) error {
	if r.Kind == HoldRow {
		return t.LoadHold(r.Value.Bytes)
	}
	return t.LoadDecision(r.Value.Bytes)
}

// eachPending sets r to each row in an encoded meta in turn, and reports whether visit wants more.
// It leaves out the holds that change nothing, since no call of the shard's history will run where the rows go.
func (r *Row) eachPending(encoded []byte, visit func(*Row) bool) (bool, error) {
	var (
		m meta
		t cross.Table
	)
	if m.decode(encoded) != nil || t.Load(m.pending) != nil {
		return false, corrupt("the database's holds and decisions")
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

// Pending describes a shard's holds and decisions.
type Pending struct {
	// Holds leaves out the Locks.
	Holds, Decisions, Locks int
	// OldestHold is when the call with the oldest hold reached its home, which is OldestHome.
	OldestHold time.Time
	OldestHome string
}

// Pending is as of the last entry applied.
func (s *Shard) Pending() Pending {
	holds, decisions, oldest := s.pending.Count()
	p := Pending{Holds: holds, Decisions: decisions}
	for range s.pending.Locks {
		p.Holds, p.Locks = p.Holds-1, p.Locks+1
	}
	if oldest != nil {
		p.OldestHold, p.OldestHome = time.Unix(0, int64(oldest.Age)), string(oldest.Label.Home())
	}
	return p
}

// checkHolds turns away a member's read that meets a hold, since the commit may have happened.
// One that has come some way under a latch still sees the state in which it passed this check.
func (s *Shard) checkHolds(w *scratch, r *request) error {
	if v := &w.view; !s.pending.MayHold(r.Partition) || v.hasLatch && v.progress.Begun(0) {
		return nil
	}
	if w.uses = w.uses.Of(r.ops); s.pending.Clashes(r.Partition, w.uses) {
		return errHeld
	}
	return nil
}
