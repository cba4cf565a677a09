package control

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"example.com/catena/internal/admin"
	"example.com/catena/internal/backup/format"
	"example.com/catena/internal/backup/protocol"
	"example.com/catena/internal/backup/retry"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/sleep"
)

// remindPace is how often a command reminds some node. Each is reminded at most once in lookAgain.
const remindPace = 10 * time.Millisecond

// ErrNoHolder says that a shard's part of a kept cut is out of reach.
var ErrNoHolder = errors.New("no node that answers has its part of the cut")

// Holders knows which nodes keep a cut, and reminds them.
type Holders struct {
	cluster *Cluster
	name    string
	// at has each shard's position in the cut.
	at []cluster.Position
	// finished reports whether the target durably says so of a shard.
	finished func(cluster.ShardID) bool

	stop     context.CancelFunc
	watching sync.WaitGroup

	mu    sync.Mutex
	Nodes []*Holder
}

// Holder is a node, as last heard of.
type Holder struct {
	name    cluster.NodeName
	address string
	// answers says that the last reminder got through.
	answers bool
	copies  map[cluster.ShardID]string
	// jobs counts those under way.
	jobs int
}

// WatchHolders lasts until close.
func (c *Cluster) WatchHolders(ctx context.Context, name string, m *format.Manifest, finished func(cluster.ShardID) bool) *Holders {
	h := &Holders{cluster: c, name: name, finished: finished}
	for _, f := range m.Shards {
		h.at = append(h.at, f.Position)
	}
	for _, n := range c.Newest().Nodes {
		h.Nodes = append(h.Nodes, &Holder{name: n.Name})
	}
	ctx, h.stop = context.WithCancel(ctx)
	tried := make(chan struct{}, len(h.Nodes))
	for _, n := range h.Nodes {
		h.watching.Go(func() { h.watch(ctx, n, sync.OnceFunc(func() { tried <- struct{}{} })) })
	}
	late := time.After(retry.RoundPatience)
	for range h.Nodes {
		select {
		case <-tried:
		case <-late:
			return h
		}
	}
	return h
}

// Close stops reminding the nodes, and waits for that.
func (h *Holders) Close() {
	h.stop()
	h.watching.Wait()
}

func (h *Holders) watch(ctx context.Context, n *Holder, tried func()) {
	for ok := true; ok; ok = sleep.For(ctx, lookAgain) {
		h.converse(ctx, n, tried)
		h.mu.Lock()
		n.answers = false
		h.mu.Unlock()
		tried()
	}
}

// converse reminds a node for as long as one connection lasts.
func (h *Holders) converse(ctx context.Context, n *Holder, heard func()) {
	nodes := h.cluster.Newest().Nodes
	i := slices.IndexFunc(nodes, func(known admin.Node) bool { return known.Name == n.name })
	if i < 0 {
		return
	}
	st, err := h.cluster.dialNode(ctx, nodes[i].Address, protocol.KeepPath)
	if err != nil {
		return
	}
	defer st.Close()
	defer context.AfterFunc(ctx, func() { _ = st.Close() })()
	pause := min(max(lookAgain, remindPace*time.Duration(len(h.Nodes))), protocol.ShortCutLife/4)
	for word := (protocol.Reminder{Name: h.name}); ; {
		var held []protocol.HeldCut
		if st.SendCall(word) != nil || st.ExpectCall(&held, retry.CallTimeout) != nil {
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

// Choice is a holder's copy of a shard. done must follow its job.
type Choice struct {
	Node          *Holder
	Address, Copy string
}

// Choose prefers the nodes that answer, then those that have failed the least, then the copy that is named, then the least busy.
// It returns a LostError if no node can have the shard.
func (h *Holders) Choose(shard cluster.ShardID, copy string, failures map[*Holder]int) (Choice, error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	able := slices.DeleteFunc(slices.Clone(h.Nodes), func(n *Holder) bool { return n.copies[shard] == "" })
	if len(able) == 0 {
		if !slices.ContainsFunc(h.Nodes, func(n *Holder) bool { return !n.answers }) {
			return Choice{}, retry.Final(Lost(ErrNoHolder))
		}
		return Choice{}, ErrNoHolder
	}
	n := slices.MinFunc(able, func(a, b *Holder) int {
		return cmp.Or(trueFirst(a.answers, b.answers), cmp.Compare(failures[a], failures[b]),
			trueFirst(a.copies[shard] == copy, b.copies[shard] == copy), cmp.Compare(a.jobs, b.jobs))
	})
	n.jobs++
	return Choice{n, n.address, n.copies[shard]}, nil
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

// Done ends the job for which Choose has chosen a node.
func (h *Holders) Done(c Choice) {
	h.mu.Lock()
	defer h.mu.Unlock()
	c.Node.jobs--
}

// Reachable reports whether a node that answers has the shard.
func (h *Holders) Reachable(shard cluster.ShardID) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return slices.ContainsFunc(h.Nodes, func(n *Holder) bool { return n.answers && n.copies[shard] != "" })
}

// ReleaseCut has the nodes drop a cut. One that does not hear it does so in its own time.
func (c *Cluster) ReleaseCut(ctx context.Context, word protocol.Reminder) {
	word.Release = true
	c.tellNodes(ctx, word)
}

// tellNodes does without those that do not answer at once.
func (c *Cluster) tellNodes(ctx context.Context, word protocol.Reminder) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), retry.RoundPatience)
	defer cancel()
	var telling sync.WaitGroup
	defer telling.Wait()
	for _, n := range c.Newest().Nodes {
		telling.Go(func() {
			if st, err := c.dialNode(ctx, n.Address, protocol.KeepPath); err == nil {
				defer st.Close()
				_ = errors.Join(st.SendCall(word), st.ExpectCall(new([]protocol.HeldCut), retry.RoundPatience))
			}
		})
	}
}
