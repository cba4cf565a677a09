// Package group keeps the membership service's log on Raft. It knows nothing
// of what the entries mean.
//
// Raft assumes that a disk never forgets, and a member cannot tell whether its
// own has. So at every start:
//
//  1. Before it runs Raft, it asks all other members for their term and last
//     position. An entry that the leader commits meanwhile serves as well.
//  2. It stores a term one above the highest, with its vote spent. The highest
//     position is its floor. If all answered, and one of them leads in the highest
//     term, it spends its vote in that term instead.
//     It then moves to the next only if the leader counts on entries that it lacks.
//  3. Until its log reaches the floor it does not campaign, and votes only for
//     candidates at or past the floor. If nobody wins, it asks again.
//
// No wait stands in for an answer: an entry is on a bare majority, of which all
// but the absent member may have forgotten it. Only an operator can excuse a member.
// That member loses its seat, and starts a new one from an empty log when it returns.
//
// An empty folder is just the oldest disk. A cluster is founded only when every
// peer says that its folder is empty too.
package group

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"example.com/catena/internal/base/net/transport"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/release"
	"example.com/catena/internal/base/wake"
)

const (
	// A leader sends a heartbeat each tick, and is challenged after one to two times electionTicks.
	tick          = 40 * time.Millisecond
	electionTicks = 10
	// slowestTick is as far as a slow disk or late messages stretch the ticks. Its heartbeats
	// still come in time for members whose disks are quick.
	slowestTick = 200 * time.Millisecond

	// entryOverhead makes many small entries call for a snapshot too.
	entryOverhead = 1 << 10
)

// ErrNotLeader reports that a call needs the leader, and this member is not it.
var ErrNotLeader = errors.New("this member is not the leader")

// Options describe one member.
type Options struct {
	Name    string
	Dir     string
	Address string
	// Peers is sorted and includes Address. After the founding it is only where
	// the member starts to look for the others.
	Peers    []string
	Settings cluster.Settings
	// FirstLevel, if not nil, is the highest level at which this member founds a cluster.
	FirstLevel *release.Level
	// SnapshotAfter is how many bytes of entries call for a snapshot.
	SnapshotAfter int
	FS            vfs.FS
	Network       *transport.Network
	Logger        *slog.Logger
	// OutOfSpace, if not nil, reports whether a write to FS is likely to wait for space.
	OutOfSpace func() bool
	// Hears, if not nil, says which storage nodes reach this member.
	Hears func(asked []cluster.NodeName) Hearing
}

// Update is one step of the committed log. Its parts apply in the order of the fields.
type Update struct {
	// Restore replaces the state with Snapshot, which is empty for a new cluster.
	// The first update has it.
	Restore  bool
	Snapshot []byte
	Entries  [][]byte
	// Roster is the newest that is known to be committed, which may be ahead of the entries.
	Roster Roster
	// Leading is the term in which this member leads, once it has been given
	// every entry of earlier terms. Otherwise it is zero.
	Leading uint64
	// Begun is the last term in which this process has known a leader, itself included,
	// while one of that leader's own proposals was committed. It is zero before the first.
	Begun uint64
	// Compact, if not nil, wants the state as it is after this update.
	Compact func(state []byte)
}

// Group is one member's part in the Raft group.
type Group struct {
	options Options
	run     uint64
	disk    *disk
	client  *http.Client
	updates chan Update
	inbox   chan delivery
	wake    wake.Flag
	workers sync.WaitGroup
	// leastTick is a time.Duration.
	leastTick atomic.Int64
	// contact changes under the mutex.
	contact atomic.Pointer[contact]

	// These belong to the goroutine of Run.
	applied       position
	members       raftpb.ConfState
	sinceSnapshot int
	// proposedIn is the term of the last proposal that was applied, and begun is Update.Begun.
	proposedIn, begun uint64

	mu sync.Mutex
	// node is nil until the start rule has been met.
	node *raft.RawNode
	// leading is Update.Leading. Only the goroutine of Run writes it.
	leading  uint64
	id       uint64
	tick     time.Duration
	tickedAt time.Time
	floor    position
	// rejoined is the term of the leader that the start left in place, or zero.
	rejoined   uint64
	rejoinedAt time.Time
	// overrated is set once that leader has counted on entries that the disk has forgotten.
	overrated bool
	// roster is the one at the applied entry, and newest the latest heard of.
	roster, newest Roster
	addresses      map[uint64]string
	outboxes       map[uint64]*outbox
	compaction     func() error
	freshEntries   map[string]wake.Flag
	gaps           gaps
	// ended is a leader whose port was found closed. It is zero once any leader is heard.
	ended uint64
	// caller is the last member that sent messages.
	caller string
	// unseated is set once the others address a later seat than this run's.
	unseated bool
	// waitingFor says why the member cannot start Raft, or cannot get past its floor.
	waitingFor    string
	excused       map[string]bool
	lastHeard     map[string]*Answer
	incompatible  map[string]string
	lastComplaint string
}

