package sim

import (
	"bytes"
	"cmp"
	"maps"
	"math"
	"slices"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/storage/cross"
	"example.com/catena/internal/storage/store"
	"example.com/catena/internal/storage/store/ids"
	"example.com/catena/internal/storage/store/record"
	"example.com/catena/internal/storage/txn/plain"
)

// serial is the whole cluster as one database, which runs each call in full at the moment when its entry commits. It knows
// nothing of holds. That moment lies between the call and its answer, so answers that agree with it are strictly serializable.
type serial struct {
	// history has each partition's states, the newest last.
	history map[string][]plain.Partition
	// decided has each attempt that any head has decided, and owed those of committed decisions that their guests have yet to apply.
	decided map[cross.Name]decision
	owed    map[cross.Name]bool
	// heldAt has the moment from which each committed hold counts lifetimes.
	heldAt map[ticket]wire.Deadline
	// changed lists the partitions of each step from one state of the cluster to the next.
	changed [][]string
	// exhaustedRuns counts the times that a head has run on an exhausted disk.
	exhaustedRuns int
}

// decision has the shard time of its entry.
type decision struct {
	// counted has deadlines in the place of the request's lifetimes.
	request, counted *wire.Request
	at               ids.Millis
}

type ticket struct {
	attempt cross.Name
	voucher wire.Version
}

type hold struct {
	ticket
	at wire.Deadline
}

// countedInParts turns a decided call's lifetimes into deadlines. A guest has counted its own when it took its hold.
func (s *serial) countedInParts(call *wire.Request, decided *record.RecordDescription, now *store.Now) *wire.Request {
	return plain.CountedBy(call, func(op *wire.Op) wire.Deadline {
		if i := slices.IndexFunc(decided.Guests, func(guest []byte) bool { return bytes.Equal(guest, op.Partition) }); i >= 0 {
			return s.heldAt[ticket{decided.Attempts[i], decided.Vouchers[i]}]
		}
		return lifetimesStart(now)
	})
}

func lifetimesStart(now *store.Now) wire.Deadline {
	return wire.Deadline(now.Wall.Add(now.Lag).UnixMilli())
}

func newSerial() serial {
	return serial{
		history: map[string][]plain.Partition{}, decided: map[cross.Name]decision{}, owed: map[cross.Name]bool{}, heldAt: map[ticket]wire.Deadline{},
	}
}

// unsettled is the version of a key that a guest has yet to write. No call may see it.
const unsettled = wire.Version(math.MaxInt64)

// step is something that an entry does to the partitions, or says about them.
type step struct {
	request *wire.Request
	// reply is nil for a guest's part, and for a write that no client has asked for. Those have a version.
	reply   []byte
	version wire.Version
	// attempts are those that the step decides, or the one that it settles.
	attempts []cross.Name
	// read is set for one.
	read *attempt
	// restored has the partition that a restore leaves. Such a step has nothing else.
	restored map[string]plain.Partition
	// Nor has one that only takes a hold.
	hold *hold
}

func (w *world) shardOf(partition []byte) *shard {
	return w.ownerOf(cluster.HashOfBytes(partition))
}

// isSerial reports whether calls span, and no commit can have been lost. Otherwise only each shard by itself is held to its model.
func (w *world) isSerial() bool {
	return w.spanning > 0 && !slices.ContainsFunc(w.shards, func(s *shard) bool { return s.beyond || s.cutAt > 0 })
}

func (s *serial) newest(partition []byte) plain.Partition {
	if states := s.history[string(partition)]; len(states) > 0 {
		return states[len(states)-1]
	}
	return nil
}

// set changes partitions at one instant.
func (s *serial) set(next map[string]plain.Partition) {
	for name, p := range next {
		s.history[name] = append(s.history[name], p)
	}
	s.changed = append(s.changed, slices.Collect(maps.Keys(next)))
}

// runSerially follows an entry that has just committed.
func (r *replica) runSerially(at cluster.Position, steps []step) {
	serial := len(steps) > 0 && r.isSerial()
	for _, s := range steps {
		var want []byte
		switch {
		case s.hold != nil:
			r.serial.heldAt[s.hold.ticket] = s.hold.at
		case !serial:
			continue
		case s.restored != nil:
			r.serial.set(s.restored)
		case s.reply == nil && s.attempts != nil:
			r.settleSerially(at, s)
		case s.reply == nil:
			r.serial.commit(s.request, s.version)
		case s.request.Kind == wire.KindRead:
			want = r.serial.read(s.request, outcomeOf(s.reply).Version)
			if s.request.Spans && !bytes.Equal(s.reply, want) && r.serial.fitsEarlier(s) {
				continue
			}
		default:
			// An outcome that has not applied shows no version, but its own writes had one.
			want = new(r.serial.commit(s.request, cmp.Or(outcomeOf(s.reply).Version, unsettled))).Append(nil)
			for _, name := range s.attempts {
				r.serial.owed[name] = true
			}
		}
		if !bytes.Equal(s.reply, want) {
			r.failf("%v of shard %d answers a call in %s with %q, but as it commits the answer is %q", at, r.shard.id, s.request.Partition, s.reply, want)
		}
	}
}

