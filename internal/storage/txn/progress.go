package txn

import "example.com/catena/internal/base/wire"

// Progress is how far a call has come with its ranges and queries. A call that an error has
// stopped goes on from there when it is run again with the same Progress. That is right
// only if none of the keys in its Span has changed. The zero value is the start.
type Progress struct {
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
	// next is nil at the start of the range.
	next []byte
	sum  Sum
	// keys counts what is in the sum, and size the bytes of their names.
	keys, size int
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
	if p.op >= len(ops) || !hasRange(&ops[p.op]) {
		return Span{}
	}
	return Span{p.walk.start(&ops[p.op]), ops[p.op].Value, true}
}

func (w *walk) start(op *wire.Op) []byte {
	if w.next != nil {
		return w.next
	}
	return op.Key
}

// passed notes the last key that a run has visited, which is nil if it has visited none.
func (w *walk) passed(last []byte) {
	if last != nil {
		w.next = after(last)
	}
}

// after returns the least key that follows key.
func after(key []byte) []byte { return append(key[:len(key):len(key)], 0) }

func hasRange(op *wire.Op) bool { return op.Code == wire.OpScan || op.Code == wire.OpRangeIs }