// Tolerate makes this member wait at least that long, within limits, before it
// challenges a silent leader or gives up leading.
func (g *Group) Tolerate(silence time.Duration) {
	g.leastTick.Store(int64(ElectionTimeout(silence) / electionTicks))
}

// ElectionTimeout is the least time for which a member goes without a leader before it campaigns, after Tolerate.
func ElectionTimeout(silence time.Duration) time.Duration {
	return min(max(silence, electionTicks*tick), electionTicks*slowestTick)
}

// Open locks and reads the member's folder.
func Open(o Options) (*Group, error) {
	d, err := openDisk(o.FS, o.Dir, o.Logger)
	if err != nil {
		return nil, err
	}
	g := &Group{
		options: o, run: rand.Uint64(), disk: d, client: o.Network.HTTPClient(), tick: tick, waitingFor: "starting",
		updates: make(chan Update, 16), inbox: make(chan delivery, maxDeliveries), wake: wake.New(),
		addresses: map[uint64]string{}, outboxes: map[uint64]*outbox{}, freshEntries: map[string]wake.Flag{},
		excused: map[string]bool{}, lastHeard: map[string]*Answer{}, incompatible: map[string]string{},
	}
	g.contact.Store(&contact{zero: time.Now(), until: time.Now()})
	return g, nil
}

// Close releases the folder, after Run has returned.
func (g *Group) Close() {
	g.client.CloseIdleConnections()
	g.disk.close()
}

// Cluster returns the cluster's ID, which is empty until the folder has one.
func (g *Group) Cluster() cluster.ID {
	if charter := g.disk.standing().Charter; charter != nil {
		return charter.Cluster
	}
	return ""
}

// Settings returns those that the cluster was founded with. It may be called from the first update on.
func (g *Group) Settings() cluster.Settings { return g.disk.standing().Charter.Settings }

// FirstLevel is like Settings.
func (g *Group) FirstLevel() release.Level { return g.disk.standing().Charter.Level }

// Updates must be read promptly, since Raft waits while it is full.
func (g *Group) Updates() <-chan Update { return g.updates }

// Propose appends an entry if this member still leads in term. The entry comes
// back in an update, in order, unless the lead is lost first.
func (g *Group) Propose(term uint64, data []byte) error {
	kind, body := pack(data, g.disk.standing().Pinned)
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.node == nil || g.node.BasicStatus().Term != term {
		return ErrNotLeader
	}
	return g.proposeLocked(kind, body)
}

func (g *Group) proposeLocked(kind byte, data []byte) error {
	// With forwarding off and no limit on uncommitted entries, Raft refuses only unless it leads, or while it hands over.
	if g.node == nil || g.node.Propose(append([]byte{kind}, data...)) != nil {
		return ErrNotLeader
	}
	g.wake.Raise()
	return nil
}

// HandOver asks the member at address to take the lead, if this one has it.
func (g *Group) HandOver(address string) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if id := g.roster.id(address); id != 0 && g.leadsLocked() {
		g.node.TransferLeader(id)
		g.wake.Raise()
	}
}

func (g *Group) commitFreshEntry(ctx context.Context) error {
	nonce, committed := strconv.FormatUint(rand.Uint64(), 36), wake.New()
	g.mu.Lock()
	g.freshEntries[nonce] = committed
	err := g.proposeLocked(kindFresh, []byte(nonce))
	g.mu.Unlock()
	if err == nil {
		select {
		case <-committed:
		case <-ctx.Done():
			err = ctx.Err()
		}
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	delete(g.freshEntries, nonce)
	return err
}
