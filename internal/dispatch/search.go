package dispatch

import (
	"errors"
	"time"

	"example.com/catena/internal/base/net/seeds"
	"example.com/catena/internal/base/protocol/cluster"
)

// search is the poller's questions to the seeds. It gives the client its cluster
// once, and later explains why no node of that cluster answers. The poller's mutex guards it.
type search struct {
	// cluster never changes once it is set. No node is polled before that.
	cluster   cluster.ID
	searching bool
	// searchAt is the earliest time for the next survey.
	searchAt instant
	// unansweredSince is the start of the first poll after the last that succeeded, or zero.
	unansweredSince instant
	// mismatch is set if the seeds last led only to other clusters.
	mismatch error
}

// lostLocked reports whether the client is out of touch with every node.
func (p *poller) lostLocked(now instant) bool {
	return p.owner.routes.Load() == nil || p.unansweredSince != 0 && now-p.unansweredSince >= searchAfter
}

// wrongCluster returns an error if the client's cluster does not answer, and another does in its place.
func (p *poller) wrongCluster(now instant) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if !p.lostLocked(now) {
		return nil
	}
	return p.mismatch
}

// searchLocked asks the seeds, if that is due.
func (p *poller) searchLocked(now instant) {
	if p.searching || !p.lostLocked(now) || now < p.searchAt {
		return
	}
	p.searching, p.searchAt = true, now+patientPeriod
	want := p.cluster
	p.owner.running.Go(func() {
		// A client keeps connections to a few nodes only, however many seeds it has.
		defer p.http.CloseIdleConnections()
		polled := p.survey(want)
		p.mu.Lock()
		// Seeds that are slow to answer may be crowded, and must have time for the poll that follows.
		if p.searching = false; p.cluster != "" {
			ended := p.owner.now()
			p.searchAt = max(p.searchAt, ended+min(pollsApart*(ended-now), reachTimeout))
		}
		if p.mu.Unlock(); polled != nil {
			// The poll takes the survey's connection, which saves a handshake.
			<-polled
		}
	})
}

// survey returns what startPollLocked did, if a seed has named the cluster.
func (p *poller) survey(want cluster.ID) (polled <-chan struct{}) {
	began := time.Now()
	s := seeds.Ask(p.owner.life, p.http, p.owner.options.Network, p.seeds, want)
	defer s.Close()
	id, err := s.Verdict()
	// The verdict may have waited for silent seeds, which says nothing of a crowd.
	took := s.FirstReply().Sub(began)
	if p.heed(id, err); id != "" {
		for address := range s.Addresses(id) {
			p.mu.Lock()
			if p.fetchTook.add(took); p.polls == 0 {
				// The first poll is under way with nothing else to go by.
				p.fetchTook.add(took)
			}
			polled = p.startPollLocked(address, p.owner.now())
			p.mu.Unlock()
			break
		}
	}
	// A slow seed may yet contradict the others, or be the one of the right cluster.
	if id != "" || errors.Is(err, seeds.ErrWrongCluster) {
		p.heed(s.FinalVerdict())
	}
	return polled
}

// heed acts on a verdict of the seeds.
func (p *poller) heed(id cluster.ID, err error) {
	mismatch, _ := errors.AsType[*seeds.Mismatch](err)
	p.mu.Lock()
	if p.mismatch = nil; mismatch != nil {
		p.mismatch = mismatch
	} else if p.cluster == "" {
		p.cluster = id
	}
	p.mu.Unlock()

	switch {
	case mismatch != nil && (mismatch.Want == "" || mismatch.Retired):
		// This is final. If the right seeds died, a later survey would find the wrong one unopposed.
		p.owner.stop(mismatch)
	case mismatch != nil && mismatch.Final():
		for _, k := range p.owner.unrouted.takeAll() {
			k.giveUp(mismatch, "")
		}
	case err != nil:
		p.lastError.Store(&err)
	case id == "":
		err = errors.New("no node has joined a cluster yet")
		p.lastError.Store(&err)
	}
}

// ClusterID is empty until the seeds have named the cluster, unless it is pinned.
func (d *Dispatcher) ClusterID() cluster.ID {
	d.poller.mu.Lock()
	defer d.poller.mu.Unlock()
	return d.poller.cluster
}
