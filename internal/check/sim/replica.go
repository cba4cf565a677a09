package sim

import (
	"errors"
	"slices"
	"time"

	"example.com/catena/internal/base/cluster"
	"example.com/catena/internal/replication/chain"
)

var errUnavailable = errors.New("the source is unavailable")

// replica is the chain.Host of one production replica, with its model database.
type replica struct {
	*process
	shard  *shard
	stored *shardCopy
	chain  *chain.Replica
	config *cluster.Config
	report *cluster.Report
	// table is the last one saved in this run, synced or not.
	table cluster.EpochTable

	isTouched, erased bool
	// waiting is the newest configuration that came while the replica was stuck.
	stuck   period
	hung    period
	hungAt  time.Duration
	waiting *cluster.Config

	// observed is the last commit point that was checked. The one that a run starts with may be of a lost history.
	observed cluster.Seq
	applied  cluster.Position
	flushing bool
	// snapshotJob is the copy under way or staged, or zero.
	snapshotJob chain.JobID
	staged      *cluster.Position
	installing  bool
	claim

	calls
}

func (p *process) open(c *shardCopy) *replica {
	r := &replica{process: p, shard: c.shard, stored: c, observed: c.database.Seq, applied: c.database}
	if p.timed {
		r.chain = chain.New(c.shard.id, p.peer, c.recovered(), r)
	} else {
		r.chain = chain.NewWithLimits(c.shard.id, p.peer, c.recovered(), r, p.limits)
	}
	p.replicas = append(p.replicas, r)
	r.touch()
	return r
}

// touch returns the state machine for an event, and sees that a Flush follows.
func (r *replica) touch() *chain.Replica {
	if !r.isTouched {
		r.isTouched, r.touched = true, append(r.touched, r)
	}
	return r.chain
}

// later finishes background work, unless the replica is gone by then.
func (r *replica) later(delay time.Duration, do func()) {
	r.after(delay, func() {
		if !r.erased {
			do()
		}
	})
}

func (r *replica) flushChain() {
	r.isTouched = false
	if r.stuck.covers(r.now) {
		return
	}
	r.chain.Flush()
	if !r.erased {
		r.observeCommit()
		r.answerCalls()
	}
}

// Apply implements chain.Host.
func (r *replica) Apply(e cluster.Entry) bool {
	r.observeCommit()
	r.checkApply(e)
	if r.applied.Seq-r.stored.database.Seq >= r.room {
		return false
	}
	if r.trace != nil {
		r.logf("applies %v", e.Position)
	}
	r.applied = e.Position
	r.answerWrite(e.Position)
	r.startFlush()
	return true
}

func (r *replica) startFlush() {
	if r.flushing || r.applied.Seq <= r.stored.database.Seq {
		return
	}
	r.flushing = true
	// A database with little room has to flush often.
	mean := min(r.flush, 5*ms*time.Duration(r.room))
	r.later(r.node.databaseStall.remaining(r.now)+r.diskDelay(mean), func() {
		r.flushing = false
		if !r.stored.damaged {
			last := r.applied
			if pick(r.random, 0, min(last.Seq, 1)) == 1 {
				last = r.shard.everCommitted[last].follows
			}
			r.absorb(last)
			r.startFlush()
		}
	})
}

func (r *replica) absorb(p cluster.Position) {
	if p.Seq <= r.stored.database.Seq {
		return
	}
	if r.trace != nil {
		r.logf("absorbs %v", p)
	}
	r.stored.database = p
	r.forget()
	r.later(0, func() { r.touch().Absorbed(p) })
}

// forget may trim the log of what the database has absorbed.
func (r *replica) forget() {
	if r.chance(r.forgetting) {
		clear(r.stored.log[:min(len(r.stored.log), int(r.stored.database.Seq)+1)])
	}
}

// source returns the process that is peer, if it can be reached now.
func (r *replica) source(peer cluster.Peer) *process {
	p := r.world.process(peer)
	if p == nil || p.pause.covers(r.now) || r.chance(r.loss) {
		return nil
	}
	if p != r.process && (r.blocked(link{r.node, p.node}, 0) || r.blocked(link{p.node, r.node}, 0)) {
		return nil
	}
	return p
}

