package take

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/dustin/go-humanize"
	"golang.org/x/time/rate"

	"example.com/catena/internal/backup/control"
	"example.com/catena/internal/backup/format"
	"example.com/catena/internal/backup/protocol"
	"example.com/catena/internal/backup/retry"
	"example.com/catena/internal/backup/target"
	"example.com/catena/internal/base/parallel"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/text/progress"
)

// maxCuts is how often a backup starts before it gives up on nodes that lose their cuts.
const maxCuts = 3

// backup is one run of a backup.
type backup struct {
	*control.Cluster
	*claim
	limiter *rate.Limiter

	finished, read, stored atomic.Int64
}

// Backup copies the cluster into a target that is new or empty, or carries on with an unfinished backup there.
func Backup(ctx context.Context, c *control.Cluster, o format.Options) (*format.Manifest, error) {
	o.Patience = c.Patience
	claim, err := claimTarget(ctx, o, c.ID)
	if err != nil {
		return nil, err
	}
	b := &backup{Cluster: c, claim: claim, limiter: newLimiter(o.Rate)}
	if err = b.whileSaving(ctx, b.run); err == nil {
		err = b.complete(ctx)
	}
	cut, m := b.progress.Cut, b.progress.Manifest
	if err != nil && b.leave(ctx) {
		return nil, fmt.Errorf("%w\nThe backup is not finished. Run the same command within an hour, and it carries on from here", err)
	}
	if err == nil {
		c.ReleaseCut(ctx, protocol.Reminder{Name: cut, Finished: m.Taken.UnixMilli()})
	} else if cut != "" && !b.hasSuccessor(ctx) {
		c.ReleaseCut(ctx, protocol.Reminder{Name: cut})
	}
	return m, err
}

func (b *backup) run(ctx context.Context) error {
	if b.progress.Cut != "" {
		if because, err := b.outdated(ctx); err != nil {
			return err
		} else if because == "" {
			fmt.Fprintf(b.Progress, "carrying on with the backup as of %s\n", b.progress.Manifest.Taken.Format(time.RFC3339))
		} else if err := b.startOver(ctx, because); err != nil {
			return err
		}
	}
	for cuts := 1; ; cuts++ {
		if b.progress.Cut == "" {
			if err := b.takeCut(ctx); err != nil {
				return err
			}
		}
		err := b.copyAll(ctx)
		if _, lost := errors.AsType[control.LostError](err); !lost || cuts == maxCuts {
			return err
		}
		if err := b.startOver(ctx, err.Error()); err != nil {
			return err
		}
	}
}

// outdated says why the progress of an earlier command is of no use, if that is so.
func (b *backup) outdated(ctx context.Context) (because string, _ error) {
	if time.Since(b.left) > protocol.CutLife {
		return "the unfinished backup was left over an hour ago", nil
	}
	names, err := b.List(ctx)
	if name := b.missing(names); err != nil {
		return "", err
	} else if name != "" {
		return target.Path(b.Target, name) + " was removed or changed", nil
	}
	// Whoever backs up a frozen cluster counts on having all its writes.
	var frozen atomic.Bool
	err = b.EachShard(ctx, func(ctx context.Context, client *http.Client, shard cluster.ShardID) error {
		var now protocol.RestoreAnswer
		err := b.Post(ctx, client, shard, nil, &now)
		if now.Frozen && (int(shard) >= len(b.progress.Shards) || b.progress.Shards[shard].FrozenBy != now.Switches) {
			frozen.Store(true)
		}
		return err
	})
	if frozen.Load() {
		because = "the cluster has been frozen since the last one"
	}
	return because, err
}

func (b *backup) startOver(ctx context.Context, because string) error {
	fmt.Fprintf(b.Progress, "starting again from a new cut, because %s\n", because)
	cut := b.progress.Cut
	err := b.clear(ctx)
	if err == nil {
		b.ReleaseCut(ctx, protocol.Reminder{Name: cut})
	}
	return err
}

