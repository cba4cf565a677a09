package store

import (
	"example.com/catena/internal/base/cluster"
	"example.com/catena/internal/base/wire"
)

// restriction is why an operator's word turns a call away. The call is retryable, and its ID stays free.
type restriction cluster.Access

func (r restriction) Error() string {
	switch cluster.Access(r) {
	case cluster.Frozen:
		return "the cluster is frozen, and takes no writes until `catena thaw`"
	case cluster.AwaitsRestore:
		return "the cluster is closed until `catena restore` has filled it"
	}
	return "the cluster is closed until its restore has finished"
}

func (r restriction) reason() wire.Reason {
	if cluster.Access(r) == cluster.Frozen {
		return wire.ReasonFrozen
	}
	return wire.ReasonNotRestored
}

// Access returns the access as of the last entry applied.
func (s *Shard) Access() cluster.Access { return s.applied.origin.Access(s.env.awaitRestore.Load()) }

// Access returns that of a shard with this origin. awaitRestore is the cluster's setting.
func (o *Origin) Access(awaitRestore bool) cluster.Access {
	switch {
	case o.Stage == Restoring:
		return cluster.Restoring
	case o.Stage == Empty && awaitRestore:
		return cluster.AwaitsRestore
	case o.Frozen:
		return cluster.Frozen
	}
	return cluster.Unrestricted
}

// AwaitRestore says whether empty shards are closed. It must come before SetShards.
func (e *Env) AwaitRestore(await bool) { e.awaitRestore.Store(await) }

// switchAccess applies a Freeze, a Thaw or an OpenEmpty. Each counts, even if it changes nothing
// else, so one that an earlier command has left on its way cannot undo a later one.
func (o *Origin) switchAccess(step *RestoreStep) {
	if step.After != o.Switches {
		return
	}
	o.Switches, o.Frozen = o.Switches+1, step.Kind == Freeze
	if step.Kind == OpenEmpty {
		o.Stage = max(o.Stage, Used)
	}
}
