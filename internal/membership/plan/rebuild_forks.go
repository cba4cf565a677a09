package plan

import (
	"cmp"
	"fmt"
	"slices"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/membership/state"
)

// A shard that is resumed from folders may be on older copies, along with the service. The nodes that were away then may
// have another history, in which its ranges have another owner or it has another chain. So the service records both
// sides. When such a node halts it, it has the resumed chains closed. Every other chain is part of both histories, and serves on.

// Fork is ErrBehind for a node that must stop serving some shards.
type Fork struct{ Shards []cluster.ShardID }

func (Fork) Error() string {
	return state.ErrBehind.Error() + ". Until then the shards that it may have recovered from older folders serve no call"
}

func (Fork) Unwrap() error { return state.ErrBehind }

// missedBy returns the NodeRecord.Missed of a node. One that the service has never heard of has missed everything.
func missedBy(s *state.State, name cluster.NodeName) cluster.MapVersion {
	return cmp.Or(s.Node(name), &state.NodeRecord{Missed: 1}).Missed
}

// resumedWithout takes a NodeRecord.Missed.
func resumedWithout(r *state.ShardRecord, missed cluster.MapVersion) bool {
	return missed > 0 && r.Resumed >= missed
}

// refuseBehind returns the refusal of a halted service.
func (j *Rebuilder) refuseBehind(r *cluster.Registration) error {
	if surpassedBy(j.state, r) != "" {
		// A run that this leader or an earlier one has admitted is of this history, whatever map a peer has given it since.
		followed := j.registered(r.Peer) != nil || r.Firsthand != nil && disowns(j.state, r.Firsthand) == ""
		if j.noteForks(r); !followed {
			return state.ErrBehind
		}
	}
	// Only what has committed counts, since this leader may merely have been deposed.
	var fork Fork
	for _, m := range r.Memos {
		if _, forked := slices.BinarySearch(j.state.Forked(), m.Shard); forked {
			fork.Shards = append(fork.Shards, m.Shard)
		}
	}
	if len(fork.Shards) == 0 {
		return state.ErrBehind
	}
	return fork
}

// noteForks finds the shards that were resumed without a node that knows better, and whose keys may be elsewhere in its history.
func (j *Rebuilder) noteForks(r *cluster.Registration) {
	if r.Since > 0 && r.Recalled == nil {
		// Its next registration has its map.
		return
	}
	missed := missedBy(j.state, r.Node)
	if missed == 0 {
		return
	}
	suspect := func(id cluster.ShardID) {
		if record := j.state.Shard(id); record != nil && resumedWithout(record, missed) && !sharedWith(j.state, r.Firsthand, record) {
			j.forked[id] = true
		}
	}
	rangesMove := j.countShown([]caller{{Registration: r}}) > 0
	for id := range cluster.ShardID(j.state.ShardCount()) {
		if rangesMove || neverOpened(j.state, id, r.Firsthand.Of(id)) {
			suspect(id)
		}
	}
	for _, m := range r.Memos {
		if record := j.state.Shard(m.Shard); record != nil && (m.Highest > record.Config.Epoch || j.state.Past(m.Shard).Contradicted(m) != 0) {
			suspect(m.Shard)
		}
	}
}

// dueForks returns all forked shards, or nil if the state has them.
func (j *Rebuilder) dueForks() (all []cluster.ShardID) {
	for _, id := range j.state.Forked() {
		j.forked[id] = true
	}
	if len(j.forked) == len(j.state.Forked()) {
		return nil
	}
	for id := range cluster.ShardID(j.state.ShardCount()) {
		if j.forked[id] {
			all = append(all, id)
		}
	}
	return all
}

// sharedWith reports whether the map has an epoch that this service has opened since the shard's last rift.
func sharedWith(s *state.State, f *cluster.Firsthand, record *state.ShardRecord) bool {
	id := record.Config.Shard
	ours, _ := s.Past(id).Find(f.Of(id))
	return ours != nil && ours.Opened && ours.Epoch >= record.Rifts.Until()
}

func neverOpened(s *state.State, id cluster.ShardID, e cluster.Epoch) bool {
	return s.Past(id).Contradicted(cluster.Memo{Opened: e}) != 0
}

// disowns says what the map has that this service never gave out, if anything.
func disowns(s *state.State, f *cluster.Firsthand) string {
	switch {
	case f == nil:
		return ""
	case f.Version > s.Version():
		return fmt.Sprintf("version %d", f.Version)
	case f.Version.Generation() == s.Binding().Generation && len(f.Opened) > s.ShardCount():
		return fmt.Sprintf("%d shards", len(f.Opened))
	}
	for id, epoch := range f.Opened {
		if neverOpened(s, cluster.ShardID(id), epoch) {
			return fmt.Sprintf("epoch %d of shard %d", epoch, id)
		}
	}
	return ""
}
