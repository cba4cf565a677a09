package backup

import (
	"bytes"
	"errors"
	"time"

	"example.com/catena/internal/base/wire"
	"example.com/catena/internal/storage/store"
)

// A restore changes only the IDs whose present rows belong to what it undoes, and writes each at most once. So wherever it
// stops, an ID that must never run again has its row. Such are refusals, cancellations and commits over several partitions.

// idFate is what has become of a name since the time.
type idFate struct {
	// undone says that its present row must go, and removed that an earlier restore has left it with none.
	undone, removed bool
	// ended says that its keep or an operator has ended it meanwhile, so the row that it had at the time stays gone.
	ended bool
}

// rewoundIDs works out the changes of a partition's IDs.
type rewoundIDs struct {
	// then has the changes of named IDs up to the time, and since the names that have changed after it.
	then  stepSpool
	since map[string]idFate
	// expiring has the expiring IDs of the commits that are undone.
	expiring spool
	steps    stepSpool
}

func (r *rewoundIDs) takeEarlier(name []byte, row wire.Value) error {
	if store.IsMark(&row) {
		return nil
	}
	return r.then.writeID(name, row)
}

func (r *rewoundIDs) takeLater(name []byte, row wire.Value, byRestore bool) {
	if store.IsMark(&row) {
		return
	} else if r.since == nil {
		r.since = map[string]idFate{}
	}
	gone := row.Kind == wire.Missing
	r.since[string(name)] = idFate{
		undone:  store.Undoable(row.Bytes) || store.IsTombstone(&row),
		removed: gone && byRestore,
		ended:   gone && !byRestore || r.since[string(name)].ended,
	}
}

// plan makes the steps, once all changes up to the lock have been taken. now is the lock's time.
func (r *rewoundIDs) plan(partition []byte, window time.Duration, now int64) error {
	err := r.expiring.each(func(id []byte) error {
		stone := store.Tombstone(partition, id, window)
		if int64(stone.Value.Deadline) < now {
			return nil
		}
		delete(r.since, string(stone.Key))
		return r.steps.writeID(stone.Key, stone.Value)
	})
	back := map[string]wire.Value{}
	err = errors.Join(err, r.then.eachStep(func(step *store.LockStep, _ int) error {
		for _, id := range step.IDs {
			if fate := r.since[string(id.Key)]; (fate.undone || fate.removed) && !fate.ended {
				id.Value.Bytes = bytes.Clone(id.Value.Bytes)
				back[string(id.Key)] = id.Value
			}
		}
		return nil
	}))
	for name, fate := range r.since {
		if row := back[name]; err == nil && (fate.undone || row.Kind != wire.Missing) {
			err = r.steps.writeID([]byte(name), row)
		}
	}
	return err
}

func (r *rewoundIDs) close() error {
	return errors.Join(r.then.close(), r.expiring.close(), r.steps.close())
}
