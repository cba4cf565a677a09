package restore

import (
	"io"
	"testing"

	"example.com/catena/internal/backup/control"
	"example.com/catena/internal/backup/format"
	"example.com/catena/internal/backup/protocol"
	"example.com/catena/internal/backup/target"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/storage/store/record"
)

func IDOfArchive(t *testing.T, dir string) string {
	a, err := format.OpenArchive(t.Context(), format.Options{Target: target.Folder(dir), Parallel: 2, Progress: io.Discard})
	succeed(t, err)
	return a.ID
}

// InquireAfter looks at a frozen cluster as a promotion does, and returns the step that has it cede.
func InquireAfter(t *testing.T, c *control.Cluster) (cede func() error) {
	old := rival{c, map[cluster.ShardID]protocol.RestoreAnswer{}}
	succeed(t, old.checkFrozen(t.Context()))
	return func() error { return old.cede(t.Context(), cluster.NewPromotion("heir"), io.Discard) }
}

// CloseOnly is a promotion with proof that stops once it has closed the old cluster and the archive.
func CloseOnly(t *testing.T, c *control.Cluster, dir string) { closeOnly(t, c, dir) }

func closeOnly(t *testing.T, c *control.Cluster, dir string) *replay {
	ctx := t.Context()
	a, err := format.OpenArchive(ctx, format.Options{Target: target.Folder(dir), Parallel: 2, Progress: io.Discard})
	succeed(t, err)
	r, to, err := beginReplay(ctx, c, a.Options, a)
	succeed(t, err)
	succeed(t, r.takeUp(ctx, to))
	_, err = r.closeArchive(ctx, to)
	succeed(t, err)
	return r
}

// PromoteOneShard is a promotion with proof that stops once its first shard is open.
func PromoteOneShard(t *testing.T, c *control.Cluster, dir string) {
	ctx, r := t.Context(), closeOnly(t, c, dir)
	succeed(t, r.enter(ctx, record.Ending))
	succeed(t, r.settle(ctx))
	_, err := r.take(ctx, 0, &record.FinishReplay{Backup: r.name, At: r.origins[0].Replayed.ReplayPoint})
	succeed(t, err)
}
