package wal

import (
	"cmp"
	"encoding/binary"
	"errors"
	"math"
	"slices"

	"golang.org/x/sync/errgroup"

	"example.com/catena/internal/base/cpu/cores"
	"example.com/catena/internal/base/protocol/cluster"
)

const (
	// verifyBudget bounds the bytes of older files that Open checks, spills
	// first and then from the newest segment back. Read checks the rest.
	verifyBudget  = 1 << 30
	verifyWorkers = 4
)

// recoverIntact loads the newest checkpoint and replays its segment, up to a
// torn end. It returns the state and the next segment's number, or ErrDamaged.
// found is in order of number.
func (l *Log) recoverIntact(found []*file) (_ *checkpoint, _ uint64, err error) {
	sizes := map[fileID]uint32{}
	for _, f := range found {
		if sizes[f.fileID] = f.size; f.unsized != nil {
			// That is no evidence of a short file.
			sizes[f.fileID] = math.MaxUint32
		}
	}
	var data []byte
	var unreadSpare error
	defer func() {
		if errors.Is(err, ErrDamaged) {
			err = cmp.Or(unreadSpare, err)
		}
	}()
	for _, f := range slices.Backward(found) {
		// By invariant 3, only files with the highest number may lack a checkpoint.
		newest := found[len(found)-1]
		if f.spill {
			continue
		}
		if f.number+1 < newest.number {
			break
		}
		var err error
		data, err = l.load(f, f.size, data)
		if errors.Is(err, errUnreadable) && f.number == newest.number && !hasRecords(data, f.salt) {
			// It may be a spare whose making has failed. It holds nothing unless its predecessor names it.
			unreadSpare = err
			delete(sizes, f.fileID)
			continue
		} else if err != nil {
			return nil, 0, err
		}
		torn, err := l.findTears(f, data)
		if err != nil {
			return nil, 0, err
		}
		state, err := replaySegment(f, data, torn, sizes)
		if err != nil {
			return nil, 0, err
		}
		if state != nil {
			if err := l.verify(state, sizes); err != nil {
				return nil, 0, err
			}
			return state, f.number + 1, l.syncFile(f)
		}
	}
	if slices.ContainsFunc(found, func(f *file) bool { return f.spill || f.number != 1 }) {
		return nil, 0, ErrDamaged
	}
	return emptyState(), 1, nil
}

func hasRecords(data []byte, salt uint64) bool {
	for range records(data, salt) {
		return true
	}
	return false
}

// tears says for some shards where their first record lies whose values were never synced.
type tears map[cluster.ShardID]uint32

func (t tears) cover(r *record) bool {
	at, torn := t[r.shard]
	return torn && r.offset >= at
}

// findTears checks the values of a segment that no later record calls synced or committed. It
// syncs those that it finds, which a killed process may have left in the page cache.
func (l *Log) findTears(f *file, data []byte) (_ tears, err error) {
	var unproven []record
	for r := range records(data, f.salt) {
		if unproven = slices.DeleteFunc(unproven, r.confirms); r.kind.lacksValues() {
			unproven = append(unproven, *r)
		} else if r.kind == kindMark {
			synced, _ := binary.Uvarint(r.Payload)
			unproven = slices.DeleteFunc(unproven, func(h record) bool { return uint64(h.offset) < synced })
		}
	}
	torn, values := tears{}, l.newSecuredValues()
	defer func() { err = errors.Join(err, values.close()) }()
	for _, r := range unproven {
		if torn.cover(&r) {
			continue
		}
		switch err := values.secure(f, &r); {
		case err == nil:
		case errors.Is(err, ErrDamaged) && !errors.Is(err, errUnreadable):
			torn[r.shard] = r.offset
		default:
			return nil, err
		}
	}
	return torn, nil
}

