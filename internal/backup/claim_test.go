package backup

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io"
	"testing"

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
	o := Options{Target: folder, Progress: io.Discard}
	first, err := claimTarget(ctx, o, "cluster")
	succeed(t, err)
	piece := newPieceName(0, 0)
	first.draft.Cut, first.draft.Shards, first.draft.Manifest = "CUT", make([]shardDraft, 1), &Manifest{Format: piecedFormat, Shards: make([]ShardFile, 1)}
	first.draft.add(0, "", 0, piece, written{Content: Content{Size: 1}, Last: true})
	succeed(t, folder.Put(ctx, piece, []byte{0}))

	// The first command's save arrives after the second has finished, and so it seems to own the target again.
	folder.meanwhile = func() {
		second := &claim{Options: o, owner: "second"}
		second.draft, _ = decodeDraft(first.draft.encode())
		second.draft.Owner = second.owner
		succeed(t, folder.Put(ctx, claimFile, second.draft.encode()))
		succeed(t, second.complete(ctx))
	}
	succeed(t, first.saveNow(ctx))
	if first.clear(ctx) == nil {
		t.Error("the first command may start again")
	}
	if _, err := o.fetch(ctx, piece); err != nil {
		t.Errorf("the finished backup has lost its piece: %v", err)
	}
}

// TakeOver leaves the draft as a successor does that is interrupted.
func TakeOver(t *testing.T, dir string) {
	const name = "unfinished"
	file, err := target.Read(t.Context(), target.Folder(dir), name)
	succeed(t, err)
	_, encoded, _ := bytes.Cut(file, []byte("\n"))
	var fields map[string]json.RawMessage
	succeed(t, json.Unmarshal(encoded, &fields))
	delete(fields, "owner")
	encoded, err = json.Marshal(fields)
	succeed(t, err)
	succeed(t, target.Folder(dir).Put(t.Context(), name, fmt.Appendf(nil, "%x\n%s", sha256.Sum256(encoded), encoded)))
}
