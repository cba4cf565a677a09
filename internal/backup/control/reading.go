package control

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"sync/atomic"

	"github.com/dustin/go-humanize"

	"example.com/catena/internal/backup/format"
	"example.com/catena/internal/backup/load"
	"example.com/catena/internal/backup/protocol"
	"example.com/catena/internal/backup/retry"
	"example.com/catena/internal/backup/target"
	"example.com/catena/internal/base/parallel"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/release"
	"example.com/catena/internal/base/text/progress"
	"example.com/catena/internal/storage/store/record"
)

// Reading is a command's way through a finished backup.
type Reading struct {
	format.Options
	Manifest *format.Manifest
	// nodes read the pieces in the command's place, if it is set.
	nodes *Cluster
}

// Check reads all of a backup, and returns its manifest if nothing is missing or damaged.
func Check(ctx context.Context, o format.Options) (*format.Manifest, error) {
	r, err := BeginReading(ctx, o)
	if err != nil {
		return nil, err
	}
	return r.Manifest, r.Check(ctx, func(cluster.ShardID) bool { return false })
}

// BeginReading fetches the backup's manifest.
func BeginReading(ctx context.Context, o format.Options) (*Reading, error) {
	m, err := o.FetchManifest(ctx)
	return &Reading{Options: o, Manifest: m}, err
}

// Delegate needs a target that is shared.
func (r *Reading) Delegate(to *Cluster) {
	r.nodes, r.Parallel = to, r.Parallel*len(to.Newest().Nodes)
}

// Check reads the pieces of all shards that it is not told to skip, and fails if one is missing or damaged.
func (r *Reading) Check(ctx context.Context, skip func(source cluster.ShardID) bool) error {
	return r.EachSource(ctx, "checked", func(ctx context.Context, source cluster.ShardID, read *atomic.Int64) error {
		if skip(source) {
			read.Add(r.Manifest.Shards[source].Size)
			return nil
		}
		for _, piece := range r.Manifest.PiecesOf(source) {
			if _, err := r.ReadPiece(ctx, source, piece, read, nil, nil); err != nil {
				return err
			}
		}
		return nil
	})
}

// EachSource lets use work on each of the backup's shards, and count the bytes that it has read.
func (r *Reading) EachSource(ctx context.Context, verb string, use func(context.Context, cluster.ShardID, *atomic.Int64) error) error {
	var read atomic.Int64
	_, size := r.Manifest.Total()
	defer progress.Show(r.Progress, func() string {
		return fmt.Sprintf("%s %d%% of %s", verb, min(100*read.Load()/max(size, 1), 100), humanize.IBytes(uint64(size)))
	})()
	return parallel.Do(ctx, len(r.Manifest.Shards), r.Parallel, func(ctx context.Context, i int) error {
		return use(ctx, cluster.ShardID(i), &read)
	})
}

// ReadPiece checks a piece, and loads it too if there is a plan. take is for the command's own use.
func (r *Reading) ReadPiece(ctx context.Context, source cluster.ShardID, piece format.Piece, read *atomic.Int64, plan *load.Plan, take load.Stepper) (seen load.RowCounts, _ error) {
	j := &load.ReadJob{Link: target.Link{Name: target.Path(r.Target, piece.Name)}, Piece: piece, Load: plan}
	if r.nodes == nil {
		err := retry.Do(ctx, r.Patience, func() (err error) {
			seen, err = j.Run(ctx, r.opener(piece), read, take)
			return err
		})
		return seen, err
	}
	// The head of the shard in the middle of the source's range takes the most rows. Any other can do the job.
	shards := r.nodes.Settings.Shards
	near := (2*int(source) + 1) * shards / (2 * len(r.Manifest.Shards))
	err := r.nodes.Persist(ctx, func() error {
		address, err := r.nodes.Head(cluster.ShardID(near % shards))
		if near++; err != nil {
			return err
		}
		if j.Link, err = r.Link(ctx, http.MethodGet, piece.Name); err != nil {
			return err
		}
		result, err := r.nodes.RunJob(ctx, address, &protocol.Job{Read: j}, nil)
		seen = result.Seen
		return err
	})
	read.Add(piece.Size)
	return seen, err
}

// EachRow may visit the first rows again, after a failure.
func (r *Reading) EachRow(ctx context.Context, piece format.Piece, read *atomic.Int64, visit func(*record.Row, []byte) error) error {
	path := target.Path(r.Target, piece.Name)
	return retry.Do(ctx, r.Patience, func() error {
		return piece.Read(ctx, path, r.opener(piece), read, func(file io.Reader) error {
			if err := format.ReadBlocks(file, func(block []byte) error { return format.Records(block, visit) }); err != nil {
				return retry.Final(fmt.Errorf("%s: %w", path, err))
			}
			return nil
		})
	})
}

func (r *Reading) opener(piece format.Piece) format.Opener {
	return func(ctx context.Context) (io.ReadCloser, error) { return r.Target.Open(ctx, piece.Name) }
}

// CheckLevel returns an error unless a cluster of this level can hold the backup.
func (r *Reading) CheckLevel(level release.Level) error {
	return level.Allows("what this backup holds", r.Manifest.Level)
}
