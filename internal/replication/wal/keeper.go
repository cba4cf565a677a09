package wal

import "slices"

func (l *Log) callKeeperLocked() {
	l.hasChores = true
	l.chores.Signal()
}

// runKeeper does the disk work that no round should wait for. Like the
// functions that it calls, it releases the lock only to wait or to use the disk.
func (l *Log) runKeeper() {
	l.mu.Lock()
	defer l.mu.Unlock()
	p := &spiller{log: l}
	for l.err == nil {
		if !l.hasChores {
			l.chores.Wait()
			continue
		}
		l.hasChores = false
		if err := l.tidyLocked(p); err != nil {
			l.failLocked(err)
		}
	}
}

// unlocked runs f without the lock that the caller holds.
func (l *Log) unlocked(f func() error) error {
	l.mu.Unlock()
	defer l.mu.Lock()
	return f()
}

func (l *Log) tidyLocked(p *spiller) error {
	dead, deadDrafts, needsSpare := l.takeDeadLocked(), l.takeDeadDraftsLocked(), l.spare == nil
	// This covers the records that made the files dead, and the checkpoint
	// of the segment that the spare will follow.
	l.keeperAwaits = l.ticket
	if err := l.awaitLocked(l.ticket); err != nil {
		return err
	}
	number, size := l.filling.file.number+1, l.nextSegmentSizeLocked()
	var old, spare *file
	fits := func(f *file) bool { return f.reusable() && f.size >= size && f.size <= 2*size }
	if i := slices.IndexFunc(dead, fits); needsSpare && i >= 0 {
		old = dead[i]
		dead = slices.Delete(dead, i, i+1)
	}
	err := l.unlocked(func() (err error) {
		// The spare may have to wait for the space of the dead.
		if err = l.removeFiles(dead, deadDrafts...); err == nil && needsSpare {
			spare, err = l.prepareSegment(number, size, old)
		}
		return err
	})
	if err != nil || !needsSpare && !l.shrinking {
		return err
	}
	if needsSpare {
		l.offerSpareLocked(spare)
	}
	err = l.evictLocked(p)
	// Evicted segments go only when a new one begins, which an idle log would never get to.
	// They are evicted before the spare is used for that, since a full disk may not give another.
	if l.shrinking && l.oversizedLocked() {
		l.leaveEarlyLocked()
	}
	l.shrinking = false
	return err
}

func (l *Log) offerSpareLocked(f *file) {
	l.spare = f
	l.noteLocked(kindSuccessor, 0, appendFile(nil, f))
	l.callWriter()
	l.progress.Broadcast()
}

// nextSegmentSizeLocked doubles the log with each segment, up to the full segment size.
func (l *Log) nextSegmentSizeLocked() uint32 {
	logged := roundUp(int(l.end.Load()), blockSize)
	return uint32(min(max(logged, int(l.firstSize)), int(l.fullSegmentLocked())))
}

func (l *Log) neededSpillsLocked() []*file {
	var spills []*file
	seen := map[*file]bool{}
	for _, s := range l.shards {
		for _, r := range s.index {
			if r.file.spill && !seen[r.file] {
				seen[r.file] = true
				spills = append(spills, r.file)
			}
		}
	}
	return spills
}

// takeDeadLocked takes out the files that nothing needs once all tickets are synced.
func (l *Log) takeDeadLocked() []*file {
	needed := map[*file]bool{}
	for _, f := range slices.Concat(l.neededSpillsLocked(), l.pinned) {
		needed[f] = true
	}
	var dead []*file
	l.others = slices.DeleteFunc(l.others, func(f *file) bool {
		if needed[f] = needed[f] || l.keepsLocked(f); !needed[f] {
			dead = append(dead, f)
		}
		return !needed[f]
	})
	return dead
}

// evictLocked makes room under the target for the segment after the spare.
// An evicted segment is pinned, and can be recycled after the next checkpoint.
func (l *Log) evictLocked(p *spiller) error {
	for l.err == nil {
		segments := l.evictableLocked()
		total := 2 * l.fullSegmentLocked()
		for _, f := range segments {
			total += f.weight()
		}
		if len(segments) <= 2 || total <= l.target {
			break
		}
		oldest := segments[0]
		if s, runs := l.findUnabsorbedLocked(oldest); s != nil {
			if total <= l.sizeCap {
				break
			}
			if err := p.spillLocked(s, runs, oldest); err != nil {
				return err
			}
			continue
		}
		if p.segment != oldest {
			// Nothing had to be spilled, so the buffers can go.
			*p = spiller{log: l}
		}
		for _, s := range l.shards {
			s.index = slices.DeleteFunc(s.index, func(r run) bool {
				l.pinSpillLocked(r, oldest)
				return r.needs(oldest)
			})
		}
		l.segments = slices.DeleteFunc(l.segments, func(f *file) bool { return f == oldest })
		l.others, l.pinned = append(l.others, oldest), append(l.pinned, oldest)
	}
	return nil
}

// evictableLocked leaves out the segments with unabsorbed entries that cannot be read. Like spills, they come on top of the cap.
func (l *Log) evictableLocked() []*file {
	segments := slices.Clone(l.segments)
	for _, s := range l.shards {
		for _, r := range s.index {
			if r.unread && r.Last > s.absorbed {
				segments = slices.DeleteFunc(segments, r.needs)
			}
		}
	}
	return segments
}

// pinSpillLocked covers a salvaged spill, whose table is in a segment: the
// segment's eviction takes the run out of the spill without a record.
func (l *Log) pinSpillLocked(r run, segment *file) {
	if r.file.spill && r.table == segment {
		l.pinned = append(l.pinned, r.file)
	}
}

// findUnabsorbedLocked returns some shard's unabsorbed runs that need f.
func (l *Log) findUnabsorbedLocked(f *file) (*Shard, index) {
	for _, s := range l.shards {
		runs := slices.DeleteFunc(s.unabsorbedLocked(), func(r run) bool { return !r.needs(f) })
		if len(runs) > 0 {
			return s, runs
		}
	}
	return nil, nil
}
