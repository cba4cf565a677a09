package wal

import (
	"errors"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"example.com/catena/internal/storage/diskmeter"
	"example.com/catena/internal/storage/store/disk/blocks"
)

// mostExtensions bounds the drafts in one round. Each takes a thread and a buffer.
const mostExtensions = 16

// extension is what one round adds to a draft. It begins a new block of the disk, so it changes no synced one.
type extension struct {
	id     draftID
	offset uint32
	frames []blocks.Frame
}

func (r *round) findExtension(id draftID) int {
	return slices.IndexFunc(r.extensions, func(e extension) bool { return e.id == id })
}

// takes reports whether the round can add to that draft.
func (r *round) takes(id draftID) bool {
	return len(r.extensions) < mostExtensions || r.findExtension(id) >= 0
}

// addBlocks puts an entry's values at d.used, which it may first raise.
func (r *round) addBlocks(d *draft, h *hollowed) {
	i := r.findExtension(d.id)
	if i < 0 {
		d.used = uint32(roundUp(int(d.used), r.file.block))
		i, r.extensions = len(r.extensions), append(r.extensions, extension{id: d.id, offset: d.used})
	}
	r.extensions[i].frames, r.drafted = append(r.extensions[i].frames, h.frames...), r.drafted+int(h.size)
}

// extendDrafts starts to make a round's values durable. wait returns once they are.
// The drafts are synced side by side, and beside the segment, so that the disk can serve all with one flush.
func (l *Log) extendDrafts(r *round) (wait func() error) {
	var all errgroup.Group
	for i := range r.extensions {
		all.Go(func() error { return l.extend(&r.extensions[i]) })
	}
	return all.Wait
}

var draftBuffers = sync.Pool{New: func() any { return (*[chunkSize]byte)(alignedBuffer(chunkSize)[:chunkSize]) }}

// extend opens the draft anew, so that the log keeps no file open for each shard.
func (l *Log) extend(e *extension) (err error) {
	f, err := l.fs.OpenReadWrite(l.draftPath(e.id), diskmeter.Packs)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, f.Close()) }()
	buffer := draftBuffers.Get().(*[chunkSize]byte)
	defer draftBuffers.Put(buffer)
	block, offset, filled := bypassCache(f), e.offset, 0
	for _, frame := range e.frames {
		for _, part := range [...][]byte{frame.Before, frame.Value, frame.After} {
			for len(part) > 0 {
				if filled == chunkSize {
					if err := writeBlocks(f, block, buffer[:], offset); err != nil {
						return err
					}
					offset, filled = offset+chunkSize, 0
				}
				n := copy(buffer[filled:], part)
				filled, part = filled+n, part[n:]
			}
		}
	}
	if err := writeBlocks(f, block, buffer[:filled], offset); err != nil {
		return err
	}
	return f.SyncData()
}
