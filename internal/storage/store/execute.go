package store

import (
	"fmt"
	"math/rand/v2"
	"time"

	"example.com/catena/internal/base/buffer"
	"example.com/catena/internal/base/cluster"
	"example.com/catena/internal/base/release"
	"example.com/catena/internal/base/wire"
	"example.com/catena/internal/storage/cross"
	"example.com/catena/internal/storage/move"
	"example.com/catena/internal/storage/store/ids"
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

	Wall time.Time
	// Doubt is how far Wall may be ahead, going by other machines. Nothing expires within that span.
	Doubt time.Duration
	// Lag is how far it may be behind them, and negative if that is not known.
	Lag time.Duration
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
func (n *Now) confirmed() ids.Millis { return clockAt(n.Wall) - ids.Millis(n.Doubt.Milliseconds()) }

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

// An entry ends once it has passed fullEntry. So does one whose replies have, since they are kept until it commits.
// An entry names a transaction's partition once, and the tables in each row, so that counts too.
const fullEntry = 1 << 20

// execution is one entry in the making. It changes the overlay only by reading records that it has written.
type execution struct {
	*Shard
	*scratch
	now    Now
	header entryHeader
	// horizon is set if that has moved.
	horizon *newHorizon
	// issuer is set if this head has yet to resume the versions. That is logged only with a request, a horizon
	// or a record that takes a version. So it follows a restore, which sets the version anew.
	issuer *newIssuer

	payload []byte
	buffer  *buffer.Buffer
	layer   *layer
	// taken is how much of the payload the overlay has.
	taken int
	// expected is a guess at the size of the payload.
	expected int
	// replied is the bytes of the replies, and names that of the partitions' names in the rows.
	replied, names int
	// ticked says that the head has looked at its time-outs.
	ticked bool
}

// MayExecute reports whether Execute may be called. Loaded rows do not enter the overlay, so calls must wait until they are applied.
func (s *Shard) MayExecute() bool { return s.overlay.lastLoad <= s.applied.position.Seq }

// Execute runs commits, updates and resolves in order against the newest state, uncommitted entries included.
// It returns how many calls it took, and an entry unless it has neither recorded nor answered anything.
// No reply may be sent before that entry commits. reply is as for Read.
//
// Every entry of a leading head must come from Execute or ExecuteRecord. They panic after one that did not.
func (s *Shard) Execute(calls []Call, now Now, reply func(*Call, []byte)) (p Proposal, used int) {
	x := execution{Shard: s, scratch: takeScratch(), now: now}
	defer x.release()
	const overhead = 40
	for i := 0; i < len(calls) && x.expected < fullEntry; i++ {
		x.expected += len(calls[i].Request) + overhead
	}
	for _, message := range now.Heard {
		x.expected += min(2*len(message), fullEntry)
	}
	enough := func() bool {
		x.replied += len(x.reply)
		return len(x.payload)+x.names > fullEntry || x.replied > fullEntry
	}
	usable, archived := s.usable(), false
	if usable {
		if !s.MayExecute() {
			panic("store: calls are executed before loaded rows are applied")
		}
		x.begin()
		x.hear()
		x.resumeVersions()
		if len(calls) > 0 || x.overlay.meta.origin.Stage != Empty {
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

// ExecuteRecord makes an entry of one record that no client's call has asked for, or an empty one if that is nil.
// Later calls see what it does. It makes none if it returns an error.
func (s *Shard) ExecuteRecord(record Record, now Now) (Proposal, error) {
	if !s.usable() {
		return Proposal{}, errUnavailable
	}
	x := execution{Shard: s, scratch: takeScratch(), now: now}
	defer x.release()
	if err := x.admitFeedChange(record); err != nil {
		return Proposal{}, err
	}
	if x.begin(); record == nil {
		return x.finish(), nil
	}
	traits := traitsOf(record)
	if err := x.header.level.Allows("a record of "+traits.name, traits.level); err != nil {
		return Proposal{}, err
	}
	if err := x.header.level.Allows("what this backup or archive holds", levelOfRows(record)); err != nil {
		return Proposal{}, err
	}
	if traits.grows && now.Shortage.State >= cluster.DiskFull {
		return Proposal{}, x.shortage()
	}
	if effects, ok := record.(*Effects); ok {
		if err := s.checkOwner(&x.overlay.meta, effects.Partition); err != nil {
			return Proposal{}, err
		}
		if !s.MayExecute() && !s.accessIn(&x.overlay.meta).LacksRestore() {
			return Proposal{}, errBusy
		}
		if x.newestPending().Clashes(effects.Partition, effects.footprint()) {
			return Proposal{}, errHeld
		}
	}
	if done, err := x.admit(record); err != nil {
		return Proposal{}, err
	} else if done {
		return x.finish(), nil
	}
	if begin, ok := record.(*BeginRestore); ok {
		record = x.logEarliest(*begin)
	}
	var version wire.Version
	if traits.versioned {
		_, redecides := record.(*Redecide)
		if access := s.accessIn(&x.overlay.meta); access.LacksRestore() && (access != cluster.Restoring || !redecides) {
			return Proposal{}, restriction(access)
		}
		x.resumeVersions()
		if step, ok := record.(*LockStep); ok {
			record = x.logPrelude(step)
		}
		version = x.nextVersion()
	}
	if changes := x.logAs(record, version); len(changes) > 0 {
		// A record cannot wait for a long write, as a call does. So that starts again.
		s.breakLatches(func(l *longCall) bool { return !l.read && l.partition == string(changes[0].key.Partition) })
	}
	return x.finish(), nil
}

func (x *execution) begin() {
	last := x.overlay.begin(&x.applied)
	mustFollow(x.now.At, last.position, "executed")
	x.clock = clockAt(x.now.Wall)
	x.header = entryHeader{level: max(last.level, x.now.Level, release.Lowest), time: max(last.time, x.now.confirmed(), clockAt(x.now.Stamp)), clock: x.clock, base: last.version}
}

func (x *execution) resumeVersions() {
	last, issuer := &x.overlay.meta, x.now.Issuer
	if !issuer.Follows(last.issuer) {
		return
	}
	x.issuer = &newIssuer{issuer, wire.Version(issuer.Resume(last.issuer, uint64(max(last.version, last.moves.Reach)), x.random()))}
	// Level 0 has no form for an issuer alone.
	x.horizon = &newHorizon{last.horizon}
}

func (x *execution) random() uint64 {
	if x.now.Random != nil {
		return x.now.Random()
	}
	return rand.Uint64()
}

func (x *execution) advanceHorizon() {
	o := &x.overlay
	horizon := o.meta.horizon
	// A backup of a frozen shard must have every answer that it will give, and so its last edge.
	if !o.meta.origin.Frozen && o.ticker.Advance(&horizon, x.now.confirmed(), x.now.Mono, x.now.Window) {
		x.horizon = &newHorizon{horizon}
		x.start()
		x.takeIn(0)
	}
}

func (x *execution) nextVersion() wire.Version {
	if x.issuer != nil {
		return max(x.overlay.meta.version, x.issuer.version) + 1
	}
	return x.overlay.meta.version + 1
}

// start begins the payload, which stays empty if nothing is recorded.
func (x *execution) start() {
	if x.payload != nil {
		return
	}
	x.layer = x.overlay.open()
	x.payload = x.header.append(x.newPayload())
	if x.horizon != nil {
		x.payload = x.header.appendRecord(x.payload, x.horizon, 0)
	}
	if x.issuer != nil {
		x.payload = x.header.appendRecord(x.payload, x.issuer, 0)
	}
	if x.hasNewLoss() {
		x.payload = x.header.appendRecord(x.payload, x.newLoss(), 0)
	}
}

// newPayload gives a small payload no buffer, of which it would leave most unused.
func (x *execution) newPayload() (room []byte) {
	const headerSize = 20
	size := headerSize + x.expected
	if size < buffer.Least/2 {
		return make([]byte, 0, size)
	}
	room, x.buffer = buffer.New(size)
	x.layer.buffers = append(x.layer.buffers, x.buffer.Retain())
	return room
}

// log adds a record that takes the next version.
func (x *execution) log(record Record) { x.logAs(record, x.nextVersion()) }

// logAs adds a record with this version, or with none if that is zero, and returns its changes.
func (x *execution) logAs(record Record, version wire.Version) []change {
	x.start()
	x.payload = x.header.appendRecord(x.payload, record, version)
	return x.takeIn(version)
}

// takeIn reads the new records, of which the last has this version, into the overlay, and returns their changes.
// One that cannot be read stops this node. In the log it would damage every replica.
func (x *execution) takeIn(version wire.Version) []change {
	var err error
	r, l := &x.reader, x.layer
	if x.taken == 0 {
		err = r.open(x.payload, &x.overlay.meta)
		r.noteIn = &l.decoded
	} else {
		r.rest = wire.NewDecoder(x.payload[x.taken:])
	}
	first := len(l.changes)
	for err == nil && r.more() {
		if l.changes, err = r.next(l.changes); r.loaded != nil {
			x.overlay.lastLoad = x.now.At.Seq
		}
	}
	if err != nil || r.version != version {
		panic(fmt.Sprintf("store: a record of version %d in entry %v reads back with version %d and the error %v", version, x.now.At, r.version, err))
	}
	if first < len(l.changes) && isPending(l.changes[first].key.Space) {
		if err := changePending(x.crossHead(), &l.changes[first]); err != nil {
			panic(fmt.Sprintf("store: a hold or a decision in entry %v does not read back: %v", x.now.At, err))
		}
	}
	x.taken = len(x.payload)
	l.index(first)
	if w := x.mover.sending; w != nil {
		w.follow(l.changes[first:])
	}
	return l.changes[first:]
}

func (x *execution) finish() Proposal {
	e := cluster.Entry{Position: x.now.At, Payload: x.payload}
	x.overlay.add(e)
	return Proposal{Entry: e, Buffer: x.buffer}
}
