package store

import (
	"cmp"

	"example.com/catena/internal/base/memory/ledger"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/storage/store/arena"
	"example.com/catena/internal/storage/store/engine"
)

// NewMediumEnv returns an Env for OpenOn alone, which needs no Close. Its tables have no budget. Unless
// sliceRows is zero, a call counts as long after so many rows.
func NewMediumEnv(pool *arena.Pool, l *ledger.Ledger, sliceRows int, fatal func(error)) *Env {
	return &Env{Env: engine.NewMediumEnv(pool, l, fatal), slice: cmp.Or(sliceRows*rowWork, sliceWork)}
}

// OpenOn is Open for a medium. The shard takes InstallOn for Install and Close for Erase, and sends no Checkpoint.
func (e *Env) OpenOn(m engine.Medium, id cluster.ShardID, wake func()) (*Shard, error) {
	s := e.newShard("", id, wake)
	return s, s.AttachMedium(m, s.startTables)
}

// InstallOn replaces the shard's whole state with that of another medium.
func (s *Shard) InstallOn(m engine.Medium) error {
	if err := s.detach(); err != nil {
		return err
	}
	return s.AttachMedium(m, s.startTables)
}

// Issued returns the last version that a head's executor has given a record. Unlike other methods, it may be called with a reply.
func (s *Shard) Issued() wire.Version { return s.overlay.Meta.Version }

// Evict frees some cache, as a budget would, and reports whether there was any.
func (s *Shard) Evict() bool { return s.usable() && s.evict() }
