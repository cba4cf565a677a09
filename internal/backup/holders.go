package backup

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"example.com/catena/internal/admin"
	"example.com/catena/internal/base/cluster"
	"example.com/catena/internal/base/sleep"
)

// remindPace is how often a command reminds some node. Each is reminded at most once in lookAgain.
const remindPace = 10 * time.Millisecond

// roundPatience is how long a command waits for all nodes at its start and its end. It can do without some.
const roundPatience = 2 * time.Second

var errNoHolder = errors.New("no node that answers has its part of the cut")

// holders knows which nodes keep a cut, and reminds them.
type holders struct {
	cluster *Cluster
	name    string
	// at has each shard's position in the cut.
	at []cluster.Position
	// finished reports whether the target durably says so of a shard.
	finished func(cluster.ShardID) bool

	stop     context.CancelFunc
	watching sync.WaitGroup

	mu    sync.Mutex
	nodes []*holder
}

// holder is a node, as last heard of.
type holder struct {
	name    cluster.NodeName
	address string
	// answers says that the last reminder got through.
	answers bool
	copies  map[cluster.ShardID]string
	// jobs counts those under way.
	jobs int
}

// watchHolders lasts until close.
func (c *Cluster) watchHolders(ctx context.Context, name string, m *Manifest, finished func(cluster.ShardID) bool) *holders {
	h := &holders{cluster: c, name: name, finished: finished}
	for _, f := range m.Shards {
		h.at = append(h.at, f.Position)
	}
	for _, n := range c.newest().Nodes {
		h.nodes = append(h.nodes, &holder{name: n.Name})
	}
	ctx, h.stop = context.WithCancel(ctx)
	tried := make(chan struct{}, len(h.nodes))
	for _, n := range h.nodes {
		h.watching.Go(func() { h.watch(ctx, n, sync.OnceFunc(func() { tried <- struct{}{} })) })
	}
	late := time.After(roundPatience)
	for range h.nodes {
		select {
		case <-tried:
		case <-late:
			return h
		}
	}
	return h
}

func (h *holders) close() {
	h.stop()
	h.watching.Wait()
}

func (h *holders) watch(ctx context.Context, n *holder, tried func()) {
	for ok := true; ok; ok = sleep.For(ctx, lookAgain) {
		h.converse(ctx, n, tried)
		h.mu.Lock()
		n.answers = false
		h.mu.Unlock()
		tried()
	}
}

// converse reminds a node for as long as one connection lasts.
func (h *holders) converse(ctx context.Context, n *holder, heard func()) {
	nodes := h.cluster.newest().Nodes
	i := slices.IndexFunc(nodes, func(known admin.Node) bool { return known.Name == n.name })
	if i < 0 {
		return
	}
	st, err := h.cluster.dialNode(ctx, nodes[i].Address, keepPath)
	if err != nil {
		return
	}
	defer st.Close()
	defer context.AfterFunc(ctx, func() { _ = st.Close() })()
	pause := min(max(lookAgain, remindPace*time.Duration(len(h.nodes))), shortCutLife/4)
	for word := (reminder{Name: h.name}); ; {
		var held []heldCut
		if st.sendCall(word) != nil || st.expectCall(&held, callTimeout) != nil {
			return
		}
		copies := map[cluster.ShardID]string{}
		word.Drop = nil
		for _, cut := range held {
			if int(cut.Shard) >= len(h.at) || cut.Position != h.at[cut.Shard] || h.finished(cut.Shard) {
				word.Drop = append(word.Drop, cut.Copy)
			} else {
				copies[cut.Shard] = cut.Copy
			}
		}
		h.mu.Lock()
		n.address, n.answers, n.copies = nodes[i].Address, true, copies
		h.mu.Unlock()
		if heard(); !sleep.For(ctx, pause) {
			return
		}
	}
}

// choice is a holder's copy of a shard. done must follow its job.
type choice struct {
	node          *holder
	address, copy string
}

// choose prefers the nodes that answer, then those that have failed the least, then the copy that is named, then the least busy.
// It returns a lostError if no node can have the shard.
func (h *holders) choose(shard cluster.ShardID, copy string, failures map[*holder]int) (choice, error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	able := slices.DeleteFunc(slices.Clone(h.nodes), func(n *holder) bool { return n.copies[shard] == "" })
	if len(able) == 0 {
		if !slices.ContainsFunc(h.nodes, func(n *holder) bool { return !n.answers }) {
			return choice{}, finalErr(lostErr(errNoHolder))
		}
		return choice{}, errNoHolder
	}
	n := slices.MinFunc(able, func(a, b *holder) int {
		return cmp.Or(trueFirst(a.answers, b.answers), cmp.Compare(failures[a], failures[b]),
			trueFirst(a.copies[shard] == copy, b.copies[shard] == copy), cmp.Compare(a.jobs, b.jobs))
	})
	n.jobs++
	return choice{n, n.address, n.copies[shard]}, nil
}

func trueFirst(a, b bool) int {
	switch {
	case a == b:
		return 0
	case a:
		return -1
	}
	return 1
}

func (h *holders) done(c choice) {
	h.mu.Lock()
	defer h.mu.Unlock()
	c.node.jobs--
}

// reachable reports whether a node that answers has the shard.
func (h *holders) reachable(shard cluster.ShardID) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return slices.ContainsFunc(h.nodes, func(n *holder) bool { return n.answers && n.copies[shard] != "" })
}

// releaseCut has the nodes drop a cut. One that does not hear it does so in its own time.
func (c *Cluster) releaseCut(ctx context.Context, word reminder) {
	word.Release = true
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), roundPatience)
	defer cancel()
	var telling sync.WaitGroup
	defer telling.Wait()
	for _, n := range c.newest().Nodes {
		telling.Go(func() {
			if st, err := c.dialNode(ctx, n.Address, keepPath); err == nil {
				defer st.Close()
				_ = errors.Join(st.sendCall(word), st.expectCall(new([]heldCut), roundPatience))
			}
		})
	}
}
