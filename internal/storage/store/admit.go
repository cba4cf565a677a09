package store

import (
	"errors"

	"example.com/catena/internal/base/cluster"
	"example.com/catena/internal/storage/cross"
	"example.com/catena/internal/storage/store/record"
)

// admit reports whether a record has nothing left to do, or else why it must not be logged now. Most kinds have no conditions.
func (x *execution) admit(step record.Record) (done bool, _ error) {
	switch step := step.(type) {
	case *record.Switch:
		return x.admitSwitch(step)
	case *record.SetSlot:
		return x.admitSetSlot(step)
	case *record.LockStep:
		return x.admitLockStep(step)
	case *endOfCheck:
		return x.admitEndOfCheck(step)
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
func (x *execution) admitRedecide(d *record.Redecide) (done bool, _ error) {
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
func (x *execution) admitRewrite(w *record.Rewrite) (done bool, _ error) {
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
