package backup

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sync/atomic"

	"github.com/dustin/go-humanize"
	"golang.org/x/time/rate"

	"example.com/catena/internal/backup/target"
	"example.com/catena/internal/base/cluster"
	"example.com/catena/internal/base/parallel"
	"example.com/catena/internal/base/progress"
	"example.com/catena/internal/base/release"
	"example.com/catena/internal/storage/store"
)

// At level 0 only the heads keep a cut, for as long as their connections last, and each shard makes one file.

func (c *Cluster) backUpLevel0(ctx context.Context, o Options) (_ *Manifest, err error) {
	dir, isFolder := o.Target.(target.Folder)
	if !isFolder {
		return nil, release.Level0.Allows("a backup to a store", release.Level1)
	}
	folder, err := claimFolder(string(dir))
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, folder.release()) }()
	limiter := newLimiter(o.Rate)
	for cuts := 1; ; cuts++ {
		m, err := c.copyCut(ctx, folder.dir, o, limiter)
		if err == nil {
			return m, folder.complete(m)
		}
		if err := folder.clear(c.AllShards()); err != nil {
			return nil, err
		}
		if _, lost := errors.AsType[lostError](err); !lost || cuts == maxCuts {
			return nil, err
		}
		fmt.Fprintf(o.Progress, "starting again from a new cut, because %v\n", err)
	}
}

func (c *Cluster) copyCut(ctx context.Context, dir string, o Options, limiter *rate.Limiter) (*Manifest, error) {
	cut, err := c.CutAll(ctx)
	if err != nil {
		return nil, err
	}
	defer cut.Close()
	if err := cut.CheckWhole(); err != nil {
		return nil, err
	}
	m := cut.announce(c.ID, o.Progress)

	var finished, read, written atomic.Int64
	defer progress.Show(o.Progress, func() string {
		return fmt.Sprintf("copied %d of %d shards, %s read, %s written", finished.Load(), len(cut.Parts),
			humanize.IBytes(uint64(read.Load())), humanize.IBytes(uint64(written.Load())))
	})()
	return m, parallel.Do(ctx, len(cut.Parts), o.Parallel, func(ctx context.Context, i int) (err error) {
		part := cut.Parts[i]
		m.Shards[i], err = writeFile(filepath.Join(dir, shardFile(part.Shard)), &written, func(take func([]byte) error) error {
			return part.Scan(ctx, store.Selection{}, func(block []byte) error {
				read.Add(int64(len(block)))
				if err := pay(ctx, limiter, int64(len(block))); err != nil {
					return err
				}
				return take(block)
			})
		})
		m.Shards[i].Summary = part.Summary
		finished.Add(1)
		return err
	})
}

// writeFile stores the blocks that fill hands over, and adds the bytes that it writes to total.
func writeFile(path string, total *atomic.Int64, fill func(take func(block []byte) error) error) (f ShardFile, err error) {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return f, err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	sum := &digest{hash: sha256.New(), total: total}
	out, err := newCompressor(io.MultiWriter(file, sum))
	if err != nil {
		return f, err
	}
	err = fill(func(block []byte) error {
		if err := checkBlockSize(len(block)); err != nil {
			return err
		}
		if err := Records(block, f.add); err != nil {
			return err
		}
		if _, err := out.Write(appendBlockHeader(nil, block)); err != nil {
			return err
		}
		_, err := out.Write(block)
		return err
	})
	if err != nil {
		return f, err
	}
	if err := out.Close(); err != nil {
		return f, err
	}
	f.Size, f.SHA256 = sum.size, sum.String()
	return f, file.Sync()
}

// checkLevel returns an error unless a cluster of this level can hold the backup.
func (r *reading) checkLevel(ctx context.Context, level release.Level) error {
	const what = "what this backup holds"
	if err := level.Allows(what, r.manifest.Level); err != nil || level > release.Level0 || r.manifest.Format < piecedFormat {
		return err
	}
	// A manifest of release 0.6.0 does not count the IDs of commits over several partitions.
	return r.eachSource(ctx, "searched", func(ctx context.Context, source cluster.ShardID, read *atomic.Int64) error {
		for _, piece := range r.manifest.PiecesOf(source) {
			if err := r.eachRow(ctx, piece, read, func(row *store.Row, _ []byte) error { return level.Allows(what, row.Needs()) }); err != nil {
				return err
			}
		}
		return nil
	})
}
