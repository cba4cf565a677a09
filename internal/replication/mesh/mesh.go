// Package mesh links a node to the other members of its chains. All chains
// between two nodes share one stream in each direction, so their messages are
// batched together. A receiver never blocks on a chain, so one stalled chain
// cannot hold up another, and any byte on a stream shows that its sender lives.
//
// A node owes each neighbour a byte in every tick. A link with nothing else to
// send pays with a beat, which also excuses it until its own tick in the next round. Neighbours
// own different ticks, so one of them always expects a byte, and
// a node's death is noticed as soon as if it sent to all.
package mesh

import (
	"cmp"
	"context"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/catena/internal/base/cpu/rounds"
	"example.com/catena/internal/base/memory/buffer"
	"example.com/catena/internal/base/memory/ledger"
	"example.com/catena/internal/base/net/transport"
	"example.com/catena/internal/base/protocol/cluster"
)

// Path is where a node accepts links.
const Path = "/internal/link"

const (
	// TickEvery is how often Tick must be called.
	TickEvery = cluster.Tick / 2
	// A neighbour is cut off after this many ticks without a byte from it, until SetSilence says otherwise.
	// Counting ticks rather than time means that a node which was itself paused
	// accuses nobody.
	SilentTicks = 8
	// A busy link can leave two ticks between bytes.
	leastSilentTicks = 3
	// An idle link sends a beat at least once in this many ticks. A cut of that link alone is found so much later.
	// The beat after a lost one must come before the limit on silence, since older kernels resend too late.
	longestRound = SilentTicks - 2
	// A new neighbour may hear of the chain later than we did.
	NewcomerTicks = 20
	// A link to a peer that is no neighbour is closed after this long unused.
	unusedTicks = 400
)

// Options connect a mesh to its node.
type Options struct {
	Network *transport.Network
	Rounds  *rounds.Pool
	Self    cluster.Peer
	// Map returns the newest map, or nil.
	Map func() *cluster.Map
	// QueueLimit bounds the bytes waiting for one peer. Further messages are lost.
	QueueLimit int
	// Memory, if set, is charged with those bytes.
	Memory *ledger.Account
	// Deliver takes a message, which it may keep only if it holds the buffer. It must not block.
	Deliver func(from cluster.Peer, shard cluster.ShardID, message []byte, in *buffer.Buffer)
	// Reset says that messages to a peer may have been lost, and that the link works again.
	Reset func(cluster.Peer)
	// CutChanged says that Cut or Reached has a new answer.
	CutChanged func()
	Logger     *slog.Logger
}

// Mesh is a node's links.
type Mesh struct {
	Options
	ctx    context.Context
	began  time.Time
	writes atomic.Uint64
	delay  atomic.Int64

	// links is replaced as a whole, under mu, so that Send takes no lock.
	links atomic.Pointer[map[cluster.Peer]*link]
	mu    sync.Mutex
	// ticks counts the calls of Tick, and round is how many pass between an idle link's beats.
	ticks, round int
	silentTicks  int
	onTrial      bool
	// untold lists the cuts that the echoes carry, along with trouble. See SetUnheard.
	untold  []cluster.RunID
	trouble cluster.Trouble
}

// New returns a mesh whose links last until ctx ends.
func New(ctx context.Context, o Options) *Mesh {
	m := &Mesh{Options: o, ctx: ctx, began: time.Now(), silentTicks: SilentTicks}
	m.links.Store(&map[cluster.Peer]*link{})
	return m
}

// Send queues a message, which is what encode appends. It never blocks.
func (m *Mesh) Send(to cluster.Peer, shard cluster.ShardID, encode func([]byte) []byte) {
	l := m.link(to)
	l.noteSent(l.sender.Send(shard, encode))
}

// SendParts is as that of a transport.Sender.
func (m *Mesh) SendParts(to cluster.Peer, shard cluster.ShardID, encode func([]byte) []byte, parts [][]byte, in buffer.Retained) {
	l := m.link(to)
	l.noteSent(l.sender.SendParts(shard, encode, parts, in))
}

// SendLater is Send for a message that goes with the next other one, or at the next Tick.
func (m *Mesh) SendLater(to cluster.Peer, shard cluster.ShardID, encode func([]byte) []byte) {
	l := m.link(to)
	l.noteSent(l.sender.SendLater(shard, encode))
}

// Writes counts the writes to the links' sockets.
func (m *Mesh) Writes() uint64 { return m.writes.Load() }

// SetNeighbours names the peers to watch: those that share a chain with this node.
func (m *Mesh) SetNeighbours(peers map[cluster.Peer]bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.round = min(len(peers), longestRound)
	for i, p := range slices.SortedFunc(maps.Keys(peers), byName) {
		m.linkLocked(p).phase = i % m.round
	}
	for p, l := range *m.links.Load() {
		l.setNeighbour(peers[p])
	}
}

// SetSilence says how long a neighbour may be silent before it is cut off.
func (m *Mesh) SetSilence(d time.Duration) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.silentTicks = max(int(d/TickEvery), leastSilentTicks)
}

// Cut lists the neighbours that are silent or refuse connections.
func (m *Mesh) Cut() []cluster.Peer {
	return m.peers(func(l *link) bool { return l.neighbour && (l.silent || l.refused.Load()) })
}

// peers lists, by name, those with such a link.
func (m *Mesh) peers(such func(*link) bool) (peers []cluster.Peer) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for p, l := range *m.links.Load() {
		if such(l) {
			peers = append(peers, p)
		}
	}
	slices.SortFunc(peers, byName)
	return peers
}

func byName(a, b cluster.Peer) int { return cmp.Compare(a.Node, b.Node) }

// Tick keeps idle links audible, notes silent ones and closes unused ones.
func (m *Mesh) Tick() {
	changed := false
	m.mu.Lock()
	m.ticks++
	for p, l := range *m.links.Load() {
		wasSilent, wasReached := l.silent, l.way.reached
		if l.tick(); l.streamIsDead() {
			l.redial()
		}
		l.sendEcho()
		l.sender.Flush()
		l.silent = l.quiet >= m.silentTicks
		l.way.reached = l.checked() && l.way.works(m.silentTicks)
		changed = changed || l.neighbour && wasSilent != l.silent || wasReached != l.way.reached
		if l.unused > unusedTicks {
			l.close()
			m.editLinks(func(links map[cluster.Peer]*link) { delete(links, p) })
		}
	}
	m.mu.Unlock()
	m.followDelay()
	if changed {
		m.CutChanged()
	}
}

func (m *Mesh) link(p cluster.Peer) *link {
	if l := (*m.links.Load())[p]; l != nil {
		return l
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.linkLocked(p)
}

func (m *Mesh) linkLocked(p cluster.Peer) *link {
	l := (*m.links.Load())[p]
	if l == nil {
		l = newLink(m, p)
		m.editLinks(func(links map[cluster.Peer]*link) { links[p] = l })
	}
	return l
}

func (m *Mesh) editLinks(edit func(map[cluster.Peer]*link)) {
	links := maps.Clone(*m.links.Load())
	edit(links)
	m.links.Store(&links)
}
