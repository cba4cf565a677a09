package wal

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/catena/internal/cluster"
)

const (
	// maxSlots bounds the part of a table that is read at once.
	maxSlots = 4096
	// maxSkip is the most that is read, and thrown away, to save a system call.
	maxSkip = 4096
)

var scratchPool = sync.Pool{New: func() any { return new([chunkSize]byte) }}

// Read returns a shard's consecutive entries from span.First, synced or not.
// It stops at a gap and before about maxBytes, but returns at least one entry
// if the first is held. It waits for the disk. The caller owns the payloads.
//
// If the error is ErrDamaged, the next Open reports damage too, and drops the
// entries that are bad.
func (l *Log) Read(id cluster.ShardID, span cluster.Span, maxBytes int) ([]cluster.Entry, error) {
	for {
		runs, err := l.findRuns(id, span)
		if err != nil {
			return nil, err
		}
		entries, failed, err := l.readRuns(id, runs, maxBytes)
		if !errors.Is(err, ErrDamaged) {
			return entries, err
		}
		l.mu.Lock()
		retired := failed.file.retired || failed.table != nil && failed.table.retired
		l.mu.Unlock()
		// A retired file may be recycled under a reader. The index has moved on.
		if !retired {
			return nil, errors.Join(err, l.recordDamage())
		}
	}
}

// findRuns returns the runs that follow each other from span.First. They are
// taken at one moment, so they belong to one history.
func (l *Log) findRuns(id cluster.ShardID, span cluster.Span) (index, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	s := l.shards[id]
	if l.err != nil || s == nil {
		return nil, l.err
	}
	runs, next := s.index.within(span), span.First
	for i, r := range runs {
		if r.First != next {
			return runs[:i].frozen(), nil
		}
		next = r.Last + 1
	}
	return runs.frozen(), nil
}

// frozen returns a copy that can be used without the log's lock.
func (x index) frozen() index {
	runs, tracks := slices.Clone(x), make([]track, len(x))
	for i, r := range x {
		tracks[i] = *r.track
		runs[i].track = &tracks[i]
	}
	return runs
}

// readRuns also returns the run on which it failed.
func (l *Log) readRuns(id cluster.ShardID, runs index, budget int) (entries []cluster.Entry, _ run, err error) {
	for _, r := range runs {
		for more := true; more; {
			before := len(entries)
			if entries, budget, err = l.readRun(id, r, budget, entries); err != nil {
				return nil, r, err
			}
			if budget <= 0 {
				return entries, run{}, nil
			}
			more = entries[len(entries)-1].Seq < r.Last
			r.First += cluster.Seq(len(entries) - before)
		}
	}
	return entries, run{}, nil
}

// readRun appends some of r's first entries, and returns what is left of the
// budget. It overdraws the budget only for the very first entry.
func (l *Log) readRun(id cluster.ShardID, r run, budget int, entries []cluster.Entry) ([]cluster.Entry, int, error) {
	source := l.newReader(r.file)
	slots, err := l.readSlots(r, int(min(r.Last-r.First, maxSlots, cluster.Seq(max(budget, 0)/headerSize)))+1)
	if err != nil {
		return nil, 0, err
	}
	count, total, end := 0, 0, uint64(0)
	for ; count < len(slots)/slotSize; count++ {
		offset, size := slotAt(slots, count)
		if uint64(offset) < end || size < headerSize || uint64(offset)+uint64(size) > uint64(source.end) {
			return nil, 0, damage(r.file, "a table has a bad slot")
		}
		if total+int(size) > budget && count+len(entries) > 0 {
			budget = 0
			break
		}
		total, end = total+int(size), uint64(offset)+uint64(size)
	}
	data := make([]byte, total)
	if err := errors.Join(source.gather(slots[:count*slotSize], data), source.close()); err != nil {
		return nil, 0, err
	}
	entries = slices.Grow(entries, count)
	for i := range count {
		offset, size := slotAt(slots, i)
		want := cluster.Position{Epoch: r.epoch, Seq: r.First + cluster.Seq(i)}
		var rec record
		if !rec.decode(data[:size], r.file.salt, offset) ||
			rec.kind != kindEntry || rec.shard != id || rec.Position != want {
			return nil, 0, damage(r.file, fmt.Sprintf("entry %v of shard %d fails its check", want, id))
		}
		entries, data = append(entries, rec.Entry), data[size:]
	}
	return entries, budget - total, nil
}

