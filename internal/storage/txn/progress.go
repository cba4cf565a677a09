package txn

import (
	"bytes"

	"example.com/catena/internal/base/protocol/wire"
)

// Progress is how far a call has come with its ranges and queries. A call that an error has
// stopped goes on from there when it is run again with the same Progress. That is right
// only if none of the keys in its Span has changed. The zero value is the start.
type Progress struct {
	// Spoiled is set by a State that has changed under the call. The call may go on to its end, but its result is of no use.
	Spoiled bool

	// op counts guards and then operations. The range conditions and the queries before it are done.
	op int
	// walk is the part of that operation's range that is done.
	walk walk
	// own is the first range that has held with one of the commit's writes in it, and so only while the commit has that version.
	own struct {
		op      int
		version wire.Version
	}

	// The rest is for reads. reply is nil until the guards have held.
	reply    []byte
	version  wire.Version
	begun    bool
	room     int
	measured bool
}

type walk struct {
	// next is the bound between that part and the rest. It is nil at first.
	next []byte
	sum  Sum
	// keys counts what is in the sum, and size the bytes of their names.
	keys, size int
	// first is the earliest of their deadlines.
	first wire.Deadline
}

// Resumer is a State whose errors may be passing.
type Resumer interface {
	// Progress returns that of the call, which the executor keeps up to date.
	Progress() *Progress
}

func (e *Executor) progress() *Progress {
	if r, ok := e.state.(Resumer); ok {
		return r.Progress()
	}
	return new(Progress)
}

// done notes that an operation needs no further run.
func (p *Progress) done(op int) { p.op, p.walk = op+1, walk{} }

// ReplySize is the length of a read's reply so far.
func (p *Progress) ReplySize() int { return len(p.reply) }

// Done counts the guards and operations that come before the one that the call is at.
func (p *Progress) Done() int { return p.op }

// Begun reports whether the call has looked into the range of the operation at this index.
func (p *Progress) Begun(op int) bool { return op < p.op || op == p.op && p.walk.next != nil }

// Rest returns what is left of the range that the call has stopped in, or will come to next.
func (p *Progress) Rest(ops []wire.Op) Span {
	if p.op >= len(ops) || !ops[p.op].Code.HasRange() {
		return Span{}
	}
	start, end := p.walk.rest(&ops[p.op])
	return Span{start, end, true}
}

func (w *walk) rest(op *wire.Op) (start, end []byte) {
	switch {
	case w.next == nil:
		return op.Key, op.Value
	case op.Code == wire.OpScanReverse:
		return op.Key, w.next
	}
	return w.next, op.Value
}

// passed notes the last key that a run has visited, which is nil if it has visited none.
func (w *walk) passed(op *wire.Op, last []byte) {
	switch {
	case last == nil:
	case op.Code == wire.OpScanReverse:
		w.next = bytes.Clone(last)
	default:
		w.next = wire.After(last)
	}
}

// reached notes that the range has nothing before a key that is yet to be visited.
func (w *walk) reached(op *wire.Op, key []byte) {
	if w.next = key; op.Code == wire.OpScanReverse {
		w.next = wire.After(key)
	}
}
