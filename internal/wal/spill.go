package wal

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/catena/internal/cluster"
	"example.com/catena/internal/durable"
)

// spillLocked copies runs of s, which need segment, to a file of their own,
// and points those that are still held at the copy.
func (l *Log) spillLocked(s *Shard, runs index, segment *file) error {
	w := spillWriter{log: l, shard: s.id, file: newFile(segment.number, true)}
	sources := runs.frozen()
	err := l.unlocked(func() error {
		err := w.write(sources)
		if errors.Is(err, ErrDamaged) {
			return errors.Join(err, l.recordDamage())
		}
		return err
	})
	if err != nil {
		return err
	}
	l.others = append(l.others, w.file)
	for i, source := range runs {
		for _, r := range s.index.within(source.Span) {
			if r.track == source.track {
				l.pinSpillLocked(r, segment)
				r.track = w.tracks[i]
				s.index.put(r)
			}
		}
	}
	s.dropAbsorbedSpillsLocked()
	s.findFlushDueLocked()
	// The shard may have dropped every entry while they were being copied.
	l.callKeeperLocked()
	return nil
}

// spillWriter writes one spill: for each run, its entries and then their table.
type spillWriter struct {
	log    *Log
	shard  cluster.ShardID
	file   *file
	handle vfs.File
	buf    []byte
	// tracks has one element for each run written.
	tracks []*track
}

func (w *spillWriter) write(runs index) (err error) {
	l := w.log
	if w.handle, err = l.fs.Create(l.path(w.file), vfs.WriteCategoryUnspecified); err != nil {
		return err
	}
	for i := 0; i < len(runs) && err == nil; i++ {
		err = w.copyRun(runs[i])
	}
	if err == nil {
		err = w.handle.Sync()
	}
	if err := errors.Join(err, w.handle.Close()); err != nil {
		return err
	}
	w.file.size, w.file.valid = w.file.used, w.file.used
	return durable.SyncDir(l.fs, l.dir)
}

func (w *spillWriter) copyRun(r run) error {
	t := &track{file: w.file, table: w.file, first: r.First}
	var slots []byte
	for r.First <= r.Last {
		entries, _, err := w.log.readRun(w.shard, r, chunkSize, nil)
		if err != nil {
			return err
		}
		for _, e := range entries {
			slots = appendSlot(slots, w.add(kindEntry, e))
		}
		if err := w.flush(); err != nil {
			return err
		}
		r.First += cluster.Seq(len(entries))
	}
	t.tableAt = w.add(kindTable, cluster.Entry{Payload: slots}).offset + headerSize
	w.tracks = append(w.tracks, t)
	return w.flush()
}

func (w *spillWriter) add(k kind, e cluster.Entry) *record {
	at := len(w.buf)
	r := &record{kind: k, shard: w.shard, Entry: e, offset: w.file.used + uint32(at)}
	w.buf = append(w.buf, make([]byte, r.size())...)
	r.encode(w.buf[at:], w.file.salt, payloadSum(e.Payload))
	return r
}

func (w *spillWriter) flush() error {
	_, err := w.handle.WriteAt(w.buf, int64(w.file.used))
	w.file.used += uint32(len(w.buf))
	w.buf = w.buf[:0]
	return err
}
