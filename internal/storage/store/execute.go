package store

import (
	"fmt"
	"math/rand/v2"
	"time"

	"example.com/catena/internal/base/memory/buffer"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/release"
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/storage/cross"
	"example.com/catena/internal/storage/move"
	"example.com/catena/internal/storage/store/ids"
	"example.com/catena/internal/storage/store/overlay"
	"example.com/catena/internal/storage/store/record"
)

// Now is what a head knows beside its shard's state when it makes an entry.
type Now struct {
	// At is the position that the entry will have.
	At cluster.Position
	// Issuer is the head's era and epoch.
	Issuer cluster.Issuer
	// LostIn is as in cluster.Config.
	LostIn cluster.Era
	// Level is that in force, as far as the node has heard. The shard's entries may show a higher one.
	Level    release.Level
	Shortage Shortage

	// Wall is read after the calls have arrived, so that no lifetime counts from before its call was sent.
	Wall time.Time
	// Doubt is how far Wall may be ahead, going by other machines. Nothing expires within that span.
	Doubt time.Duration
	// Lag is how far it may be behind them, and negative if that is not known.
	Lag time.Duration
	// Lead is how far it is surely ahead, since most members say so, and at least two.
	Lead time.Duration
	// Stamp is the cluster's time, read after the calls have arrived, or zero. As a commit's time then lies
	// between its call and its answer, all that came before any time is a state that the cluster had.
	Stamp time.Time
	// Mono is a monotonic reading, from any fixed origin.
	Mono time.Duration
	// Window is how long expiring IDs are remembered.
	Window time.Duration
	// Random replaces the process's own source, unless it is nil.
	Random func() uint64

	// Heard has the messages of other heads that have come since the last Execute. They must never change.
	Heard [][]byte
	// WaitingRoom is the bytes that the calls which wait for holds and votes may take.
	WaitingRoom int
}

// confirmed is the latest time that has surely come.
func (n *Now) confirmed() ids.Millis {
	return record.ClockAt(n.Wall) - ids.Millis(n.Doubt.Milliseconds())
}

// latest is a time that has not yet passed, even if one clock is wrong.
func (n *Now) latest() ids.Millis { return record.ClockAt(n.Wall.Add(max(n.Lag, 0) - n.Lead)) }

// Proposal is an entry that the head must log next, or else call DropUncommitted. Its payload may be empty,
// and must not be changed. The zero value is no entry.
type Proposal struct {
	cluster.Entry
	// Buffer is that of the payload, retained for the caller.
	Buffer *buffer.Buffer
	// Mail is for other heads. There may be some that can leave at once although there is no entry.
	Mail cross.Mail
	// Letters are those of moves. They must wait until the entry has committed.
	Letters []move.Letter
}

// Made reports whether there is an entry.
func (p *Proposal) Made() bool { return p.Seq > 0 }

// execution is one entry in the making. It changes the overlay only by reading records that it has written.
// It has what all entries need. Each of the three ways to make one has a type of its own on top.
type execution struct {
	*Shard
	*scratch
	now    Now
	header record.Header
	// horizon is set if that has moved.
	horizon *record.SetHorizon
	// issuer is set if this head has yet to resume the versions. That is logged only with a request, a horizon
	// or a record that takes a version. So it follows a restore, which sets the version anew.
	issuer *record.SetIssuer

	payload []byte
	buffer  *buffer.Buffer
	layer   *overlay.Layer
	// taken is how much of the payload the overlay has.
	taken int
	// expected is a guess at the size of the payload.
	expected int
}

// callExecution makes the entry of Execute: the clients' calls, the other heads' errands, and the sweep.
type callExecution struct {
	execution
	// replied is the bytes of the replies, and names that of the partitions' names in the rows.
	replied, names int
	// ticked says that the head has looked at its time-outs.
	ticked bool
}

// MayExecute reports whether Execute may be called. Loaded rows do not enter the overlay, so calls must wait until they are applied.
func (s *Shard) MayExecute() bool { return s.overlay.lastLoad <= s.applied.Position.Seq }

// Execute runs commits, updates and resolves in order against the newest state, uncommitted entries included.
// It returns how many calls it took, and an entry unless it has neither recorded nor answered anything.
// No reply may be sent before that entry commits. reply is as for Read.
//
// Every entry of a leading head must come from Execute or ExecuteRecord. They panic after one that did not.
func (s *Shard) Execute(calls []Call, now Now, reply func(*Call, []byte)) (p Proposal, used int) {
	x := callExecution{execution: execution{Shard: s, scratch: takeScratch(), now: now}}
	defer x.release()
	const overhead = 40
	for i := 0; i < len(calls) && x.expected < record.FullEntry; i++ {
		x.expected += len(calls[i].Request) + overhead
	}
	for _, message := range now.Heard {
		x.expected += min(2*len(message), record.FullEntry)
	}
	enough := func() bool {
		x.replied += len(x.reply)
		return len(x.payload)+x.names > record.FullEntry || x.replied > record.FullEntry
	}
	usable, archived := s.usable(), false
	if usable {
		if !s.MayExecute() {
			panic("store: calls are executed before loaded rows are applied")
		}
		x.begin()
		x.hear()
		x.resumeVersions()
		if len(calls) > 0 || x.overlay.Meta.Origin.Stage != record.Empty {
			x.advanceHorizon()
			x.noteLoss()
		}
		archived = x.tendFeed()
		x.readClocks()
		if x.sweep(); x.head != nil {
			x.takeTurns(enough, reply)
		}
	}
	used, _ = s.serve(x.scratch, calls, false, x.runOnLiveKeys, enough, reply)
	var mail cross.Mail
	if usable && x.head != nil {
		x.forgetDecisions()
		mail = x.head.TakeMail()
	}
	if archived {
		x.logTime()
	}
	if x.payload != nil || x.replied > 0 || !mail.Committed.Empty() || len(s.mover.letters) > 0 {
		p = x.finishWithLetters()
	}
	p.Mail = mail
	return p, used
}