func (b *backup) takeCut(ctx context.Context) error {
	name := rand.Text()
	var m *format.Manifest
	cut, err := b.CutAndKeep(ctx, name)
	if err == nil {
		cut.Close()
		err = cut.CheckWhole()
	}
	if err == nil {
		m = cut.Announce(b.ID, b.Progress)
		m.Format = format.PiecedFormat
		for i, part := range cut.Parts {
			m.Shards[i].Ranges = b.OwnersIn(part).RangesOf(part.Shard, cluster.AllHashes)
		}
		if b.Vet != nil {
			err = b.Vet(ctx, m)
		}
	}
	if err != nil {
		b.ReleaseCut(ctx, protocol.Reminder{Name: name})
		return err
	}
	b.with(func(d *savedProgress) {
		d.Cut, d.Manifest = name, m
		for _, part := range cut.Parts {
			if d.Shards = append(d.Shards, shardProgress{}); part.Access.IsFrozen() {
				d.Shards[part.Shard].FrozenBy = part.Switches
			}
		}
	})
	return b.saveNow(ctx)
}

func (b *backup) copyAll(ctx context.Context) error {
	holders := b.WatchHolders(ctx, b.progress.Cut, b.progress.Manifest, b.isSaved)
	defer holders.Close()
	b.finished.Store(0)
	shards, atOnce := len(b.progress.Shards), b.Parallel
	if _, shared := b.Target.(target.Shared); shared {
		atOnce *= len(holders.Nodes)
	}
	defer progress.Show(b.Progress, func() string {
		return fmt.Sprintf("copied %d of %d shards, %s read, %s written", b.finished.Load(), shards,
			humanize.IBytes(uint64(b.read.Load())), humanize.IBytes(uint64(b.stored.Load())))
	})()
	return parallel.Do(ctx, shards, atOnce, func(ctx context.Context, i int) error {
		if err := b.copyShard(ctx, holders, cluster.ShardID(i)); err != nil {
			return fmt.Errorf("shard %d: %w", i, err)
		}
		b.finished.Add(1)
		return nil
	})
}

func (b *backup) copyShard(ctx context.Context, holders *control.Holders, shard cluster.ShardID) error {
	var content []byte
	// Only this goroutine changes the shard's part of the progress.
	for state, failures := &b.progress.Shards[shard], map[*control.Holder]int{}; !state.Done; {
		var w protocol.Written
		err := b.Persist(ctx, func() error {
			from, err := holders.Choose(shard, state.Copy, failures)
			if err != nil {
				return err
			}
			defer holders.Done(from)
			if w, err = b.copyPiece(ctx, shard, from, &content); err != nil {
				failures[from.Node]++
			}
			return err
		})
		if err != nil && ctx.Err() == nil && !retry.IsFinal(err) && !holders.Reachable(shard) && b.Newest().Shards[shard].Available {
			return control.Lost(control.ErrNoHolder)
		} else if err != nil {
			return err
		}
		b.read.Add(w.Read)
		b.stored.Add(w.Size)
		if err := pay(ctx, b.limiter, w.Read); err != nil {
			return err
		}
	}
	return nil
}

// copyPiece uses content as its buffer.
func (b *backup) copyPiece(ctx context.Context, shard cluster.ShardID, from control.Choice, content *[]byte) (w protocol.Written, err error) {
	place, number := b.progress.turnTo(shard, from.Copy)
	name := format.NewPieceName(shard, number)
	j := &protocol.WriteJob{Shard: shard, Copy: from.Copy, From: place, Limit: min(cmp.Or(b.Rate/4, protocol.MaxPieceRows), protocol.MaxPieceRows)}
	if j.Link, err = b.Link(ctx, http.MethodPut, name); err != nil {
		return w, err
	}
	*content = (*content)[:0]
	result, err := b.RunJob(ctx, from.Address, &protocol.Job{Write: j}, content)
	if w = result.Written; err != nil {
		return w, err
	}
	if j.Link.URL == "" && w.Size > 0 {
		if fmt.Sprintf("%x", sha256.Sum256(*content)) != w.SHA256 {
			return w, errors.New("a piece was damaged on the way")
		}
		if err := b.Target.Put(ctx, name, *content); err != nil {
			return w, err
		}
	}
	b.with(func(d *savedProgress) { d.add(shard, from.Copy, number, name, w) })
	return w, nil
}

func newLimiter(bytesPerSecond int64) *rate.Limiter {
	if bytesPerSecond == 0 {
		return rate.NewLimiter(rate.Inf, 0)
	}
	return rate.NewLimiter(rate.Limit(bytesPerSecond), format.BlockSize)
}

func pay(ctx context.Context, limiter *rate.Limiter, bytes int64) error {
	for ; bytes > 0; bytes -= format.BlockSize {
		if err := limiter.WaitN(ctx, int(min(bytes, format.BlockSize))); err != nil {
			return err
		}
	}
	return nil
}
