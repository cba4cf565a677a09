package agent

import (
	"slices"
	"time"

	"example.com/catena/internal/base/protocol/cluster"
)

// The figures of a disk change all the time, and are sent no more often than this.
const diskEvery = time.Second

// diskReport is the newest account of the node's disk, and what the leader has of it.
type diskReport struct {
	newest, sent *cluster.Disk
	sentAt       time.Time
}

// ReportDisk replaces the account of the node's disk. It never blocks.
func (a *Agent) ReportDisk(d *cluster.Disk) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.disk.newest = d; a.disk.urgent() {
		a.nudgeLocked()
	}
}

// MayBeReplaced reports whether the service may take the node out of a chain if its disk is full.
func (a *Agent) MayBeReplaced() bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.leader != nil && !a.leader.irreplaceable.Load()
}

func (r *diskReport) state() (state cluster.DiskState) {
	if r.newest != nil {
		state = r.newest.State
	}
	return state
}

func (r *diskReport) urgent() bool {
	return r.sent == nil || r.sent.State != r.newest.State || !slices.Equal(r.sent.Refused, r.newest.Refused)
}

// moved reports whether the figures differ enough to matter, or to show in a status.
func (r *diskReport) moved() bool {
	var data int64
	for shard, size := range r.newest.Shards {
		data += max(size-r.sent.Shards[shard], r.sent.Shards[shard]-size)
	}
	room, step := r.newest.Room-r.sent.Room, max(r.sent.Room/256, 1<<20)
	return max(data, room, -room) >= step
}

// take returns what a message is to carry, which is mostly nil.
func (r *diskReport) take(newSession bool) *cluster.Disk {
	if r.newest == nil || !newSession && !r.urgent() && (time.Since(r.sentAt) < diskEvery || !r.moved()) {
		return nil
	}
	r.sent, r.sentAt = r.newest, time.Now()
	return r.sent
}
