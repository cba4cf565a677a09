package sim

import (
	"time"

	"example.com/catena/internal/base/cluster"
	"example.com/catena/internal/replication/chain"
)

// link is one direction between two nodes.
type link struct{ from, to *node }

// envelope is a message on its way. A nil node is the service, and one of
// message, report and delta is set. The message is only valid during the tap.
type envelope struct {
	link
	message *chain.Message
	report  *cluster.Report
	delta   *cluster.Delta
	deliver func()
}

// blocked reports whether the link has been losing everything for at least length.
func (w *world) blocked(l link, length time.Duration) bool {
	return l.from.isolation.lasted(w.now, length) || l.to.isolation.lasted(w.now, length) ||
		len(w.cuts) > 0 && w.cuts[l].lasted(w.now, length)
}

// process returns the running process that is peer, or nil.
func (w *world) process(peer cluster.Peer) *process {
	if p := w.byName[peer.Node].latest; p.peer == peer && !p.dead {
		return p
	}
	return nil
}

// seemsCut reports whether p has reason to think that its link to peer is broken.
func (p *process) seemsCut(peer cluster.Peer) bool {
	other := p.byName[peer.Node].latest
	if other.peer != peer {
		return true
	}
	return other.dead && p.now >= other.deathKnown || other.pause.lasted(p.now, p.notice) ||
		p.blocked(link{p.node, other.node}, p.notice) || p.blocked(link{other.node, p.node}, p.notice)
}

// Send implements chain.Host. Messages on a link keep their order, unless they are late.
func (r *replica) Send(to cluster.Peer, m *chain.Message) {
	w, target := r.world, r.world.process(to)
	w.counts[Messages]++
	if m.Kind == chain.KindReceipt {
		w.counts[Receipts]++
	}
	lost := target == nil || w.blocked(link{r.node, target.node}, 0) || w.chance(w.loss)
	if w.trace != nil {
		r.logf("sends %s (lost: %v) %s", to.Node, lost, describeMessage(m))
	}
	if lost {
		return
	}
	from, id, data := r.peer, r.shard.id, w.encode(m)
	receive := func() { target.receive(from, id, data) }
	if w.tap != nil && w.tap(envelope{link: link{r.node, target.node}, message: m, deliver: func() { target.after(0, receive) }}) {
		return
	}
	if w.chance(w.doubling) {
		target.after(w.upTo(pick(w.random, 4*w.hop, w.faultLength)), receive)
	}
	if w.chance(w.lateness) {
		target.after(w.upTo(pick(w.random, 10*w.hop, w.faultLength)), receive)
		return
	}
	arrival := max(w.now+w.slowedBy(r.node, cluster.Trip)+w.around(w.hop), r.lastArrival[target])
	r.lastArrival[target] = arrival
	target.after(arrival-w.now, receive)
}

// encode carves messages out of large blocks, which is far cheaper than an allocation each.
func (w *world) encode(m *chain.Message) []byte {
	if cap(w.arena) < 256 {
		w.arena = make([]byte, 0, 8<<10)
	}
	data := m.Append(w.arena)
	w.arena = data[len(data):]
	return data
}

func (p *process) receive(from cluster.Peer, id cluster.ShardID, data []byte) {
	r := p.replica(id)
	if r == nil || r.stuck.covers(p.now) {
		return
	}
	if err := p.inbox.Decode(data); err != nil {
		p.failf("%v cannot decode a message from %v: %v", p.peer, from, err)
	}
	if p.trace != nil {
		r.logf("gets from %s %s", from.Node, describeMessage(&p.inbox))
	}
	r.touch().Receive(from, &p.inbox)
}

// resetLink tells the process on l.from, if there is one, that messages may have been lost.
func (w *world) resetLink(l link) {
	p, other := l.from.latest, l.to.latest.peer
	p.after(w.around(w.hop), func() {
		for _, r := range p.replicas {
			r.touch().LinkReset(other)
		}
	})
}