// fitsEarlier is for a read that may have met an exhausted disk, whose instant is an earlier entry than that of its answer.
// It must then fit one state of the whole cluster since the arrival of this call.
func (s *serial) fitsEarlier(read step) bool {
	if read.read.exhaustedRuns == s.exhaustedRuns {
		return false
	}
	earlier := serial{history: maps.Clone(s.history)}
	for _, names := range slices.Backward(s.changed[read.read.changes:]) {
		for _, name := range names {
			states := earlier.history[name]
			earlier.history[name] = states[:len(states)-1]
		}
		if bytes.Equal(read.reply, earlier.read(read.request, outcomeOf(read.reply).Version)) {
			return true
		}
	}
	return false
}

// settleSerially only gives versions to keys, since the commit has happened.
func (r *replica) settleSerially(at cluster.Position, s step) {
	if !r.serial.owed[s.attempts[0]] {
		r.failf("%v of shard %d applies a part in %s twice, or with no committed decision", at, r.shard.id, s.request.Partition)
	}
	delete(r.serial.owed, s.attempts[0])
	p := maps.Clone(r.serial.newest(s.request.Partition))
	changes, _, _ := s.request.Parse(nil)
	for _, op := range changes {
		key := string(op.Key)
		if op.Code == wire.OpMove {
			key = string(op.Value)
		}
		if v, exists := p[key]; exists && op.Code != wire.OpDeletePrefix {
			v.Version = s.version
			p[key] = v
		}
	}
	r.serial.set(map[string]plain.Partition{string(s.request.Partition): p})
}

// commit runs a write whose ID is new.
func (s *serial) commit(r *wire.Request, version wire.Version) wire.Outcome {
	ops, guards, _ := r.Parse(nil)
	next, outcome := map[string]plain.Partition{}, wire.Outcome{Status: wire.Applied, Version: version}
	open := func(name []byte) (plain.Partition, wire.Version) {
		if next[string(name)] == nil {
			next[string(name)] = plain.Partition{}
			maps.Copy(next[string(name)], s.newest(name))
		}
		if bytes.Equal(name, r.Partition) {
			return next[string(name)], version
		}
		return next[string(name)], unsettled
	}
	for i, op := range ops {
		p, own := open(r.In(&op))
		var reason wire.Reason
		if op.ToPartition == nil {
			reason = p.Step(op, own)
		} else if v, exists := p[string(op.Key)]; !exists {
			reason = wire.ReasonMissing
		} else {
			delete(p, string(op.Key))
			target, version := open(op.ToPartition)
			reason, v.Version = target.Step(wire.Op{Code: wire.OpAbsent, Key: op.Value}, 0), version
			target[string(op.Value)] = v
		}
		switch v := p[string(op.Key)]; {
		case reason != wire.ReasonNone && i < guards:
			return wire.Outcome{Status: wire.Conflict, Reason: reason, Op: i}
		case reason != wire.ReasonNone:
			return wire.Outcome{Status: wire.Refused, Reason: reason, Op: i - guards}
		case op.Code == wire.OpAdd || op.Code == wire.OpSetCounter:
			outcome.Counters = append(outcome.Counters, v.Counter)
		case op.Code == wire.OpGet:
			// A guest's get of what the commit itself has written shows no version.
			if v.Version == unsettled && s.newest(r.In(&op))[string(op.Key)].Version != unsettled {
				v.Version = 0
			}
			outcome.Got = v.Append(outcome.Got)
		}
	}
	s.set(next)
	return outcome
}

// read asks each guard and query by itself.
func (s *serial) read(r *wire.Request, version wire.Version) []byte {
	ops, guards, _ := r.Parse(nil)
	header := (&wire.Outcome{Status: wire.Applied, Version: version}).Append(nil)
	reply := bytes.Clone(header)
	for i, op := range ops {
		p, one := s.newest(r.In(&op)), wire.Request{Kind: wire.KindRead, Partition: r.Partition}
		if op.Partition = nil; i >= guards {
			one.Ops = op.Append(nil)
			reply = append(reply, p.Read(&one, version)[len(header):]...)
		} else if reason := p.Step(op, 0); reason != wire.ReasonNone {
			return (&wire.Outcome{Status: wire.Conflict, Reason: reason, Op: i}).Append(nil)
		}
	}
	return reply
}

// checkReadSerially sees that a member's read fits some state since it arrived.
func (r *replica) checkReadSerially(read *attempt, reply []byte) {
	if !r.isSerial() {
		return
	}
	fits := func(p plain.Partition) bool {
		return bytes.Equal(reply, p.Read(read.request, outcomeOf(reply).Version))
	}
	since := r.serial.history[string(read.request.Partition)][max(read.states-1, 0):]
	if !slices.ContainsFunc(since, fits) && (read.states > 0 || !fits(nil)) {
		r.failf("%v gives a read of %s a reply that no state since its arrival has, with the commits of other homes", r.peer, read.request.Partition)
	}
}

// unsettledCommit returns a reason why some commit is not yet whole.
func (w *world) unsettledCommit() error {
	for _, s := range w.shards {
		if p := w.process(s.config.Members[0].Peer).replica(s.id).db.Pending(); p.Holds+p.Decisions > 0 {
			return &shardError{w, s, errPending}
		}
	}
	if !w.isSerial() {
		return nil
	}
	for _, s := range w.shards {
		for _, name := range w.ownedIn(s, s.newest()) {
			if !maps.EqualFunc(s.newest().partitions[string(name)], w.serial.newest(name), equalValues) {
				w.failf("no hold is left, and %s does not have just what the commits have done to it", name)
			}
		}
	}
	if len(w.serial.owed) > 0 {
		w.failf("no hold is left, and %d parts of commits were never applied", len(w.serial.owed))
	}
	return nil
}
