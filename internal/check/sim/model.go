package sim

import (
	"bytes"
	"maps"
	"slices"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/release"
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/storage/store"
	"example.com/catena/internal/storage/store/ids"
	"example.com/catena/internal/storage/txn/plain"
)

// modelState is what a shard must have after an entry. It decides nothing: the real store runs first, and is held to it.
// It is copied by assignment, so a method replaces the maps and slices that it changes.
type modelState struct {
	partitions map[string]plain.Partition
	doors      map[string]door
	verdicts   []*[verdictsInPage]*verdict
	// settled has the last commit that each partition has applied as a guest.
	settled map[string]*settled
	// applied counts each partition's requests that have.
	applied map[string]int

	// version is the last that a write has taken, from issuer. leapt says that a later head has moved the versions on.
	version wire.Version
	issuer  cluster.Issuer
	leapt   bool
	// traced has the calls that this history lacks, and that a guest had applied when the shard was checked.
	traced []*wire.Request

	level  release.Level
	time   ids.Millis
	frozen bool
	// ceded says that some promotion in promotions has not been taken back. That map is never changed.
	ceded      bool
	promotions map[cluster.Promotion]bool
	switches   uint64
	// ranges has no versions.
	ranges   cluster.RangeTable
	surveyed cluster.Epoch
	feed     bool
}

const verdictsInPage = 32

// verdict is the first final outcome under an ID, and the call that got it.
type verdict struct {
	call    *wire.Request
	outcome wire.Outcome
	// undone says that a restore has taken the commit back.
	undone bool
	use
}

// verdict returns that of an ID which is remembered.
func (s *modelState) verdict(id requestID) *verdict {
	if v := s.lastUse(id); v != nil && v.gone == nil {
		return v
	}
	return nil
}

func (s *modelState) lastUse(id requestID) *verdict {
	if page := int(id / verdictsInPage); page < len(s.verdicts) && s.verdicts[page] != nil {
		return s.verdicts[page][id%verdictsInPage]
	}
	return nil
}

func (s *modelState) setVerdict(id requestID, v *verdict) {
	i, page := int(id/verdictsInPage), new([verdictsInPage]*verdict)
	for s.verdicts = slices.Clone(s.verdicts); len(s.verdicts) <= i; {
		s.verdicts = append(s.verdicts, nil)
	}
	if old := s.verdicts[i]; old != nil {
		*page = *old
	}
	s.verdicts[i], page[id%verdictsInPage] = page, v
}

func (s *modelState) setPartition(name []byte, p plain.Partition) {
	s.partitions = with(s.partitions, string(name), p)
}

// with returns a copy of m that has a value under a name.
func with[V any](m map[string]V, name string, value V) map[string]V {
	next := map[string]V{}
	maps.Copy(next, m)
	next[name] = value
	return next
}

// freedom is what the contract leaves to a head, and so is taken from its answer once that is found allowed.
type freedom struct {
	// version is the one that the write takes if it applies.
	version wire.Version
	// expired says that the shard has forgotten the ID's time, and noRoom that a full disk turns the write away.
	expired, noRoom bool
	// spanning is the reply, for a call over several partitions. The serial history checks it if it commits.
	spanning []byte
}

// write runs a commit, an update, a resolve or a peek.
func (s *modelState) write(id requestID, call *wire.Request, now *store.Now, free freedom) wire.Outcome {
	var age int64
	if len(call.Name) == 0 {
		age = now.Wall.UnixMilli() - call.Expiring.Millis()
	}
	outcome, level := wire.Outcome{Status: wire.TooOld}, max(s.level, now.Level)
	switch first := s.verdict(id); {
	case free.expired:
	case first != nil:
		if outcome = first.replayFor(call); outcome.Replay && call.Kind != wire.KindPeek {
			s.noteTold(id, callerOf(call))
		}
		return outcome
	case call.Kind == wire.KindPeek:
		return wire.Outcome{Status: wire.Conflict, Reason: wire.ReasonNoOutcome}
	case -age > ids.MaxAhead.Milliseconds():
		return wire.Outcome{Status: wire.Invalid, Reason: wire.ReasonClockAhead}
	case s.frozen:
		return wire.Outcome{Status: wire.Retryable, Reason: wire.ReasonFrozen}
	case free.noRoom || now.Shortage.State == cluster.DiskExhausted:
		return wire.Outcome{Status: wire.Retryable, Reason: wire.ReasonDiskFull}
	case age > now.Window.Milliseconds():
	case call.Kind == wire.KindResolve:
		outcome = wire.Outcome{Status: wire.Refused, Reason: wire.ReasonCancelled}
	case call.Spans:
		d := wire.NewDecoder(free.spanning)
		if outcome.Decode(&d); outcome.Status == wire.Applied {
			s.commit(changesIn(countedAt(call, now), call.Partition), now.Issuer, free.version)
			outcome.Version, outcome.Got = s.version, d.Rest()
		} else if outcome.Status > wire.Conflict {
			return wire.Outcome{}
		}
	default:
		outcome = s.commit(countedAt(call, now), now.Issuer, free.version)
	}
	if name := string(call.Partition); outcome.Status == wire.Applied {
		s.applied = with(s.applied, name, s.applied[name]+1)
	}
	if outcome.Status != wire.Conflict {
		keptUntil := now.Wall.Add(now.Lag-now.Lead).UnixMilli() + max(call.Keep, wire.LeastKeep)
		s.setVerdict(id, &verdict{call: call, outcome: outcome, use: use{keptUntil: keptUntil, level: level, earlier: s.lastUse(id)}})
	}
	return outcome
}

// countedAt turns a call's lifetimes into deadlines.
func countedAt(call *wire.Request, now *store.Now) *wire.Request {
	return plain.CountedFrom(call, lifetimesStart(now))
}

func (s *modelState) commit(call *wire.Request, issuer cluster.Issuer, version wire.Version) wire.Outcome {
	p, outcome := s.partitions[string(call.Partition)].Commit(call, version)
	if outcome.Status == wire.Applied {
		s.setPartition(call.Partition, p)
		s.version, s.issuer = version, issuer
	}
	return outcome
}

func (v *verdict) replayFor(call *wire.Request) wire.Outcome {
	first, outcome := v.call, v.outcome
	same := call.Kind == first.Kind && (call.Kind == wire.KindUpdate || bytes.Equal(call.Guards, first.Guards) && bytes.Equal(call.Ops, first.Ops))
	switch {
	case outcome.Status == wire.TooOld:
	case same || call.Kind.AsksForOutcome() || first.Kind == wire.KindResolve:
		if outcome.Replay = true; v.undone {
			return wire.Outcome{Status: wire.TooOld}
		}
	default:
		return wire.Outcome{Status: wire.Invalid, Reason: wire.ReasonIDReused}
	}
	return outcome
}

// answers reports whether a read may get this reply from the state. now is the shard's time, which goes on during a long read.
func (s *modelState) answers(read *wire.Request, reply []byte, now wire.Deadline) bool {
	if outcomeOf(reply).Reason == wire.ReasonHeld {
		return s.hasDueKeyFor(read, now)
	}
	version := s.version
	if s.leapt {
		version = max(version, outcomeOf(reply).Version)
	}
	return bytes.Equal(reply, s.partitions[string(read.Partition)].Read(read, version))
}

func outcomeOf(reply []byte) (o wire.Outcome) {
	o.Decode(new(wire.NewDecoder(reply)))
	return o
}
