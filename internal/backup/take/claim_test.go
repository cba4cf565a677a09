package take

import (
	"context"
	"io"
	"testing"

	"example.com/catena/internal/backup/format"
	"example.com/catena/internal/backup/protocol"
	"example.com/catena/internal/backup/target"
)

// stalled runs a function before its next Put takes effect.
type stalled struct {
	target.Target
	meanwhile func()
}

func (s *stalled) Put(ctx context.Context, name string, content []byte) error {
	if meanwhile := s.meanwhile; meanwhile != nil {
		s.meanwhile = nil
		meanwhile()
	}
	return s.Target.Put(ctx, name, content)
}

func TestABackupThatWasTakenOverDeletesNothingOfItsSuccessors(t *testing.T) {
	ctx, folder := t.Context(), &stalled{Target: target.Folder(t.TempDir())}
	o := format.Options{Target: folder, Progress: io.Discard}
	first, err := claimTarget(ctx, o, "cluster")
	succeed(t, err)
	piece := format.NewPieceName(0, 0)
	first.progress.Cut, first.progress.Shards, first.progress.Manifest = "CUT", make([]shardProgress, 1), &format.Manifest{Format: format.PiecedFormat, Shards: make([]format.ShardFile, 1)}
	first.progress.add(0, "", 0, piece, protocol.Written{Content: format.Content{Size: 1}, Last: true})
	succeed(t, folder.Put(ctx, piece, []byte{0}))

	// The first command's save arrives after the second has finished, and so it seems to own the target again.
	folder.meanwhile = func() {
		second := &claim{Options: o, owner: "second"}
		second.progress, _ = decodeProgress(first.progress.encode())
		second.progress.Owner = second.owner
		succeed(t, folder.Put(ctx, claimFile, second.progress.encode()))
		succeed(t, second.complete(ctx))
	}
	succeed(t, first.saveNow(ctx))
	if first.clear(ctx) == nil {
		t.Error("the first command may start again")
	}
	if _, err := o.Fetch(ctx, piece); err != nil {
		t.Errorf("the finished backup has lost its piece: %v", err)
	}
}
