package backup

import (
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"example.com/catena/internal/base/cluster"
	"example.com/catena/internal/base/quota"
)

const (
	// maxShardCuts bounds a shard's checkpoints, each of which keeps old files on the disk.
	maxShardCuts = 8
	// waitNotice is how often a command hears that its scan still waits for a slot.
	waitNotice = time.Second
	// unreadTimeout ends a scan whose command has stopped reading, since others may wait for its slot.
	unreadTimeout = 10 * time.Minute
)

// room bounds what backups and exports hold on a node.
type room struct {
	scans chan struct{}

	mu sync.Mutex
	// cuts has the host of the command behind each cut.
	cuts map[cluster.ShardID][]string
}

func newRoom() *room {
	return &room{scans: make(chan struct{}, quota.OpenFiles().Scans()), cuts: map[cluster.ShardID][]string{}}
}

func (r *room) beginCut(shard cluster.ShardID, host string) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.cuts[shard]) == maxShardCuts {
		return fmt.Errorf("%d backups or exports of this shard are under way, which is the limit", maxShardCuts)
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
	hosts := slices.Concat(slices.Collect(maps.Values(r.cuts))...)
	slices.Sort(hosts)
	return slices.Compact(hosts)
}

// beginScan waits for a slot, for as long as the command is there.
func (r *room) beginScan(st *stream) error {
	for {
		select {
		case r.scans <- struct{}{}:
			return nil
		case <-time.After(waitNotice):
		}
		if err := st.send(kindWait, nil); err != nil {
			return err
		}
	}
}

func (r *room) endScan() { <-r.scans }
