package agent

import (
	"sync/atomic"
	"testing"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/membership/feed"
)

// layoutMemory keeps only the layout, and tells of each that it stores.
type layoutMemory struct {
	layout atomic.Uint64
	stored chan cluster.Layout
}

func (*layoutMemory) Facts() cluster.Facts           { return cluster.Facts{} }
func (*layoutMemory) StoreFacts(cluster.Facts) error { return nil }
func (*layoutMemory) Origins() cluster.Origins       { return nil }
func (*layoutMemory) Joined() cluster.Generation     { return 0 }
func (m *layoutMemory) Layout() cluster.Layout       { return cluster.Layout(m.layout.Load()) }

func (m *layoutMemory) StoreLayout(l cluster.Layout) error {
	m.layout.Store(uint64(l))
	m.stored <- l
	return nil
}

func TestANodeStoresEachLayoutAndRegistersWithTheOneFromBeforeItsRun(t *testing.T) {
	b := cluster.Binding{Cluster: "c", Settings: cluster.Settings{Shards: 1}}
	p, memory := newPeer(t, "a", b), &layoutMemory{stored: make(chan cluster.Layout, 1)}
	memory.layout.Store(7)
	options := p.options
	options.Memory, options.Memos = memory, func() []cluster.Memo { return nil }
	p.Agent = New(options)
	p.run(t)

	moving := &cluster.Config{Epoch: 3, Open: true, Count: 1, Spell: 1, SpellIn: 3, Members: []cluster.Member{{Peer: options.Registration.Peer}}}
	if err := p.updated(&feed.Update{Delta: cluster.Delta{Cluster: b.Cluster, Version: 3, Settings: b.Settings, Shards: []*cluster.Config{moving}}}); err != nil {
		t.Fatal(err)
	}
	if stored := <-memory.stored; stored == 0 || stored != cluster.Layout(0).With(moving) {
		t.Errorf("the node stores the layout %d", stored)
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.leader = &link{}
	if r := p.registration(); r.Layout != 7 {
		t.Errorf("the node registers with the layout %d", r.Layout)
	}
	p.leader = nil
}

// factsMemory keeps each write of the facts.
type factsMemory struct {
	layoutMemory
	writes []cluster.Facts
}

func (m *factsMemory) Facts() cluster.Facts { return m.writes[len(m.writes)-1] }

func (m *factsMemory) StoreFacts(f cluster.Facts) error {
	m.writes = append(m.writes, f)
	return nil
}

func TestAllFactsOfAMapTakeOneWrite(t *testing.T) {
	m := &cluster.Map{Version: 3, Settings: cluster.Settings{Shards: 1}, Shards: []*cluster.Config{{Count: 1}},
		Nodes: map[cluster.NodeName]cluster.Node{"a": {Run: 1, Address: "a:1", Rack: "r1"}, "b": {Run: 1, Address: "b:1", Rack: "r2"}}}
	memory := &factsMemory{writes: make([]cluster.Facts, 1)}
	for range 2 {
		if err := store(memory, m); err != nil {
			t.Fatal(err)
		}
	}
	if f := memory.Facts(); len(memory.writes) != 2 || f.Racks != 2 || f.Count != 1 || f.Removals.Version != 3 || len(f.Addresses) != 2 {
		t.Errorf("the writes are %+v", memory.writes[1:])
	}
}
