package store

import (
	"errors"

	"example.com/catena/internal/base/changes"
	"example.com/catena/internal/base/cluster"
	"example.com/catena/internal/base/release"
	"example.com/catena/internal/base/wire"
	"example.com/catena/internal/storage/store/ids"
)

// A forced recovery can lose a commit's ID while its guests keep their parts. So it leaves the shard unchecked: a missing
// ID does not show that nothing was applied. A job beside the head then brings the guests' traces home, and ends that state.
//
// Until then the calls that would rely on a missing ID wait, and the shard gives no cut and no range, which would lack the traces.
// A commit within one partition goes on, since all its effects went with its ID.

// loss is the state, and the record that sets all of it.
type loss struct {
	// before is a time by which all lost commits had begun. It is zero unless the shard is unchecked, and new for each loss.
	before ids.Millis
	// era is that of the shard's last forced recovery.
	era cluster.Era
	// since is a time before which no guest has applied a part of a lost commit. It is zero if level 2 has noted the loss.
	since ids.Millis
}

// wholeHistory is the since of a shard that has lost all, or cannot tell how much.
const wholeHistory ids.Millis = 1

func (*loss) kind() recordKind       { return kindLoss }
func (l *loss) apply(r *entryReader) { r.meta.lost = *l }

func (l *loss) append(b []byte) []byte {
	return appendUnlessZero(appendUvarints(b, uint64(l.before), uint64(l.era)), uint64(l.since))
}

func (l *loss) decode(d *wire.Decoder) {
	if *l = (loss{before: decodeMillis(d), era: cluster.Era(d.Uvarint())}); d.More() {
		l.since = decodeMillis(d)
	}
}

// level2Loss is the record of level 2, which has no since and cannot end the state.
type level2Loss struct{ loss }

func (*level2Loss) kind() recordKind { return kindLevel2Loss }

func (l *level2Loss) apply(r *entryReader) {
	if r.meta.inheritLoss(l.before); l.era != 0 {
		r.meta.lost.era = l.era
	}
}

// inheritLoss also goes with a range from a shard of level 2, whose state does not tell whether it has been checked.
func (m *meta) inheritLoss(before ids.Millis) {
	if before != 0 {
		m.lost.before, m.lost.since = max(m.lost.before, before), 0
	}
}

func (m *meta) appendLost(b []byte) []byte {
	if m.lost == (loss{}) {
		return b
	}
	return m.lost.append(b)
}

// lacksLoss reports whether the service names a loss that the state has no record of.
func (m *meta) lacksLoss(lostIn cluster.Era) bool { return lostIn != 0 && lostIn != m.lost.era }

func (x *execution) hasNewLoss() bool {
	return x.overlay.meta.lacksLoss(x.now.LostIn)
}

// newLoss must be in the first entry with a time, since that replaces the last time which has survived.
// Messages carry the home's time, so no part of a lost commit is earlier.
func (x *execution) newLoss() Record {
	return x.lossSince(max(x.overlay.meta.time, wholeHistory), x.now.LostIn)
}

// noteLoss comes before the head judges a call, and reports whether it had news to log.
func (x *execution) noteLoss() bool {
	if !x.hasNewLoss() {
		return false
	}
	x.start()
	x.takeIn(0)
	return true
}

// uncheck goes with a record that gives the shard rows which are older than its guests', or none in their place.
func (x *execution) uncheck() {
	x.noteLoss()
	x.logAs(x.lossSince(wholeHistory, x.overlay.meta.lost.era), 0)
}

func (x *execution) lossSince(since ids.Millis, era cluster.Era) Record {
	last := x.overlay.meta.lost
	l := loss{before: max(x.shardTime(), last.before+1), era: era}
	if x.now.Stamp.IsZero() {
		// The shard's time went back with its history, and nothing else has set it right yet.
		l.before = max(l.before, x.clock)
	}
	if x.header.level < release.Level3 {
		return &level2Loss{l}
	}
	if l.since = since; last.before != 0 {
		l.since = min(since, max(last.since, wholeHistory))
	}
	return &l
}

