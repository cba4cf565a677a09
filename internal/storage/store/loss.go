package store

import (
	"errors"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/release"
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/storage/store/ids"
	"example.com/catena/internal/storage/store/record"
)

func (x *execution) hasNewLoss() bool {
	return x.overlay.Meta.LacksLoss(x.now.LostIn)
}

// newLoss must be in the first entry with a time, since that replaces the last time which has survived.
// Messages carry the home's time, so no part of a lost commit is earlier, unless that was of another history.
func (x *execution) newLoss() record.Record {
	if x.forkedIn > x.overlay.Meta.Lost.Era {
		return x.lossSince(record.WholeHistory, x.now.LostIn)
	}
	return x.lossSince(max(x.overlay.Meta.Time, record.WholeHistory), x.now.LostIn)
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
	x.logAs(x.lossSince(record.WholeHistory, x.overlay.Meta.Lost.Era), 0)
	// The shard's other rows may be their guests, so the parts that it has dropped itself count too.
	x.raiseGaps(record.Gaps{Came: ids.Millis(x.overlay.Meta.Feed.Floors.Time)})
}

// raiseGaps logs nothing below level 3.
func (x *execution) raiseGaps(to record.Gaps) {
	if present := x.overlay.Meta.Gaps; x.header.Level >= release.Level3 && present.Join(to) != present {
		x.logAs(&to, 0)
	}
}

// inheritLoss goes with rows that may lack the traces of a loss at that time, which is zero for none.
func (x *execution) inheritLoss(before ids.Millis) {
	if x.header.Level >= release.Level3 {
		x.raiseGaps(record.Gaps{Unsure: before})
	} else if before > x.overlay.Meta.Lost.Before {
		x.logAs(&record.Level2Loss{Loss: record.Loss{Before: before}}, 0)
	}
}

// inherit logs what the step raises.
func (x *recordExecution) inherit(step *record.Inherit) error {
	if access := x.accessIn(&x.overlay.Meta); !step.Suits(access) {
		return restriction(access)
	} else if err := step.CheckTimes(x.shardTime()); err != nil {
		return err
	}
	x.leaveBehind(max(step.Lost, step.Earliest))
	x.inheritLoss(step.Lost)
	x.raiseGaps(record.Gaps{Checked: min(step.Checked, x.shardTime()+ids.MostAhead)})
	x.raiseEdge(step.Edge)
	return nil
}

// Checked returns the time of the last check's end, as of the last entry applied. One that has yet to end counts as ending now.
func (s *Shard) Checked() ids.Millis { return ids.Millis(s.applied.Losses().Unchecked) }

func (x *execution) lossSince(since ids.Millis, era cluster.Era) record.Record {
	last := x.overlay.Meta.Lost
	// The shard's time counts only while the members are unheard. It may have gone back with its history, or have stayed ahead since clocks were wrong.
	l := record.Loss{Before: max(x.now.latest(), last.Before+1), Era: era}
	if x.now.Lag < 0 {
		l.Before = max(l.Before, x.shardTime())
	}
	if x.header.Level < release.Level3 {
		return &record.Level2Loss{Loss: l}
	}
	if l.Since = since; last.Before != 0 {
		l.Since = min(since, max(last.Since, record.WholeHistory))
	}
	return &l
}

// uncheckedBefore returns the time of a loss that calls must wait for, or zero.
func (s *Shard) uncheckedBefore(state *record.Meta) ids.Millis {
	if state.Lost == s.overlay.checked {
		return 0
	}
	return state.Lost.Before
}

var (
	errUnchecked = errors.New(ids.UncheckedMessage)
	// Its reason does not make a client send fewer calls of other kinds.
	errCallUnchecked = declined((&wire.Outcome{Status: wire.Retryable, Reason: wire.ReasonHeld, Message: ids.UncheckedMessage}).Append(nil))
)

// RequireChecked is for a head that is to give a cut or a range.
func (s *Shard) RequireChecked() error {
	if !s.applied.LacksLoss(s.lostIn) && s.uncheckedBefore(s.newestMeta()) == 0 || s.Access().LacksRestore() {
		return nil
	}
	s.overlay.checkWanted = true
	return errUnchecked
}

func (s *Shard) newestMeta() *record.Meta {
	if s.overlay.Unapplied() > 0 {
		return &s.overlay.Meta
	}
	return &s.applied
}

// Check is for a head.
func (s *Shard) Check() record.Check {
	m, access := &s.applied, s.Access()
	c := record.Check{Shard: s.ID, Owners: s.ownersIn(m), Lost: m.Lost, Time: m.Time}
	// Below level 3 no record ends the state, so each head checks for itself.
	c.Due = m.LacksLoss(s.lostIn) || s.uncheckedBefore(m) != 0 || m.Lost.Before != 0 && m.Level >= release.Level3
	c.Open = !m.LacksLoss(s.lostIn) && s.takesCheck(m)
	c.Refillable = m.Origin.Stage == record.Empty && (access.IsFrozen() || !s.overlay.checkWanted)
	return c
}

func (s *Shard) takesCheck(state *record.Meta) bool {
	return !s.accessIn(state).LacksRestore() && !s.inDoubt(state)
}

func (x *recordExecution) admitEndOfCheck(e *record.EndOfCheck) (done bool, _ error) {
	state := &x.overlay.Meta
	if state.Lost != e.Lost || x.hasNewLoss() || !x.takesCheck(state) {
		return false, errors.New("the shard has changed during the check")
	} else if e.Gap && x.now.Doubt-x.now.Lead > ids.MaxAhead {
		// A gap keeps the loss's time for good, and either clock may be the wrong one.
		return false, errors.New("the head's clock is not known to be within a minute of the members'")
	}
	x.raiseEdge(e.Edge)
	// The remnants that were lost would have raised it as they ended.
	if x.leaveBehind(min(x.shardTime(), x.now.latest()) + ids.MostAhead); x.header.Level >= release.Level3 {
		if x.logAs(&record.Loss{Era: e.Lost.Era}, 0); e.Gap {
			x.inheritLoss(min(e.Lost.Before, x.now.latest()))
		}
	} else {
		x.overlay.checked = e.Lost
	}
	return true, nil
}

// servesCheck reports whether a call is one of the job's. No lock, freeze, promotion or full disk stops those, or no backup could be taken.
func (s *Shard) servesCheck(r *request) bool {
	state := &s.overlay.Meta
	return r.Kind == wire.KindReadTrace ||
		r.Kind == wire.KindAdoptID && state.Lost.Before != 0 && state.Origin.Stage != record.Empty && record.IsTimedFence(r.Verdict)
}
