package wal

import (
	"bufio"
	"errors"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"example.com/catena/internal/storage/diskmeter"
	"example.com/catena/internal/storage/store/disk/blocks"
)

// mostExtensions bounds the drafts in one round. Each takes a sync, for which every shard waits.
const mostExtensions = 16

// extension is what one round adds to a draft.
type extension struct {
	id     draftID
	place  blocks.Place
	frames []blocks.Frame
}

func (r *round) findExtension(id draftID) int {
	return slices.IndexFunc(r.extensions, func(e extension) bool { return e.id == id })
}

// takes reports whether the round can add to that draft.
func (r *round) takes(id draftID) bool {
	return len(r.extensions) < mostExtensions || r.findExtension(id) >= 0
}

// addBlocks puts an entry's values at the end of d.
func (r *round) addBlocks(d *draft, h *hollowed) {
	i := r.findExtension(d.id)
	if i < 0 {
		i, r.extensions = len(r.extensions), append(r.extensions, extension{id: d.id, place: blocks.Place{Offset: d.used}})
	}
	e := &r.extensions[i]
	e.frames, e.place.Size, r.drafted = append(e.frames, h.frames...), e.place.Size+h.size, r.drafted+int(h.size)
}

// extendDrafts writes a round's values, and starts their syncs. wait returns once all have ended.
// They run side by side, and beside the segment's, so that the disk can serve them with one flush.
//
// Drafts go through the page cache, since the database will read them.
func (l *Log) extendDrafts(r *round) (wait func() error) {
	var syncs errgroup.Group
	for i := range r.extensions {
		f, err := l.fs.OpenReadWrite(l.draftPath(r.extensions[i].id), diskmeter.Packs)
		if err != nil {
			return func() error { return errors.Join(err, syncs.Wait()) }
		}
		err = r.extensions[i].write(f, l.draftBuffer)
		syncs.Go(func() error { return errors.Join(err, f.SyncData(), f.Close()) })
	}
	return syncs.Wait
}

var zeroBlock [blockSize]byte

// write fills the last block with zeros. Otherwise the kernel might read it first.
func (e *extension) write(f vfs.File, w *bufio.Writer) error {
	w.Reset(io.NewOffsetWriter(f, int64(e.place.Offset)))
	// Flush reports any failure.
	for _, frame := range e.frames {
		_, _ = w.Write(frame.Before)
		_, _ = w.Write(frame.Value)
		_, _ = w.Write(frame.After)
	}
	end := int(e.place.End())
	_, _ = w.Write(zeroBlock[:roundUp(end, blockSize)-end])
	return w.Flush()
}