func damage(f *file, what string) error { return fmt.Errorf("%w: %s: %s", ErrDamaged, f.name(), what) }

func (l *Log) readSlots(r run, count int) ([]byte, error) {
	if r.table == nil {
		return r.slots[r.slotOffset(r.First):][:count*slotSize], nil
	}
	slots := make([]byte, count*slotSize)
	source := l.newReader(r.table)
	err := source.readAt(slots, r.tableAt+r.slotOffset(r.First))
	return slots, errors.Join(err, source.close())
}

// gather reads the slots' records into data, one after the other.
func (r *reader) gather(slots, data []byte) (err error) {
	scratch := scratchPool.Get().(*[chunkSize]byte)
	defer scratchPool.Put(scratch)
	for len(slots) > 0 {
		start, size := slotAt(slots, 0)
		count, length, wanted := 1, size, size
		for ; count < len(slots)/slotSize; count++ {
			offset, size := slotAt(slots, count)
			if offset-start-length > maxSkip || offset-start+size > chunkSize {
				break
			}
			length, wanted = offset-start+size, wanted+size
		}
		if length == wanted {
			err = r.readAt(data[:length], start)
		} else {
			err = r.readAt(scratch[:length], start)
			for i, at := 0, 0; i < count; i++ {
				offset, size := slotAt(slots, i)
				at += copy(data[at:], scratch[offset-start:][:size])
			}
		}
		if err != nil {
			return err
		}
		slots, data = slots[count*slotSize:], data[wanted:]
	}
	return nil
}

// reader reads a file's bytes, from the disk or from the rounds that have yet
// to reach it. It opens the file by name, so the log keeps no old file open.
type reader struct {
	log    *Log
	file   *file
	handle vfs.File
	// When the reader was made, the file's records reached end, and were
	// written up to onDisk.
	onDisk, end uint32
}

func (l *Log) newReader(f *file) *reader {
	l.mu.Lock()
	defer l.mu.Unlock()
	r := &reader{log: l, file: f, onDisk: f.used, end: f.used}
	for _, round := range [...]*round{l.filling, l.writing} {
		if round != nil && round.file == f {
			r.onDisk, r.end = round.base, max(r.end, round.end())
		}
	}
	return r
}

func (r *reader) readAt(b []byte, offset uint32) (err error) {
	if int(offset)+len(b) > int(r.onDisk) {
		if b = r.copyUnwritten(b, int(offset)); len(b) == 0 {
			return nil
		}
	}
	if r.handle == nil {
		r.handle, err = r.log.fs.Open(r.log.path(r.file))
	}
	if err == nil {
		_, err = r.handle.ReadAt(b, int64(offset))
	}
	if errors.Is(err, io.EOF) || errors.Is(err, fs.ErrNotExist) {
		return damage(r.file, "the file is missing or cut short")
	}
	return err
}

// copyUnwritten fills the end of b from the rounds, and returns the rest of b.
func (r *reader) copyUnwritten(b []byte, offset int) []byte {
	l := r.log
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, round := range [...]*round{l.filling, l.writing} {
		if round == nil || round.file != r.file {
			continue
		}
		first := max(offset, int(round.base))
		if end := offset + len(b); first < end && end <= int(round.end()) {
			copy(b[first-offset:], round.buf[first-int(round.base):])
			b = b[:first-offset]
		}
	}
	return b
}

func (r *reader) close() error {
	if r.handle == nil {
		return nil
	}
	return r.handle.Close()
}
