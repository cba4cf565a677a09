package backup

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"sync/atomic"

	"github.com/dustin/go-humanize"

	"example.com/catena/internal/backup/target"
	"example.com/catena/internal/base/cluster"
	"example.com/catena/internal/base/parallel"
	"example.com/catena/internal/base/progress"
	"example.com/catena/internal/base/release"
	"example.com/catena/internal/storage/store"
)

// reading is a command's way through a finished backup.
type reading struct {
	Options
	manifest *Manifest
	// nodes read the pieces in the command's place, if it is set.
	nodes *Cluster
}

// Check reads all of a backup, and returns its manifest if nothing is missing or damaged.
func Check(ctx context.Context, o Options) (*Manifest, error) {
	r, err := beginReading(ctx, o)
	if err != nil {
		return nil, err
	}
	return r.manifest, r.check(ctx, func(cluster.ShardID) bool { return false })
}

func beginReading(ctx context.Context, o Options) (*reading, error) {
	m, err := o.fetchManifest(ctx)
	return &reading{Options: o, manifest: m}, err
}

// delegate needs a target that is shared.
func (r *reading) delegate(to *Cluster) {
	r.nodes, r.Parallel = to, r.Parallel*len(to.newest().Nodes)
}

func (r *reading) check(ctx context.Context, skip func(source cluster.ShardID) bool) error {
	return r.eachSource(ctx, "checked", func(ctx context.Context, source cluster.ShardID, read *atomic.Int64) error {
		if skip(source) {
			read.Add(r.manifest.Shards[source].Size)
			return nil
		}
		for _, piece := range r.manifest.PiecesOf(source) {
			if _, err := r.readPiece(ctx, source, piece, read, nil, nil); err != nil {
				return err
			}
		}
		return nil
	})
}

// eachSource lets use work on each of the backup's shards, and count the bytes that it has read.
func (r *reading) eachSource(ctx context.Context, verb string, use func(context.Context, cluster.ShardID, *atomic.Int64) error) error {
	var read atomic.Int64
	_, size := r.manifest.Total()
	defer progress.Show(r.Progress, func() string {
		return fmt.Sprintf("%s %d%% of %s", verb, min(100*read.Load()/max(size, 1), 100), humanize.IBytes(uint64(size)))
	})()
	return parallel.Do(ctx, len(r.manifest.Shards), r.Parallel, func(ctx context.Context, i int) error {
		return use(ctx, cluster.ShardID(i), &read)
	})
}

// readPiece checks a piece, and loads it too if there is a plan. take is for the command's own use.
func (r *reading) readPiece(ctx context.Context, source cluster.ShardID, piece Piece, read *atomic.Int64, plan *loadPlan, take stepper) (seen rowCounts, _ error) {
	j := &readJob{Link: target.Link{Name: target.Path(r.Target, piece.Name)}, Piece: piece, Load: plan}
	if r.nodes == nil {
		err := retry(ctx, r.Patience, func() (err error) {
			seen, err = j.run(ctx, r.opener(piece), read, take)
			return err
		})
		return seen, err
	}
	// The head of the shard in the middle of the source's range takes the most rows. Any other can do the job.
	shards := r.nodes.Settings.Shards
	near := (2*int(source) + 1) * shards / (2 * len(r.manifest.Shards))
	err := r.nodes.persist(ctx, func() error {
		address, err := r.nodes.head(cluster.ShardID(near % shards))
		if near++; err != nil {
			return err
		}
		if j.Link, err = r.link(ctx, http.MethodGet, piece.Name); err != nil {
			return err
		}
		result, err := r.nodes.runJob(ctx, address, &job{Read: j}, nil)
		seen = result.Seen
		return err
	})
	read.Add(piece.Size)
	return seen, err
}

// readJob is the reading of one piece, by a node or by the command.
type readJob struct {
	Link  target.Link
	Piece Piece
	// Load is nil if the piece is only checked.
	Load *loadPlan
}

func (j *readJob) run(ctx context.Context, open opener, read *atomic.Int64, take stepper) (seen rowCounts, _ error) {
	err := j.Piece.read(ctx, j.Link.Name, open, read, func(file io.Reader) (err error) {
		if j.Load != nil {
			seen, err = j.Load.load(ctx, j.Link.Name, file, j.Piece.Counts, take)
		}
		return err
	})
	return seen, err
}

// eachRow may visit the first rows again, after a failure.
func (r *reading) eachRow(ctx context.Context, piece Piece, read *atomic.Int64, visit func(*store.Row, []byte) error) error {
	path := target.Path(r.Target, piece.Name)
	return retry(ctx, r.Patience, func() error {
		return piece.read(ctx, path, r.opener(piece), read, func(file io.Reader) error {
			if err := readBlocks(file, func(block []byte) error { return Records(block, visit) }); err != nil {
				return finalErr(fmt.Errorf("%s: %w", path, err))
			}
			return nil
		})
	})
}

func (r *reading) opener(piece Piece) opener {
	return func(ctx context.Context) (io.ReadCloser, error) { return r.Target.Open(ctx, piece.Name) }
}

// checkLevel returns an error unless a cluster of this level can hold the backup.
func (r *reading) checkLevel(level release.Level) error {
	return level.Allows("what this backup holds", r.manifest.Level)
}