// Fetch implements chain.Host.
func (r *replica) Fetch(job chain.JobID, source cluster.Peer, span cluster.Span) {
	delay, counter := r.around(2*r.hop), OtherLogReads
	if source == r.peer {
		delay, counter = r.diskDelay(r.sync/2), OwnLogReads
	}
	r.counts[counter]++
	r.later(delay, func() {
		var entries []cluster.Entry
		err, wait := errUnavailable, r.notice
		if p := r.source(source); p != nil {
			entries, err, wait = p.node.disk.copyOf(r.shard).read(span, pick(r.random, 2, 8, 50)), nil, r.hop
		}
		r.later(r.upTo(wait), func() {
			if r.trace != nil {
				r.logf("fetched %d entries of %v from %s (%v)", len(entries), span, source.Node, err)
			}
			r.touch().Fetched(job, entries, err)
		})
	})
}

// FetchSnapshot implements chain.Host.
func (r *replica) FetchSnapshot(job chain.JobID, source cluster.Peer) {
	r.DiscardSnapshot()
	r.snapshotJob = job
	r.later(r.around(r.hop), func() {
		at, err := r.source(source).checkpoint(r.shard)
		if err == nil && r.snapshotJob == job {
			err = r.claimRoom(job)
		}
		r.later(r.around(r.copy), func() {
			if r.source(source) == nil {
				err = errUnavailable
			}
			if r.snapshotJob == job && err == nil {
				r.staged = &at
			}
			r.logf("fetched a snapshot at %v from %s (%v)", at, source.Node, err)
			r.touch().SnapshotFetched(job, at, err)
		})
	})
}

// checkpoint flushes p's database of s, and returns its position. p may be nil.
func (p *process) checkpoint(s *shard) (cluster.Position, error) {
	if p == nil {
		return cluster.Position{}, errUnavailable
	}
	r := p.replica(s.id)
	if r == nil || r.stored.damaged || r.installing {
		return cluster.Position{}, errUnavailable
	}
	r.absorb(r.applied)
	return r.applied, nil
}

// InstallSnapshot implements chain.Host.
func (r *replica) InstallSnapshot() {
	r.checkInstall()
	r.installing = true
	r.later(r.diskDelay(3*r.sync), func() {
		r.replaceDatabase()
		r.counts[Snapshots]++
		r.stored.damaged = r.touch().SnapshotInstalled()
	})
}

func (r *replica) replaceDatabase() {
	r.logf("installs the snapshot at %v", *r.staged)
	r.applied, r.stored.database, r.stored.damaged = *r.staged, *r.staged, false
	r.installing, r.snapshotJob, r.staged = false, 0, nil
	r.forget()
}

// DiscardSnapshot implements chain.Host.
func (r *replica) DiscardSnapshot() {
	if r.installing {
		r.failf("%v drops a snapshot of shard %d that is being installed", r.peer, r.shard.id)
	}
	r.snapshotJob, r.staged = 0, nil
}

// Erase implements chain.Host.
func (r *replica) Erase() {
	r.logf("erases its copy")
	r.counts[Erasures]++
	r.giveUp(r.shard, r.config.Epoch, func(cluster.Position) bool { return true })
	r.erased = true
	r.replicas = slices.DeleteFunc(r.replicas, func(other *replica) bool { return other == r })
	r.node.disk.copies = slices.DeleteFunc(r.node.disk.copies, func(c *shardCopy) bool { return c == r.stored })
	r.checkCopies(r.shard)
	r.sendReport(cluster.Report{Shard: r.shard.id, Epoch: r.config.Epoch, Erased: true})
}

// Report implements chain.Host.
func (r *replica) Report(report cluster.Report) {
	if r.trace != nil {
		r.logf("reports %s", describeReport(report))
	}
	r.checkReport(report)
	r.report = &report
	r.sendReport(report)
}