// replaySegment returns nil if f's first round was never written, or is torn.
func replaySegment(f *file, data []byte, torn tears, sizes map[fileID]uint32) (state *checkpoint, err error) {
	var own *file
	var end uint32
	for r := range records(data, f.salt) {
		if r.synced > end {
			return nil, ErrDamaged
		}
		if r.offset != end {
			continue
		}
		end = r.end()
		switch {
		case r.kind == kindCheckpoint && state == nil:
			if state, err = decodeCheckpoint(r.Payload); err == nil {
				own = state.files[len(state.files)-1]
			}
		case r.kind == kindSuccessor:
			d := newDecoder(r.Payload)
			if next := d.file(); sizes[next.fileID] < next.size {
				return nil, ErrDamaged
			}
			err = d.finish()
		case state != nil && !torn.cover(r):
			err = state.replay(own, r)
		}
		if err != nil {
			return nil, damage(f, err.Error())
		}
	}
	if state == nil {
		return nil, nil
	}
	if state.damaged || own.fileID != f.fileID {
		return nil, ErrDamaged
	}
	own.used, own.valid, own.size = end, end, max(own.size, end)
	return state, nil
}

// verify checks that the files which state needs are there, and checks their
// records as far as the budget goes.
func (l *Log) verify(state *checkpoint, sizes map[fileID]uint32) error {
	needed := map[*file]bool{}
	for _, h := range state.shards {
		for _, r := range h.index {
			needed[r.file] = true
		}
	}
	var spills, segments []*file
	for _, f := range slices.Backward(state.files) {
		if f.scarred || f.spill && !needed[f] {
			continue
		}
		if size, ok := sizes[f.fileID]; !ok || size < f.size {
			return ErrDamaged
		}
		if f.spill {
			spills = append(spills, f)
		} else {
			segments = append(segments, f)
		}
	}
	queue := make(chan *file, len(state.files))
	budget := int64(verifyBudget)
	for _, f := range slices.Concat(spills, segments) {
		if budget -= f.logged(); budget >= 0 {
			queue <- f
		}
	}
	close(queue)
	var group errgroup.Group
	lost := make([][]lostEntry, min(verifyWorkers, cores.Count()))
	for i := range lost {
		group.Go(func() (err error) {
			lost[i], err = l.verifyFiles(queue)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	// A draft is one shard's, and may be a part of its database, so damage there costs only that shard.
	for _, e := range slices.Concat(lost...) {
		h := state.shards[e.shard]
		held, err := l.holdsRecord(h, e)
		if err != nil {
			return err
		}
		if held {
			h.lose(cluster.Span{First: e.seq, Last: e.seq})
		}
	}
	return nil
}

// holdsRecord reports whether h relies on that very record. An entry may have another, before or after one that was torn.
func (l *Log) holdsRecord(h *holdings, e lostEntry) (bool, error) {
	if h == nil {
		return false, nil
	}
	runs := h.index.within(cluster.Span{First: e.seq, Last: e.seq})
	if len(runs) == 0 || runs[0].file != e.file {
		return false, nil
	}
	slot, err := l.readSlots(runs[0], 1)
	if errors.Is(err, ErrDamaged) {
		// Without its table the entry cannot be read either way. One that is only unreadable is left to the reads.
		return !errors.Is(err, errUnreadable), nil
	}
	offset, _ := slotAt(slot, 0)
	return offset == e.offset, err
}

// lostEntry is a hollow record whose values are missing or wrong.
type lostEntry struct {
	file   *file
	offset uint32
	shard  cluster.ShardID
	seq    cluster.Seq
}

func (l *Log) verifyFiles(queue <-chan *file) (lost []lostEntry, err error) {
	var data []byte
	drafts := draftReader{log: l}
	defer func() { err = errors.Join(err, drafts.close()) }()
	for f := range queue {
		data, err = l.load(f, f.used, data)
		if errors.Is(err, errUnreadable) {
			// The checkpoint knows what the file holds, so only the shards that need the block lose anything.
			f.scarred = true
			continue
		}
		if err != nil {
			return nil, err
		}
		valid := 0
		for r := range records(data, f.salt) {
			if valid += r.size(); !r.kind.lacksValues() {
				continue
			}
			switch err := drafts.check(f, r, func() error { return nil }); {
			case err == nil || errors.Is(err, errUnreadable):
			case errors.Is(err, ErrDamaged):
				lost = append(lost, lostEntry{f, r.offset, r.shard, r.Seq})
			default:
				return nil, err
			}
		}
		if valid != int(f.valid) {
			return nil, ErrDamaged
		}
	}
	return lost, nil
}
