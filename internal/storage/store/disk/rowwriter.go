package disk

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"example.com/catena/internal/base/protocol/wire"
)

const (
	// longRun is how many adjacent deleted rows are worth a deleted range.
	longRun = 128
	// manyDeletes is how many deletes in a row are worth a look at the disk.
	manyDeletes = 32
	// mostReading is how long a batch may wait for the disk in such looks.
	mostReading = 2 * time.Second
)

// RowWriter writes a batch's rows, and gives its deletions the form that costs
// later reads least, whichever way they were made.
//
// A scan steps over each tombstone of a single key, but jumps over a deleted
// range. On the other hand it loads all deleted ranges of any table that it
// touches. So the writer looks at what the deletions remove: a long run of
// stored rows becomes a range, a short one single tombstones, and none nothing.
type RowWriter struct {
	batch       *Batch
	mostReading time.Duration
	// stored is made when it is first needed, and only moves forwards.
	stored *pebble.Iterator
	sought bool
	err    error

	// prefixes has those that are still to be dealt with. The first may start late, after a key that was set.
	prefixes []pebble.KeyRange
	// deletes has the latest keys, while they are too few for a look.
	deletes [][]byte
	looking bool

	// run has the first keys of the stored rows that are deleted with no other between, up to runEnd.
	run    [][]byte
	long   bool
	runEnd []byte
	// rangesEnd is the end of the last range written.
	rangesEnd []byte
}

// WriteRows deletes the prefixes, and then writes what write gives. They must be in order, with none inside another.
func (b *Batch) WriteRows(prefixes [][]byte, write func(*RowWriter) error) error {
	w := &RowWriter{batch: b, mostReading: mostReading}
	for _, prefix := range prefixes {
		w.prefixes = append(w.prefixes, pebble.KeyRange{Start: prefix, End: wire.PrefixEnd(prefix)})
	}
	if w.err = write(w); w.err == nil {
		w.finishBefore([]byte{0xff})
	}
	if w.stored != nil {
		w.note(w.stored.Close())
	}
	return w.err
}

func (w *RowWriter) note(err error) { w.err = cmp.Or(w.err, err) }

// Set writes a key. Keys come in rising order.
func (w *RowWriter) Set(key, value []byte) error {
	if len(w.prefixes) > 0 || len(w.deletes) > 0 || w.looking {
		w.finishBefore(key)
	}
	return cmp.Or(w.err, w.batch.MayEndFile(key), w.batch.Set(key, value))
}

// Delete deletes a key, whose bytes must not change until the batch is written.
func (w *RowWriter) Delete(key []byte) error {
	w.erasePrefixesBefore(key)
	if bytes.Compare(key, w.rangesEnd) < 0 || len(w.prefixes) > 0 && bytes.Compare(w.prefixes[0].Start, key) <= 0 {
		return w.err
	}
	if w.deletes = append(w.deletes, key); w.looking || len(w.deletes) == manyDeletes {
		w.eraseDeletes()
	}
	return w.err
}

func after(key []byte) []byte { return append(slices.Clip(key), 0) }

func (w *RowWriter) eraseDeletes() {
	w.looking = true
	for _, key := range w.deletes {
		if w.mayRead() {
			w.erase(key, after(key))
		} else {
			w.endRun()
			w.note(w.batch.Delete(key))
		}
	}
	w.deletes = w.deletes[:0]
}

// erasePrefixesBefore deals with the prefixes that end at or before key.
func (w *RowWriter) erasePrefixesBefore(key []byte) {
	for ; len(w.prefixes) > 0 && bytes.Compare(w.prefixes[0].End, key) <= 0; w.prefixes = w.prefixes[1:] {
		w.eraseDeletes()
		w.erase(w.prefixes[0].Start, w.prefixes[0].End)
	}
}

// finishBefore writes all deletions before key, which is about to be set.
func (w *RowWriter) finishBefore(key []byte) {
	if w.erasePrefixesBefore(key); len(w.prefixes) > 0 && bytes.Compare(w.prefixes[0].Start, key) <= 0 {
		prefix := &w.prefixes[0]
		w.eraseDeletes()
		if w.erase(prefix.Start, key); w.long {
			// A range does not affect its own batch's keys, so it may go on past this one.
			w.runEnd, w.prefixes = prefix.End, w.prefixes[1:]
		} else {
			prefix.Start = after(key)
		}
	}
	w.endRun()
	for _, key := range w.deletes {
		w.note(w.batch.Delete(key))
	}
	w.deletes, w.looking = w.deletes[:0], false
}

// mayRead keeps a cold or slow disk from holding up the flush, and with it the shard's writes.
func (w *RowWriter) mayRead() bool {
	if w.stored == nil && w.err == nil {
		w.stored, w.err = w.batch.db.newIterator()
	}
	return w.err == nil && w.stored.Stats().InternalStats.BlockReadDuration < w.mostReading
}

// erase adds the stored rows from start up to end to the run, or to a new one if some row lies between.
func (w *RowWriter) erase(start, end []byte) {
	if !w.mayRead() {
		w.endRun()
		w.run, w.long, w.runEnd = append(w.run, start), true, end
		return
	}
	// An open run has left the iterator at the first row from its end on.
	it := w.stored
	if len(w.run) == 0 || it.Valid() && bytes.Compare(it.Key(), start) < 0 {
		w.endRun()
		w.seek(start)
	}
	for ; !w.long && it.Valid() && bytes.Compare(it.Key(), end) < 0; it.Next() {
		w.run = append(w.run, bytes.Clone(it.Key()))
		w.long = len(w.run) == longRun
	}
	// A seek costs a search in every layer, and a single key needs only a step.
	if it.Valid() && bytes.Equal(it.Key(), start) && bytes.Compare(start, end) < 0 {
		it.Next()
	}
	w.seek(end)
	w.runEnd = end
}

// seek moves to the first stored row from key on, unless the iterator is there already.
func (w *RowWriter) seek(key []byte) {
	it := w.stored
	if !w.sought || it.Valid() && bytes.Compare(it.Key(), key) < 0 {
		w.sought = true
		it.SeekGE(key)
	}
	w.note(it.Error())
}

func (w *RowWriter) endRun() {
	if w.long {
		w.rangesEnd = w.runEnd
		w.note(w.batch.DeleteRange(w.run[0], w.runEnd))
	} else {
		for _, key := range w.run {
			w.note(w.batch.Delete(key))
		}
	}
	w.run, w.long = w.run[:0], false
}