func (x *execution) begin() {
	last := x.overlay.Begin(&x.applied)
	mustFollow(x.now.At, last.Position, "executed")
	x.clock = record.ClockAt(x.now.Wall)
	x.header = record.Header{Level: max(last.Level, x.now.Level, release.Lowest), Time: max(last.Time, x.now.confirmed(), record.ClockAt(x.now.Stamp)), Clock: x.clock, Base: last.Version}
}

func (x *execution) resumeVersions() {
	last, issuer := &x.overlay.Meta, x.now.Issuer
	if !issuer.Follows(last.Issuer) {
		return
	}
	x.issuer = &record.SetIssuer{Issuer: issuer, Version: wire.Version(issuer.Resume(last.Issuer, uint64(max(last.Version, last.Moves.Reach)), x.random()))}
	// Level 0 has no form for an issuer alone.
	x.horizon = &record.SetHorizon{Horizon: last.Horizon}
}

func (x *execution) random() uint64 {
	if x.now.Random != nil {
		return x.now.Random()
	}
	return rand.Uint64()
}

func (x *callExecution) advanceHorizon() {
	o := &x.overlay
	horizon := o.Meta.Horizon
	// A backup of a frozen shard must have every answer that it will give, and so its last edge.
	if !o.Meta.Origin.Frozen && o.ticker.Advance(&horizon, x.now.confirmed(), x.now.Mono, x.now.Window) {
		x.horizon = &record.SetHorizon{Horizon: horizon}
		x.start()
		x.takeIn(0)
	}
}

func (x *execution) nextVersion() wire.Version {
	if x.issuer != nil {
		return max(x.overlay.Meta.Version, x.issuer.Version) + 1
	}
	return x.overlay.Meta.Version + 1
}

// start begins the payload, which stays empty if nothing is recorded.
func (x *execution) start() {
	if x.payload != nil {
		return
	}
	x.layer = x.overlay.Open()
	x.payload = x.header.Append(x.newPayload())
	if x.horizon != nil {
		x.payload = x.header.AppendRecord(x.payload, x.horizon, 0)
	}
	if x.issuer != nil {
		x.payload = x.header.AppendRecord(x.payload, x.issuer, 0)
	}
	if x.hasNewLoss() {
		x.payload = x.header.AppendRecord(x.payload, x.newLoss(), 0)
	}
}

// newPayload gives small payloads no buffers once many are under way, since those would be mostly unused and are not counted.
func (x *execution) newPayload() (room []byte) {
	const headerSize, fewEntries = 20, 16
	size := headerSize + x.expected
	if size < buffer.Least/2 && x.overlay.Unapplied() >= fewEntries {
		return make([]byte, 0, size)
	}
	room, x.buffer = buffer.New(size)
	x.layer.Buffers = append(x.layer.Buffers, x.buffer.Retain())
	return room
}

// log adds a record that takes the next version, and returns its changes.
func (x *execution) log(rec record.Record) []record.Change { return x.logAs(rec, x.nextVersion()) }

// logAs adds a record with this version, or with none if that is zero, and returns its changes.
func (x *execution) logAs(rec record.Record, version wire.Version) []record.Change {
	x.start()
	x.payload = x.header.AppendRecord(x.payload, rec, version)
	return x.takeIn(version)
}

// takeIn reads the new records, of which the last has this version, into the overlay, and returns their changes.
// One that cannot be read stops this node. In the log it would damage every replica.
func (x *execution) takeIn(version wire.Version) []record.Change {
	var err error
	r, l := &x.reader, x.layer
	if x.taken == 0 {
		err = r.Open(x.payload, &x.overlay.Meta)
		r.NoteIn = &l.Decoded
	} else {
		r.Rest = wire.NewDecoder(x.payload[x.taken:])
	}
	first := len(l.Changes)
	for err == nil && r.More() {
		if l.Changes, err = r.Next(l.Changes); r.Loaded != nil {
			x.overlay.lastLoad = x.now.At.Seq
		}
	}
	if err != nil || r.Version != version {
		panic(fmt.Sprintf("store: a record of version %d in entry %v reads back with version %d and the error %v", version, x.now.At, r.Version, err))
	}
	if first < len(l.Changes) && record.IsPending(l.Changes[first].Key.Space) {
		if err := record.ChangePending(x.crossHead(), &l.Changes[first]); err != nil {
			panic(fmt.Sprintf("store: a hold or a decision in entry %v does not read back: %v", x.now.At, err))
		}
	}
	x.taken = len(x.payload)
	l.Index(first)
	if w := x.mover.sending; w != nil {
		w.follow(l.Changes[first:])
	}
	return l.Changes[first:]
}

func (x *execution) finish() Proposal {
	e := cluster.Entry{Position: x.now.At, Payload: x.payload}
	x.overlay.Add(e)
	return Proposal{Entry: e, Buffer: x.buffer}
}

// raiseVersions logs that the shard goes on after a version which keeps it clear of another cluster's.
func (x *recordExecution) raiseVersions(to uint64) {
	x.resumeVersions()
	x.logAs(&record.SetIssuer{Issuer: x.now.Issuer, Version: wire.Version(to)}, 0)
}
