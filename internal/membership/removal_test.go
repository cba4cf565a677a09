package membership

import (
	"errors"
	"sync/atomic"
	"testing"

	"example.com/catena/internal/admin"
	"example.com/catena/internal/base/protocol/cluster"
)

// memory is a folder that keeps only the facts.
type memory struct {
	facts atomic.Value
	full  atomic.Bool
}

func (*memory) Layout() cluster.Layout           { return 0 }
func (*memory) StoreLayout(cluster.Layout) error { return nil }
func (*memory) Origins() cluster.Origins         { return nil }
func (*memory) Joined() cluster.Generation       { return 0 }

func (m *memory) Facts() cluster.Facts {
	f, _ := m.facts.Load().(cluster.Facts)
	return f
}

func (m *memory) StoreFacts(f cluster.Facts) error {
	if m.full.Load() {
		return errors.New("the disk is full")
	}
	m.facts.Store(f)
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
