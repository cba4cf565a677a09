package restore

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"testing"
	"time"

	"example.com/catena/internal/backup/control"
	"example.com/catena/internal/backup/format"
	"example.com/catena/internal/backup/target"
	"example.com/catena/internal/base/protocol/changes"
	"example.com/catena/internal/base/protocol/cluster"
)

// rereads is a target that calls a function before it reads a section again, as a round does after its staging.
type rereads struct {
	target.Target
	read  sync.Map
	again func(ctx context.Context, section string) error
}

func (r *rereads) OpenPart(ctx context.Context, name string, offset, size int64) (io.ReadCloser, error) {
	if _, again := r.read.LoadOrStore(fmt.Sprint(name, offset), true); again {
		if err := r.again(ctx, fmt.Sprint(name, offset)); err != nil {
			return nil, err
		}
	}
	return r.Target.OpenPart(ctx, name, offset, size)
}

// RaceRounds has two commands stage a round in a standby of two shards, one past a time and one to the archive's end. Each then reaches only one shard.
func RaceRounds(t *testing.T, standby *control.Cluster, dir string, past time.Time) {
	ctx, cancel := context.WithCancel(t.Context())
	var commands sync.WaitGroup
	defer commands.Wait()
	defer cancel()
	var (
		r       *replay
		ended   [2]chan error
		proceed = make(chan struct{})
	)
	for own, before := range []int64{format.BoundAt(past), changes.Now} {
		staged, shardOf := make(chan struct{}), map[string]int{}
		noteStaged := sync.OnceFunc(func() { close(staged) })
		a, err := format.OpenArchive(ctx, format.Options{Parallel: 2, Progress: io.Discard, Target: &rereads{Target: target.Folder(dir), again: func(ctx context.Context, section string) error {
			if noteStaged(); shardOf[section] != own {
				<-ctx.Done()
			}
			select {
			case <-proceed:
			case <-ctx.Done():
			}
			return ctx.Err()
		}}})
		succeed(t, err)
		command, to, err := beginReplay(ctx, standby, a.Options, a)
		succeed(t, errors.Join(err, command.takeUp(ctx, to)))
		end, _, err := a.Reach(ctx, to.base, to.base+1, before)
		succeed(t, err)
		succeed(t, a.EachEntry(ctx, to.base, end.Number, func(e *format.Entry) error {
			for _, s := range e.Sections {
				shardOf[fmt.Sprint(s.File, s.Offset)] = int(cluster.Owners{Founders: 2}.Locate(s.First))
			}
			return nil
		}))
		r, _, err = beginReplay(ctx, standby, a.Options, a)
		succeed(t, errors.Join(err, r.takeUp(ctx, to)))
		ended[own] = make(chan error, 1)
		commands.Go(func() {
			_, err := command.round(ctx, end.Through, end.Number)
			ended[own] <- err
			noteStaged()
		})
		<-staged
	}
	close(proceed)
	for shard := range ended {
		for len(ended[shard]) == 0 && r.origins[shard].Replayed.From < format.BoundAt(past) {
			succeed(t, r.everywhere(ctx, nil))
		}
	}
}
