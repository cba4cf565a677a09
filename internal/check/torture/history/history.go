// Package history checks what clients sent to a partition and got back. It
// knows the contract, and nothing of how a cluster keeps it.
//
// A history is complete: every request ID was followed up until its outcome was
// known, and a read of the whole partition came after all writes. So the
// attempts of one ID collapse into one operation with a known result, which
// keeps the search for a linearization small.
package history

import (
	"time"

	"example.com/catena"
)

// Keys names a partition's keys in order: the accounts, a count of the applied
// writes, and the notes. All but the notes are counters.
var Keys = [...]string{"account/0", "account/1", "account/2", "account/3", "applied", "note/0", "note/1", "note/2"}

// Places in Keys.
const (
	Accounts  = 4
	Applied   = Accounts
	FirstNote = Applied + 1
	Notes     = len(Keys) - FirstNote
)

// Floor is the least that an account may hold. Accounts start at zero, so they always sum to zero.
const Floor = -100

// Cell is one key's content. A note holds N as text. A missing key is the zero Cell.
type Cell struct {
	Version catena.Version
	N       int64
}

// NoteOp is the last operation of a write.
type NoteOp byte

// The operations on notes.
const (
	PutNote NoteOp = iota
	DeleteNote
	MoveNote
	DeleteNotes
)

// Write is a transaction of four operations: it takes Amount from one account,
// gives it to another, adds one to the count, and changes notes. Keys are
// places in Keys.
type Write struct {
	From, To     int
	Amount       int64
	NoteOp       NoteOp
	Note, Target int
	Text         int64
	// Saw is what an update's last run read. It must still be so at the commit.
	Saw *[Accounts]Cell `json:",omitempty"`
}

// The indexes of the operations that can be refused.
const (
	takeOp = 0
	noteOp = 3
)

// Result is all the fields of an outcome that a replay must repeat.
type Result struct {
	Outcome  catena.Outcome
	Reason   catena.Reason
	Op       int
	Version  catena.Version
	Counters [3]int64
}

// Final reports whether the result settles its ID.
func (r Result) Final() bool { return r.Outcome == catena.Applied || r.Outcome == catena.Refused }

func (r Result) cancelled() bool { return r.Reason == catena.ReasonCancelled }

// Call is the span of one call on the recorder's clock, and the way it took.
type Call struct {
	Start, End time.Duration
	Via        string
}

// Attempt is one call that carried a request's ID.
type Attempt struct {
	Call
	// Resolve is set if the call had no body.
	Resolve bool
	Result  Result
	Replay  bool
}

// Request is everything that was sent under one ID.
type Request struct {
	ID       string
	Write    Write
	Attempts []Attempt
}

// Read is a read that succeeded.
type Read struct {
	Call
	// Asked marks the keys that the gets and scans covered.
	Asked [len(Keys)]bool
	Cells [len(Keys)]Cell
	// Version is the snapshot's, or zero if the call does not tell it.
	Version catena.Version
}

// Partition is one partition's history.
type Partition struct {
	Name     string
	Requests []*Request
	Reads    []Read
	// Last is a read of every key, made after every write was settled.
	Last Read
}
