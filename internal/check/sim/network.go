package sim

import (
	"fmt"
	"slices"
	"time"

	"example.com/catena/internal/base/memory/buffer"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/release"
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/replication/chain"
	"example.com/catena/internal/storage/cross"
	"example.com/catena/internal/storage/move"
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

// network carries the messages between nodes.
type network struct {
	*world
	cuts map[link]period
	// tap, if not nil, sees each message first, and may take it over by returning true.
	tap   func(envelope) bool
	arena []byte
	// awaited has the entries that each letter waits for.
	awaited map[string][]awaitedEntry
	sealed  []sealedRun
}

// blocked reports whether the link has been losing everything for at least length.
func (nw *network) blocked(l link, length time.Duration) bool {
	return l.from.isolation.lasted(nw.now, length) || l.to.isolation.lasted(nw.now, length) ||
		len(nw.cuts) > 0 && nw.cuts[l].lasted(nw.now, length)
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
		p.network.blocked(link{p.node, other.node}, p.notice) || p.network.blocked(link{other.node, p.node}, p.notice)
}

// peers is the model of a mesh.Mesh.
type peers struct{ *process }

func (p peers) SendLater(to cluster.Peer, id cluster.ShardID, encode func([]byte) []byte) {
	p.Send(to, id, encode)
}

func (p peers) SendParts(to cluster.Peer, shard cluster.ShardID, encode func([]byte) []byte, parts [][]byte, _ buffer.Retained) {
	p.Send(to, shard, func(b []byte) []byte { return append(encode(b), slices.Concat(parts...)...) })
}

// Send keeps the order of the messages on a link, unless they are late.
func (p peers) Send(to cluster.Peer, id cluster.ShardID, encode func([]byte) []byte) {
	w, target := p.world, p.world.process(to)
	data := w.network.encode(encode)
	m := p.decode(data)
	if isLetter(data) {
		p.checkLetter(data)
		w.counts[Letters]++
	} else if isParcel(data) {
		if w.counts[Parcels]++; target != nil {
			target.checkReaches(release.Level4, "a parcel")
		}
	} else if m == nil {
		w.counts[DiskLimits]++
	} else if w.counts[Messages]++; m.Kind == chain.KindReceipt {
		w.counts[Receipts]++
	}
	lost := target == nil || w.network.blocked(link{p.node, target.node}, 0) || w.chance(w.loss)
	if w.trace != nil {
		p.logf("%s shard %d sends %s (lost: %v) %s", p.node.name, id, to.Node, lost, p.describe(data))
	}
	if m != nil && len(m.Sums) > 0 && target != nil {
		target.checkReaches(release.Level3, "an entry's checksum")
	}
	if lost {
		// Half of what chance would lose arrives damaged instead.
		if target == nil || w.network.blocked(link{p.node, target.node}, 0) || w.counts[Messages]%2 == 0 || !canFlip(m) {
			return
		}
		data = w.network.flip(data, m)
	}
	from := p.peer
	receive := func() { target.receive(from, id, data) }
	if w.network.tap != nil && m != nil && w.network.tap(envelope{link: link{p.node, target.node}, message: m, deliver: func() { target.after(0, receive) }}) {
		return
	}
	if w.chance(w.doubling) {
		target.after(w.upTo(pick(w.random, 4*w.hop, w.faultLength)), receive)
	}
	if w.chance(w.lateness) {
		target.after(w.upTo(pick(w.random, 10*w.hop, w.faultLength)), receive)
		return
	}
	arrival := max(w.now+w.slowedBy(p.node, cluster.Trip)+w.around(w.hop), p.lastArrival[target])
	p.lastArrival[target] = arrival
	target.after(arrival-w.now, receive)
}

// canFlip reports whether a message ends with bytes that only the head's checksum guards, as in a member's memory.
// The transport's own checks make any other damage a loss.
func canFlip(m *chain.Message) bool {
	return m != nil && len(m.Sums) > 0 && len(m.Payloads[len(m.Payloads)-1]) > 0
}

func (nw *network) flip(data []byte, m *chain.Message) []byte {
	nw.counts[FlippedBits]++
	data = slices.Clone(data)
	data[len(data)-1-nw.random.IntN(len(m.Payloads[len(m.Payloads)-1]))] ^= 1 << nw.random.IntN(8)
	return data
}

// encode carves messages out of large blocks, which is far cheaper than an allocation each.
func (nw *network) encode(encode func([]byte) []byte) []byte {
	if cap(nw.arena) < 256 {
		nw.arena = make([]byte, 0, 8<<10)
	}
	data := encode(nw.arena)
	nw.arena = data[len(data):]
	return data
}

// decode returns nil for a node's limit on writes, a letter and a parcel, which are not a chain's.
func (p *process) decode(data []byte) *chain.Message {
	if data[0] == 0 || isLetter(data) || isParcel(data) {
		return nil
	}
	if err := p.message.Decode(data); err != nil {
		p.failf("%v cannot decode a message: %v", p.peer, err)
	}
	return &p.message
}

func isLetter(data []byte) bool { return data[0] == 1 || data[0] == 2 }

func (p *process) describe(data []byte) string {
	if d := wire.NewDecoder(data[1:]); isParcel(data) {
		return fmt.Sprintf("a parcel (receipt: %v) of epoch %d for entry %d", data[0] == 5, d.Uvarint(), d.Uvarint())
	}
	if isLetter(data) && move.IsMessage(data[1:]) {
		var m move.Message
		m.Decode(new(wire.NewDecoder(data[1:])))
		return m.String()
	}
	var m cross.Message
	if isLetter(data) && m.Decode(data[1:]) == nil {
		return fmt.Sprintf("verb %d from %s to %s of attempt %x, ticket %d, urgent %v", m.Verb, m.From, m.To, m.Name, m.Voucher, m.Urgent)
	}
	return describeMessage(p.decode(data))
}

// locate stands for the whole map, which a node gets late, and not at all while it cannot hear the service.
func (p *process) locate(h cluster.Hash) *cluster.Config {
	if p.moveGap > 0 {
		for _, s := range p.shards {
			p.configOf(s.id)
		}
	}
	return p.configOf(p.hintedOwners().Locate(h))
}

func (p *process) configOf(id cluster.ShardID) *cluster.Config {
	if !p.nemesis.active || !p.node.deaf.covers(p.now) && p.chance(0.3) {
		p.configs[id] = p.shards[id].config
	}
	return p.configs[id]
}

func (p *process) receive(from cluster.Peer, id cluster.ShardID, data []byte) {
	if p.set == nil {
		return
	}
	if p.trace != nil {
		p.logf("%s shard %d gets from %s %s", p.node.name, id, from.Node, p.describe(data))
	}
	if p.knows < p.auditor.everLevels.InForce && p.decode(data) != nil {
		p.checkPayloads((*process).checkReaches, p.message.Payloads...)
	}
	p.set.Deliver(from, id, data, nil)
}

// resetLink tells the process on l.from, if there is one, that messages may have been lost.
func (nw *network) resetLink(l link) {
	p, other := l.from.latest, l.to.latest.peer
	p.after(nw.around(nw.hop), func() {
		if p.set != nil {
			p.set.LinkReset(other)
		}
	})
}

// cut loses everything on l for a while. Each end may or may not be told afterwards.
func (nw *network) cut(l link, length time.Duration) {
	nw.cuts[l] = nw.cuts[l].extended(nw.now, length)
	nw.after(length, func() {
		if !nw.cuts[l].covers(nw.now) {
			delete(nw.cuts, l)
		}
		for _, end := range [...]link{l, {l.to, l.from}} {
			if nw.chance(0.5) {
				nw.resetLink(end)
			}
		}
	})
}
