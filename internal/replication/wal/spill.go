package wal

import (
	"errors"

	"example.com/catena/internal/base/files/durable"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/storage/diskmeter"
)

// spiller copies unabsorbed entries out of the segments that are evicted.
type spiller struct {
	log *Log
	// segment is the last that it has read.
	segment *file
	round   round
}

// spillLocked copies runs of s, which need segment, to a file of their own,
// and points those that are still held at the copy.
func (p *spiller) spillLocked(s *Shard, runs index, segment *file) error {
	l, spill, sources := p.log, newFile(segment.number, true), runs.frozen()
	var tracks []*track
	err := l.unlocked(func() (err error) {
		if p.segment != segment {
			p.segment = segment
			l.warm(segment)
		}
		tracks, err = p.write(spill, s.id, sources)
		return err
	})
	if errors.Is(err, ErrDamaged) {
		failed := sources[len(tracks)]
		var losses []Loss
		err := l.unlocked(func() (err error) {
			losses, err = l.sift(s.id, failed)
			return errors.Join(err, l.removeFiles([]*file{spill}))
		})
		s.loseLocked(failed, losses)
		return err
	}
	if err != nil {
		return err
	}
	l.others = append(l.others, spill)
	for i, source := range runs {
		for _, r := range s.index.within(source.Span) {
			if r.track == source.track {
				l.pinSpillLocked(r, segment)
				r.track = tracks[i]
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

// warm reads a segment into the page cache, in order, since each shard's entries lie all over it. A copy on
// the heap would count towards the node's memory. After an error the later reads only take longer, or meet it too.
func (l *Log) warm(segment *file) {
	h, err := l.fs.Open(l.path(segment))
	if err != nil {
		return
	}
	defer h.Close()
	scratch := scratchPool.Get().(*[chunkSize]byte)
	defer scratchPool.Put(scratch)
	for at := uint32(0); at < min(segment.used, l.segmentSize) && err == nil; at += chunkSize {
		_, err = h.ReadAt(scratch[:], int64(at))
	}
}

// write makes the spill durable, and returns a track in it for each run.
// With ErrDamaged it returns the tracks of the runs before the bad one.
func (p *spiller) write(spill *file, id cluster.ShardID, runs index) (tracks []*track, err error) {
	l := p.log
	if spill.handle, err = l.fs.Create(l.path(spill), diskmeter.Spills); err != nil {
		return nil, err
	}
	spill.block = bypassCache(spill.handle)
	p.round.reset(spill, 0)
	for _, r := range runs {
		var t *track
		if t, err = p.copyRun(id, r); err != nil {
			break
		}
		tracks = append(tracks, t)
	}
	if err == nil {
		err = p.round.write()
	}
	if err == nil {
		err = spill.handle.Sync()
	}
	if err := errors.Join(err, spill.close()); err != nil {
		return tracks, err
	}
	spill.size, spill.used, spill.valid = p.round.end(), p.round.end(), p.round.end()
	return tracks, durable.SyncDir(l.fs, l.dir)
}

// copyRun adds a run's entries to the spill, and then their table.
func (p *spiller) copyRun(id cluster.ShardID, r run) (*track, error) {
	t := &track{file: p.round.file, table: p.round.file, first: r.First}
	add := func(rec record) *record {
		p.round.add(&rec, uint32(rec.Summed().Sum))
		return &rec
	}
	// The copy says all that its original did. It also has the values that lay in a draft.
	whole := func(rec record) record {
		rec.kind = kindEntry
		return rec
	}
	var slots []byte
	for r.First <= r.Last {
		source := p.log.newReader(r.file)
		entries, _, err := readRun(source, id, r, chunkSize, nil, whole)
		if err := errors.Join(err, source.close()); err != nil {
			return nil, err
		}
		for _, e := range entries {
			slots = appendSlot(slots, add(e))
		}
		r.First += cluster.Seq(len(entries))
		if p.round.size() >= chunkSize {
			if err := p.round.write(); err != nil {
				return nil, err
			}
			p.round.follow(&p.round)
		}
	}
	t.tableAt = add(record{kind: kindTable, shard: id, Entry: cluster.Entry{Payload: slots}}).offset + headerSize
	return t, nil
}