// uncheckedBefore returns the time of a loss that calls must wait for, or zero.
func (s *Shard) uncheckedBefore(state *meta) ids.Millis {
	if state.lost == s.overlay.checked {
		return 0
	}
	return state.lost.before
}

// Unchecked is the message for whatever has to wait.
const Unchecked = "after a forced recovery, the shard has yet to learn what the other shards have applied; `catena status` says what it waits for"

var (
	errUnchecked = errors.New(Unchecked)
	// Its reason does not make a client send fewer calls of other kinds.
	errCallUnchecked = declined((&wire.Outcome{Status: wire.Retryable, Reason: wire.ReasonHeld, Message: Unchecked}).Append(nil))
)

// RequireChecked is for a head that is to give a cut or a range.
func (s *Shard) RequireChecked() error {
	if !s.applied.lacksLoss(s.lostIn) && s.uncheckedBefore(s.newestMeta()) == 0 || s.Access().LacksRestore() {
		return nil
	}
	s.overlay.checkWanted = true
	return errUnchecked
}

func (s *Shard) newestMeta() *meta {
	if s.overlay.unapplied() > 0 {
		return &s.overlay.meta
	}
	return &s.applied
}

// Check is what the job needs to know of a shard.
type Check struct {
	// Due says that there is a job. Open says that it may run, since the shard takes calls and knows its ranges.
	Due, Open bool
	// Refillable says that the shard is empty, and no call has needed it yet. It would take no backup once it has a trace.
	Refillable bool

	shard  cluster.ShardID
	owners cluster.Owners
	lost   loss
}

// Check is for a head.
func (s *Shard) Check() Check {
	m, access := &s.applied, s.Access()
	c := Check{shard: s.id, owners: s.ownersIn(m), lost: m.lost}
	// Below level 3 no record ends the state, so each head checks for itself.
	c.Due = m.lacksLoss(s.lostIn) || s.uncheckedBefore(m) != 0 || m.lost.before != 0 && m.level >= release.Level3
	c.Open = !m.lacksLoss(s.lostIn) && s.takesCheck(m)
	c.Refillable = m.origin.Stage == Empty && (access == cluster.Frozen || !s.overlay.checkWanted)
	return c
}

func (s *Shard) takesCheck(state *meta) bool {
	access := s.accessIn(state)
	return (access == cluster.Unrestricted || access == cluster.Frozen) && !s.inDoubt(state)
}

// Since returns the time from which the job must read the parts.
func (c *Check) Since() ids.Millis { return max(c.lost.since, wholeHistory) }

// Homes returns the partitions whose commits the job must learn of.
func (c *Check) Homes() *changes.Homes {
	return &changes.Homes{Ranges: c.owners.RangesOf(c.shard, cluster.AllHashes), Before: int64(c.lost.before + ids.MostAhead)}
}

// IsOfSameLoss reports whether a job that began with the one can go on with the other.
func (c *Check) IsOfSameLoss(other *Check) bool { return c.lost == other.lost }

// End returns the record for a job that has adopted all the traces. A head refuses it if the shard has had another loss meanwhile.
func (c *Check) End() Record { return &endOfCheck{lost: c.lost} }

// endOfCheck is never logged itself.
type endOfCheck struct {
	newEarliest
	lost loss
}

func (x *execution) admitEndOfCheck(e *endOfCheck) (done bool, _ error) {
	state := &x.overlay.meta
	if state.lost != e.lost || x.hasNewLoss() || !x.takesCheck(state) {
		return false, errors.New("the shard has changed during the check")
	}
	// The marks that were lost would have raised it as they ended.
	if x.leaveBehind(x.shardTime() + ids.MostAhead); x.header.level >= release.Level3 {
		x.logAs(&loss{era: e.lost.era}, 0)
	} else {
		x.overlay.checked = e.lost
	}
	return true, nil
}

// servesCheck reports whether a call is one of the job's. Neither a lock nor a freeze stops those, or no backup could be taken.
func (s *Shard) servesCheck(r *request) bool {
	state := &s.overlay.meta
	return r.Kind == wire.KindReadTrace ||
		r.Kind == wire.KindAdoptID && state.lost.before != 0 && state.origin.Stage != Empty && isTimedFence(r.Verdict)
}
