package store

import (
	"sync/atomic"

	"example.com/catena/internal/storage/store/engine"
)

// Env is what a node's shards share: their engine, and the cluster's settings. It is safe for concurrent use.
type Env struct {
	*engine.Env
	// slice is sliceWork. Tests lower it.
	slice int

	shards       atomic.Int64
	awaitRestore atomic.Bool
	expired      atomic.Uint64
}

// NewEnv starts an engine for the shards. Close must follow.
func NewEnv(o engine.Options) (*Env, error) {
	e, err := engine.NewEnv(o)
	if err != nil {
		return nil, err
	}
	return &Env{Env: e, slice: sliceWork}, nil
}

// SetShards gives the number of shards in the cluster. No call is served before it is known.
func (e *Env) SetShards(n int) { e.shards.Store(int64(n)) }
