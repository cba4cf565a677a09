package serve

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"example.com/catena/internal/backup/protocol"
	"example.com/catena/internal/base/cpu/cores"
	"example.com/catena/internal/base/files/quota"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/sleep"
	"example.com/catena/internal/storage/store/engine"
)

// maxShardSteps bounds a shard's steps of a restore, a freeze or a thaw. A stalled chain keeps them
// after their commands have given up, so no other shard may depend on their places.
const maxShardSteps = 8

// room bounds what backups, exports and restores hold on a node.
type room struct {
	scans chan struct{}
	// packing bounds the pieces that are being filled. The pace alone would let them take every core at once, and then all upload together.
	packing *semaphore.Weighted

	mu sync.Mutex
	// cuts has the host of the command behind each cut.
	cuts  map[cluster.ShardID][]string
	steps map[cluster.ShardID]chan struct{}
}

func newRoom() *room {
	return &room{
		scans: make(chan struct{}, quota.OpenFiles().Scans()), packing: semaphore.NewWeighted(int64(max(cores.Count()/2, 2))),
		cuts: map[cluster.ShardID][]string{}, steps: map[cluster.ShardID]chan struct{}{},
	}
}

func (r *room) stepPlaces(shard cluster.ShardID) chan struct{} {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.steps[shard] == nil {
		r.steps[shard] = make(chan struct{}, maxShardSteps)
	}
	return r.steps[shard]
}

// beginStep waits for a place, and returns false if ctx ends first.
func (r *room) beginStep(ctx context.Context, shard cluster.ShardID) bool {
	select {
	case r.stepPlaces(shard) <- struct{}{}:
		return true
	case <-ctx.Done():
		return false
	}
}

func (r *room) endStep(shard cluster.ShardID) { <-r.stepPlaces(shard) }

func (r *room) beginCut(shard cluster.ShardID, host string) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.cuts[shard]) == engine.MaxCuts {
		return fmt.Errorf("%d backups or exports of this shard are under way, which is the limit", engine.MaxCuts)
	}
	r.cuts[shard] = append(r.cuts[shard], host)
	return nil
}

func (r *room) endCut(shard cluster.ShardID, host string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	i := slices.Index(r.cuts[shard], host)
	r.cuts[shard] = slices.Delete(r.cuts[shard], i, i+1)
}

func (r *room) hosts() []string {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.Concat(slices.Collect(maps.Values(r.cuts))...)
}

// beginScan waits for a slot, for as long as the command is there.
func (r *room) beginScan(st *protocol.Conn) error { return whileWaiting(st, r.awaitScan) }

func (r *room) awaitScan(ctx context.Context) error {
	select {
	case r.scans <- struct{}{}:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// whileWaiting tells the command now and then that wait has not returned. It ends wait if the command has gone.
func whileWaiting(s *protocol.Conn, wait func(context.Context) error) error {
	ctx, cancel := context.WithCancelCause(context.Background())
	var notices sync.WaitGroup
	defer notices.Wait()
	defer cancel(nil)
	notices.Go(func() {
		for sleep.For(ctx, protocol.WaitNotice) {
			if err := sendPatiently(s, protocol.KindWait, nil); err != nil {
				cancel(err)
			}
		}
	})
	return wait(ctx)
}

func sendPatiently(s *protocol.Conn, k protocol.Kind, body []byte) error {
	return errors.Join(s.SetWriteDeadline(time.Now().Add(protocol.UnreadTimeout)), s.Send(k, body))
}

func (r *room) endScan() { <-r.scans }
