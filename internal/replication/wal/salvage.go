package wal

import "errors"

// salvage rebuilds a damaged log from every valid record in every file, and
// relies on no table. It returns the state, and whether anything could not be read.
// found is in order of number, with each spill after the segment it came from.
//
// A position names one entry for good, so an intact entry is never wrong. But
// the History that dropped it, or that covered it, may be lost. So a shard
// keeps the entries that are on its newest intact History.
func (l *Log) salvage(found []*file) (_ *checkpoint, unread bool, err error) {
	state, values := emptyState(), l.newSecuredValues()
	defer func() { err = errors.Join(err, values.close()) }()
	var data []byte
	for _, f := range found {
		f := &file{fileID: f.fileID, size: f.size, unsized: f.unsized}
		data, err = l.load(f, f.size, data)
		if f.scarred = errors.Is(err, errUnreadable); err != nil && !f.scarred {
			return nil, false, err
		}
		unread = unread || f.scarred
		for r := range records(data, f.salt) {
			f.used, f.valid = r.end(), f.valid+uint32(r.size())
			if err := values.secure(f, r); errors.Is(err, ErrDamaged) {
				unread = unread || errors.Is(err, errUnreadable)
				continue
			} else if err != nil {
				return nil, false, err
			}
			if r.kind == kindCheckpoint {
				err = state.narrow(r.Payload)
			} else {
				err = state.replay(f, r)
			}
			if err != nil {
				return nil, false, damage(f, err.Error())
			}
		}
		if f.used == 0 {
			continue
		}
		if err := l.syncFile(f); err != nil {
			return nil, false, err
		}
		state.files = append(state.files, f)
	}
	for _, h := range state.shards {
		h.index = h.index.onTable(h.history.Table)
		// The record that took this back may be lost, and the database be a new one.
		h.disowned = false
	}
	return state, unread, nil
}

// narrow takes the histories of a checkpoint, and drops the entries that it does not list.
func (c *checkpoint) narrow(payload []byte) error {
	next, err := decodeCheckpoint(payload)
	if err != nil {
		return err
	}
	for id, h := range next.shards {
		var intact index
		if old := c.shards[id]; old != nil {
			intact = old.index
		}
		h.index = intact.common(h.index)
	}
	c.shards = next.shards
	return nil
}
