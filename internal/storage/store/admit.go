package store

import (
	"errors"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/storage/cross"
	"example.com/catena/internal/storage/store/record"
)

// recordExecution makes the entry of ExecuteRecord.
type recordExecution struct{ execution }

// ExecuteRecord makes an entry of one record that no client's call has asked for, or an empty one if that is nil.
// Later calls see what it does. It makes none if it returns an error.
func (s *Shard) ExecuteRecord(rec record.Record, now Now) (Proposal, error) {
	if !s.usable() {
		return Proposal{}, errUnavailable
	}
	x := recordExecution{execution{Shard: s, scratch: takeScratch(), now: now}}
	defer x.release()
	if err := x.admitFeedChange(rec); err != nil {
		return Proposal{}, err
	}
	if x.begin(); rec == nil {
		return x.finish(), nil
	}
	traits := record.TraitsOf(rec)
	if err := x.header.Level.Allows("a record of "+traits.Name, traits.Level); err != nil {
		return Proposal{}, err
	}
	if err := x.header.Level.Allows("what this backup or archive holds", record.LevelOfRows(rec)); err != nil {
		return Proposal{}, err
	}
	if traits.Grows && now.Shortage.State >= cluster.DiskFull {
		return Proposal{}, x.shortage()
	}
	if effects, ok := rec.(*record.Effects); ok {
		if err := s.checkOwner(&x.overlay.Meta, effects.Partition); err != nil {
			return Proposal{}, err
		}
		if !s.MayExecute() && !s.accessIn(&x.overlay.Meta).LacksRestore() {
			return Proposal{}, errBusy
		}
		if x.newestPending().Clashes(effects.Partition, effects.Footprint()) {
			return Proposal{}, errHeld
		}
	}
	if done, err := x.admit(rec); err != nil {
		return Proposal{}, err
	} else if done {
		return x.finish(), nil
	}
	if begin, ok := rec.(*record.BeginRestore); ok {
		rec = x.logEarliest(*begin)
	}
	var version wire.Version
	if traits.Versioned {
		_, redecides := rec.(*record.Redecide)
		if access := s.accessIn(&x.overlay.Meta); access.LacksRestore() && (access != cluster.Restoring || !redecides) {
			return Proposal{}, restriction(access)
		}
		x.resumeVersions()
		if step, ok := rec.(*record.LockStep); ok {
			rec = x.logPrelude(step)
		}
		version = x.nextVersion()
	}
	if changes := x.logAs(rec, version); len(changes) > 0 {
		// A record cannot wait for a long write, as a call does. So that starts again.
		s.latches.breakIf(func(l *longCall) bool { return !l.read && l.partition == string(changes[0].Key.Partition) })
	}
	return x.finish(), nil
}

// admit reports whether a record has nothing left to do, or else why it must not be logged now. Most kinds have no conditions.
func (x *recordExecution) admit(step record.Record) (done bool, _ error) {
	switch step := step.(type) {
	case *record.Switch:
		return x.admitSwitch(step)
	case *record.SetSlot:
		return x.admitSetSlot(step)
	case *record.LockStep:
		return x.admitLockStep(step)
	case *record.EndOfCheck:
		return x.admitEndOfCheck(step)
	case *record.Inherit:
		return true, x.inherit(step)
	case *record.Redecide:
		return x.admitRedecide(step)
	case *record.Replay:
		return x.admitReplay(step)
	case *record.Rewrite:
		return x.admitRewrite(step)
	}
	return false, nil
}

// admitRedecide is stopped by no freeze and no full disk, since the commit has happened.
func (x *recordExecution) admitRedecide(d *record.Redecide) (done bool, _ error) {
	if !x.MayExecute() {
		return false, errBusy
	} else if x.overlay.Meta.Origin.Stage == record.Restoring {
		// It stays in doubt about its ranges until it is open, and acts on no decision before that.
		return false, nil
	}
	return false, x.checkOwner(&x.overlay.Meta, cross.LabelOfDecision(d.Decision).Home())
}

// ErrOldRestore is the answer to a command of release 0.6.0 that would take a lock or use one.
var ErrOldRestore = errors.New("this command is too old to restore a partition safely; upgrade the command")

// admitRewrite takes only a receipt.
func (x *recordExecution) admitRewrite(w *record.Rewrite) (done bool, _ error) {
	state := &x.overlay.Meta
	if !w.IsReceipt() {
		return false, ErrOldRestore
	} else if err := x.checkOwner(state, w.Partition); err != nil {
		return false, err
	} else if !x.MayExecute() {
		return false, errBusy
	} else if state.Origin.Frozen {
		return false, restriction(cluster.Frozen)
	}
	return false, nil
}
