package plan

import (
	"cmp"

	"example.com/catena/internal/base/cluster"
	"example.com/catena/internal/base/release"
)

// A shard that is resumed from folders may be on older copies, along with the service. The nodes that were away then may
// have another history, in which its ranges have another owner or it has another chain. So the service records both
// sides. When such a node halts it, it has the resumed chains closed. Every other chain is part of both histories, and serves on.

// Fork is ErrBehind for a node that must stop serving some shards.
type Fork struct{ Shards []cluster.ShardID }

func (Fork) Error() string {
	return ErrBehind.Error() + ". Until then the shards that it may have recovered from older folders serve no call"
}

func (Fork) Unwrap() error { return ErrBehind }

// noteResumed records that no running member has vouched for the history of s, and which nodes have had no say.
func (p *Planner) noteResumed(s *shard) {
	if p.state.Level() < release.Level2 {
		return
	}
	p.edit(s, func(r *ShardRecord) { r.Resumed = p.synced })
	if p.resumed == p.synced {
		return
	}
	p.resumed = p.synced
	for _, n := range p.ring {
		if n.session == 0 && n.record.Name != "" && !n.record.Removed {
			n.missed = cmp.Or(n.missed, p.synced)
			p.save(n)
		}
	}
}

// refuseBehind returns the refusal of a halted service.
func (p *Planner) refuseBehind(r *cluster.Registration) error {
	if p.state.surpassedBy(r) != "" {
		// A run that was admitted has followed this service, whatever map a peer has given it since.
		if p.noteForks(r); p.registered(r.Peer) == nil {
			return ErrBehind
		}
	}
	var fork Fork
	for _, m := range r.Memos {
		if p.forked[m.Shard] {
			fork.Shards = append(fork.Shards, m.Shard)
		}
	}
	// Until the halt has committed, this leader may merely have been deposed.
	if len(fork.Shards) == 0 || !p.state.Behind() {
		return ErrBehind
	}
	return fork
}

// noteForks finds the shards that were resumed without a node that knows better, and whose keys may be elsewhere in its history.
func (p *Planner) noteForks(r *cluster.Registration) {
	if r.Since > 0 && r.Recalled == nil {
		// Its next registration has its map.
		return
	}
	// A node that the service has never heard of has missed everything.
	missed := cmp.Or(p.state.nodes.get(r.Node), &NodeRecord{Missed: 1}).Missed
	if missed == 0 {
		return
	}
	suspect := func(id cluster.ShardID) {
		if record := p.state.Shard(id); record != nil && record.Resumed >= missed && !p.state.recalledBy(r, record) {
			p.forked[id] = true
		}
	}
	if p.countShown([]caller{{Registration: r}}) > 0 {
		for id := range cluster.ShardID(p.state.ShardCount()) {
			suspect(id)
		}
		return
	}
	for _, m := range r.Memos {
		if record := p.state.Shard(m.Shard); record != nil && (m.Highest > record.Config.Epoch || p.state.pasts[m.Shard].contradicted(m) != 0) {
			suspect(m.Shard)
		}
	}
}

// recalledBy reports whether r's map has an epoch that this service has opened since the shard's last rift.
func (s *State) recalledBy(r *cluster.Registration, record *ShardRecord) bool {
	id := record.Config.Shard
	if int(id) >= len(r.Recalled) {
		return false
	}
	ours, _ := s.pasts[id].find(r.Recalled[id].Opened)
	return ours != nil && ours.Opened && ours.Epoch >= record.Rifts.until()
}
