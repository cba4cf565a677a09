package store

import (
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/release"
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/storage/store/record"
)

// restriction is why an operator's word turns a call away. The call is retryable, and its ID stays free.
type restriction cluster.Access

func (r restriction) Error() string {
	switch cluster.Access(r) {
	case cluster.Frozen:
		return "the cluster is frozen, and takes no writes until `catena thaw`"
	case cluster.Ceded:
		return "a standby has been promoted in this cluster's place, so this one serves no call; use the new cluster"
	case cluster.Access(lockedOut):
		return "the partition is closed until `catena restore --partition` has finished"
	case cluster.AwaitsRestore:
		return "the cluster is closed until `catena restore` has filled it"
	}
	return "the cluster is closed until its restore has finished"
}

// reason is ReasonFrozen only where recorded outcomes still replay, since a client concludes from it that its ID has none.
func (r restriction) reason() wire.Reason {
	if cluster.Access(r) == cluster.Frozen {
		return wire.ReasonFrozen
	}
	return wire.ReasonNotRestored
}

// Access returns the access as of the last entry applied.
func (s *Shard) Access() cluster.Access { return s.accessIn(&s.applied) }

func (s *Shard) accessIn(state *record.Meta) cluster.Access {
	settings := cluster.Settings{Shards: int(s.env.shards.Load()), AwaitRestore: s.env.awaitRestore.Load()}
	return state.Origin.Access(settings.Closes(s.ID))
}

// AwaitRestore says whether empty shards are closed. It must come before SetShards.
func (e *Env) AwaitRestore(await bool) { e.awaitRestore.Store(await) }

func (x *recordExecution) admitSwitch(s *record.Switch) (done bool, _ error) {
	if s.Kind != record.NoteCessions {
		return false, nil
	}
	return false, x.header.Level.Allows("ceding to a standby", release.Level3)
}
