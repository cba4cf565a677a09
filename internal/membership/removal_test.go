package membership

import (
	"errors"
	"sync/atomic"
	"testing"

	"example.com/catena/internal/admin"
	"example.com/catena/internal/base/protocol/cluster"
)

// memory is a folder that keeps only removals.
type memory struct {
	removals atomic.Value
	full     atomic.Bool
}

func (*memory) Racks() int                             { return 0 }
func (*memory) Addresses() cluster.Addresses           { return nil }
func (*memory) StoreAddresses(cluster.Addresses) error { return nil }
func (*memory) StoreRacks(int) error                   { return nil }
func (*memory) Count() int                             { return 0 }
func (*memory) StoreCount(int) error                   { return nil }
func (*memory) Layout() cluster.Layout                 { return 0 }
func (*memory) StoreLayout(cluster.Layout) error       { return nil }
func (*memory) Origins() cluster.Origins               { return nil }
func (*memory) Joined() cluster.Generation             { return 0 }

func (m *memory) Removals() cluster.Removals {
	r, _ := m.removals.Load().(cluster.Removals)
	return r
}

func (m *memory) StoreRemovals(r cluster.Removals) error {
	if m.full.Load() {
		return errors.New("the disk is full")
	}
	m.removals.Store(r)
	return nil
}

func TestRemoveFailsUntilTheNodesHaveStoredIt(t *testing.T) {
	r := startRig(t)
	check(t, r.admin.Drain(t.Context(), "n3"))
	r.await("the node is drained", func(s *admin.Status) bool { return s.Whole && s.Nodes[3].NeededBy == 0 })
	r.nodes[1].memory.full.Store(true)
	wantError(t, r.admin.Remove(t.Context(), "n3"), "nodes have stored that")
	r.nodes[1].memory.full.Store(false)
	check(t, r.admin.Remove(t.Context(), "n3"))
}
