package node

import (
	"cmp"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"example.com/catena/internal/admin"
	"example.com/catena/internal/backup/serve"
	"example.com/catena/internal/base/files/diskuse"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/storage/space"
	"example.com/catena/internal/storage/spares"
	"example.com/catena/internal/storage/store/engine"
)

// sizePatience is how long a scrape or a status waits for the folders to be measured.
const sizePatience = 100 * time.Millisecond

// A walk over more than freeFiles is used again, for restForFile each. That is a hundred times what they take to examine.
const (
	freeFiles   = 1000
	restForFile = time.Millisecond
)

// diskUse measures the data folder without waiting for a disk that has stalled.
type diskUse struct {
	walks   singleflight.Group
	last    atomic.Pointer[folderSizes]
	backups serve.Watched
}

// folderSizes counts each file once. So a checkpoint has only the files that the database and the log have let go.
type folderSizes struct {
	databases           map[cluster.ShardID]int64
	scratch             map[engine.Purpose]int64
	shards, log, others int64
	// due is when the next walk may begin.
	due time.Time
}

// measureFolder returns the sizes that the last walk found, if a new one does not end in time.
func (n *node) measureFolder() *folderSizes {
	u := &n.diskUse
	if last := u.last.Load(); last != nil && time.Now().Before(last.due) {
		return last
	}
	walked := u.walks.DoChan("", func() (any, error) {
		u.last.Store(n.walkFolder())
		return nil, nil
	})
	select {
	case <-walked:
	case <-time.After(sizePatience):
	}
	return cmp.Or(u.last.Load(), new(folderSizes))
}

func (n *node) walkFolder() *folderSizes {
	s := &folderSizes{databases: map[cluster.ShardID]int64{}, scratch: map[engine.Purpose]int64{}}
	counter, parts := diskuse.Counter{}, engine.ListParts(n.folder.ShardsDir())
	for _, part := range parts {
		bytes := counter.Allocated(part.Dir)
		if s.shards += bytes; part.Purpose == "" {
			s.databases[part.Shard] += bytes
		} else {
			s.scratch[part.Purpose] += bytes
		}
	}
	s.log = counter.Allocated(n.folder.LogDir())
	// Spare files and the backing count as free space.
	counter.Allocated(filepath.Join(n.Dir, space.BackingFolder))
	counter.Allocated(filepath.Join(n.Dir, spares.Folder))
	s.others = counter.Allocated(n.Dir)
	s.due = time.Now().Add(time.Duration(len(counter)-freeFiles) * restForFile)
	return s
}

// holdings says what takes the space on the node's disk, the largest first.
func (n *node) holdings() []admin.Holding {
	sizes, m := n.measureFolder(), n.newestMap()
	if m == nil {
		return nil
	}
	var inChains, outside int64
	var left, standIns []cluster.ShardID
	for _, c := range m.Shards {
		switch i, bytes := c.Index(n.self), sizes.databases[c.Shard]; {
		case i >= 0 && c.Members[i].Role == cluster.StandIn:
			inChains, standIns = inChains+bytes, append(standIns, c.Shard)
		case i >= 0:
			inChains += bytes
		case bytes > 0:
			outside, left = outside+bytes, append(left, c.Shard)
		}
	}
	log := admin.Holding{Bytes: sizes.log, Holder: "the log"}
	if len(standIns) > 0 {
		log.Holder, log.Passing = fmt.Sprintf("the log, which keeps all writes of the shards that it stands in for (%s)", admin.Some(standIns)), true
	}
	d := n.space.Disk()
	all := []admin.Holding{
		{Bytes: inChains, Holder: "the databases of its chains"},
		{Bytes: outside, Passing: true, Holder: fmt.Sprintf("the copies of shards whose chains it has left (%s), "+
			"until those are whole and a member has said so or, under an alarm, until `catena discard`", admin.Some(left))},
		log,
		{Bytes: sizes.others, Holder: "its reserve, and other files in its folder"},
		{Bytes: d.Size - d.Free - sizes.shards - sizes.log - sizes.others, Holder: "files outside its folder"},
	}
	for _, purpose := range slices.Sorted(maps.Keys(sizes.scratch)) {
		all = append(all, admin.Holding{Bytes: sizes.scratch[purpose], Passing: true, Holder: n.holderOf(purpose)})
	}
	slices.SortStableFunc(all, func(a, b admin.Holding) int { return cmp.Compare(b.Bytes, a.Bytes) })
	return slices.DeleteFunc(all, func(h admin.Holding) bool { return h.Bytes <= 0 })
}

func (n *node) holderOf(purpose engine.Purpose) string {
	switch purpose {
	case engine.ForBackup:
		return "old files that a backup or an export still needs, for " + cmp.Or(admin.Some(n.diskUse.backups.Hosts()), "a command that has ended")
	case engine.ForChecksum:
		return "old files that a comparison of replicas still needs"
	case engine.ForSending:
		return "old files that a snapshot for another node still needs"
	}
	return "snapshots that it is receiving"
}
