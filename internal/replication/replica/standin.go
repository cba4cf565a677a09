package replica

import (
	"example.com/catena/internal/base/protocol/cluster"
)

// A stand-in's log only grows, and only a copy of the shard lets it go. So that copy must be made while it still fits.
// It is made early only if it is smaller than the log that it frees, and leaves the disk short of full even beside that log.

const (
	// Stand-ins look at their shards' sizes once the room is less than so many times their logs.
	standInLogsInRoom = 8
	// One that has found no reason to copy asks again once its log has grown by this part.
	growthForALook = 16
)

// standIn is a replica's part in that.
type standIn struct {
	// logged is the bytes since it began to leave its gap open. It looks again once they have reached lookAt.
	logged, lookAt int64
	asking         bool
}

// noteLog follows each entry that is logged.
func (s *standIn) noteLog(r *replica, bytes int) {
	if !r.chain.LeavesGapOpen() {
		return
	}
	s.logged += int64(bytes)
	all, room := r.set.standInLogs.Add(int64(bytes)), r.set.Space.Disk().Room
	if s.asking || s.logged <= s.lookAt || room <= 0 || room > standInLogsInRoom*all {
		return
	}
	s.asking, s.lookAt = true, s.logged+s.logged/growthForALook
	asker, full, beyond := r.chain, r.config.Load().FullMembers(), cluster.Span{First: 1 << 62, Last: 1 << 62}
	r.set.Scheduler.Go(func() {
		// An empty batch has the size too.
		batch, err := r.set.Copier.Entries(r.set.ctx, full[len(full)-1].Peer, r.shard, beyond)
		r.inbox.do(func() {
			d := r.set.Space.Disk()
			fit, _ := d.Fit(d.Copies(), d.Copies().With(0, batch.CopySize))
			frees := err == nil && batch.CopySize > 0 && batch.CopySize <= s.logged
			if s.asking = false; frees && fit < cluster.Filling && r.isCopy(asker) && asker.LeavesGapOpen() {
				r.logger.Info("a stand-in copies its shard, before its log takes the room for that", "logged", s.logged, "size", batch.CopySize)
				asker.FillEarly()
			}
		})
	})
}

// forgetLog follows each step. A log outlasts its replica's place in the chain, until it is erased or the copy is full.
func (s *standIn) forgetLog(r *replica) {
	if s.logged > 0 && (r.chain == nil || r.chain.Serving()) {
		r.set.standInLogs.Add(-s.logged)
		s.logged, s.lookAt = 0, 0
	}
}
