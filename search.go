package catena

import (
	"errors"

	"example.com/catena/internal/base/cluster"
	"example.com/catena/internal/base/seeds"
)

// ErrWrongCluster is the cause of a call's error when the client's addresses
// belong to different clusters, or lead only to another than the client's own.
// The outcome is Invalid, or Unknown if an attempt may have reached the client's own cluster.
var ErrWrongCluster = seeds.ErrWrongCluster

// ClusterID returns the ID of the client's cluster, which Options.ClusterID
// takes. Without that option it is empty until a call has reached the cluster.
func (c *Client) ClusterID() string {
	c.poller.mu.Lock()
	defer c.poller.mu.Unlock()
	return string(c.poller.cluster)
}

// search is the poller's questions to the seeds. It gives the client its cluster
// once, and later explains why no node of that cluster answers. The poller's mutex guards it.
type search struct {
	// cluster never changes once it is set. No node is polled before that.
	cluster    cluster.ID
	searching  bool
	searchedAt instant
	// unansweredSince is the start of the first poll after the last that succeeded, or zero.
	unansweredSince instant
	// mismatch is set if the seeds last led only to other clusters.
	mismatch error
}

// lostLocked reports whether the client is out of touch with every node.
func (p *poller) lostLocked(now instant) bool {
	return p.client.routes.Load() == nil || p.unansweredSince != 0 && now-p.unansweredSince >= searchAfter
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
	if p.searching || !p.lostLocked(now) || p.searchedAt != 0 && now-p.searchedAt < patientPeriod {
		return
	}
	p.searching, p.searchedAt = true, now
	want := p.cluster
	p.client.running.Go(func() {
		p.survey(want)
		p.mu.Lock()
		defer p.mu.Unlock()
		p.searching = false
	})
}

func (p *poller) survey(want cluster.ID) {
	// A client keeps connections to a few nodes only, however many seeds it has.
	defer p.http.CloseIdleConnections()
	s := seeds.Ask(p.client.life, p.http, p.client.options.Network.URL, p.seeds, want)
	defer s.Close()
	id, err := s.Verdict()
	if p.heed(id, err); id != "" {
		for address := range s.Addresses(id) {
			p.mu.Lock()
			p.startPollLocked(address, p.client.now())
			p.mu.Unlock()
			break
		}
	}
	// A slow seed may yet contradict the others, or be the one of the right cluster.
	if id != "" || errors.Is(err, ErrWrongCluster) {
		p.heed(s.FinalVerdict())
	}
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
	case mismatch != nil && mismatch.Want == "":
		// This is final. If the right seeds died, a later survey would find the wrong one unopposed.
		p.client.stop(mismatch)
	case mismatch != nil && mismatch.Final():
		for _, k := range p.client.unrouted.takeAll() {
			k.giveUp(mismatch, "")
		}
	case err != nil:
		p.lastError.Store(&err)
	case id == "":
		err = errors.New("no node has joined a cluster yet")
		p.lastError.Store(&err)
	}
}
