package replica

import (
	"context"
	"io"
	"iter"
	"time"

	"example.com/catena/internal/base/fair"
	"example.com/catena/internal/base/protocol/changes"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/replication/bulk"
	"example.com/catena/internal/replication/chain"
	"example.com/catena/internal/replication/wal"
	"example.com/catena/internal/storage/store"
	"example.com/catena/internal/storage/store/engine"
	"example.com/catena/internal/storage/store/ids"
	"example.com/catena/internal/storage/store/packs"
	"example.com/catena/internal/storage/store/record"
)

// Machine is where the replicas get their time, their threads and their disk. A node has
// real ones (see Real). The simulator has models, so a step or a job must use no other.
type Machine struct {
	Scheduler Scheduler
	Log       Log
	Stores    Stores
	Copier    Copier
	Space     Space
}

// Scheduler runs steps and jobs. Only a job may wait.
type Scheduler interface {
	Now() time.Time
	// Cores is how many of them can run at once.
	Cores() int
	// NewTask returns the task that runs a shard's steps.
	NewTask(shard cluster.ShardID, run func(now time.Time)) Task
	// AddCalls changes the number of calls in progress.
	AddCalls(n int)
	// AdmitBulk is as background.Inflow.Admit.
	AdmitBulk(now time.Time, bytes, others int, pressure float64) time.Duration
	Go(job func())
	// After calls f, which must not wait, unless stop comes first and returns true.
	After(d time.Duration, f func()) (stop func() bool)
	Sleep(d time.Duration)
	// Receive waits until it has received from c, or ctx has ended.
	Receive(ctx context.Context, c <-chan struct{})
}

// Task is as a rounds.Task.
type Task interface {
	Wake()
	WakeLast()
	Stop()
}

// Log is as a wal.Log.
type Log interface {
	Shards() []cluster.ShardID
	Shard(id cluster.ShardID) ShardLog
	Await(t chain.Ticket)
}

// ShardLog is as a wal.Shard.
type ShardLog interface {
	Notify(wake func())
	Synced() chain.Ticket
	Held() (cluster.History, []cluster.Span)
	Floor() cluster.Seq
	Proven() cluster.Seq
	Committed(seq cluster.Seq)
	Append(e cluster.Entry) chain.Ticket
	AppendDrafting(e cluster.Entry, values []packs.Value) chain.Ticket
	SaveHistory(h cluster.History) chain.Ticket
	Absorbed(seq cluster.Seq)
	WantsFlush() bool
	DraftEnded() (ended, flushNear bool)
	Losses() []wal.Loss
	Erase() chain.Ticket
	Disown(disowned bool) chain.Ticket
	Disowned() bool
}

// Stores has the shards' folders. The methods that name a shard may wait for the disk.
type Stores interface {
	Configure(settings cluster.Settings)
	// Starved reports whether a shard waits for room in the tables.
	Starved() bool
	// MaySave is as that of a store.Env.
	MaySave(now time.Time, taken int) bool
	// Folders lists the shards that had one when the node started.
	Folders() []cluster.ShardID
	// Listed and SetListed are the catalog.
	Listed(shard cluster.ShardID) bool
	SetListed(shard cluster.ShardID, listed bool) error
	// Expect and Open are as those of a store.Env.
	Expect(shard cluster.ShardID, least cluster.Seq) error
	Open(shard cluster.ShardID, wake func()) (Store, error)
	HasFolder(shard cluster.ShardID) bool
	// SetAside durably stores entries in a file of that name, outside the shard's folder.
	SetAside(shard cluster.ShardID, name string, entries iter.Seq2[cluster.Entry, error]) error
	// Stage copies the source's database, with the entries up to least or more, into the shard's folder, and to tally. The room for it is claimed until ctx ends.
	Stage(ctx context.Context, shard cluster.ShardID, source cluster.Peer, least cluster.Seq, tally io.Writer) (Snapshot, error)
}

// Snapshot is a copy of a database that is staged.
type Snapshot interface {
	At() cluster.Position
	Replace(db Store) error
	Discard() error
}

// Store is as a store.Shard.
type Store interface {
	Execute(calls []store.Call, now store.Now, reply func(*store.Call, []byte)) (_ store.Proposal, used int)
	ExecuteRecord(record record.Record, now store.Now) (store.Proposal, error)
	MayExecute() bool
	Sweeping() bool
	Arrears() store.Arrears
	SeeTime(now time.Time) (due bool)
	OverlaySize() int
	DropUncommitted() (waiting []store.Call)
	Crossing() bool
	Waiting() (calls, bytes int)
	Pending() store.Pending

	Configure(c *cluster.Config)
	ExecuteMove(now store.Now) store.Proposal
	Moving(tick bool) bool
	InDoubt() bool
	Forfeited() cluster.RangeTable
	KeepsForfeited() bool
	Spell() cluster.Spell
	MoveStatus() store.MoveStatus
	BeginMove(r cluster.HashRange, to cluster.ShardID) error
	CancelMove()
	OpenLostRanges()
	Check() record.Check
	RequireChecked() error
	Read(calls []store.Call, reply func(*store.Call, []byte)) (used, work int)

	Parked() (calls, bytes int)
	ParkedPartitions() int
	HasParked(partition fair.Key) bool
	Latched(visit func(*store.Call))
	Warmed() []store.Call
	Forget(call *store.Call)

	Apply(e cluster.Entry) bool
	Applied() cluster.Position
	Origin() record.Origin
	Backlog() (_ changes.ArchiveID, behind bool)
	Locks() record.Locks
	Checked() ids.Millis
	HasFeed() bool
	FeedSettings() cluster.FeedSettings
	Ranges() cluster.RangeTable
	Flush()
	FlushIfNear(logNear bool)
	Poll()
	Durable() cluster.Position
	Outline() engine.Outline
	Capture() *engine.Capture

	Damaged() bool
	Condemn()
	Erase() error
	Close() error
}

// Copier reads entries from any node's log, as a bulk.Client does.
type Copier interface {
	Entries(ctx context.Context, source cluster.Peer, shard cluster.ShardID, span cluster.Span) (bulk.Batch, error)
}

// Space is as a space.Account.
type Space interface {
	Disk() *cluster.Disk
	Logged(bytes int)
}

// Sizes are in bytes. With tiny ones a short run reaches the paths that otherwise take a heavy load.
type Sizes struct {
	Chain chain.Limits
	// Step is a step's budget, and Lag how far a member that nobody reads may fall behind.
	Step, Lag int
	// MostShare bounds a replica's share of each account.
	MostShare int
}

// UsualSizes are those of a node.
var UsualSizes = Sizes{Chain: chain.UsualLimits, Step: stepBudget, Lag: maxLag, MostShare: maxShare}

// Observer is told what the simulator needs to check a replica. It must change nothing.
type Observer interface {
	// Began gives the state machine of a new copy, and Configured what that is about to be given.
	Began(shard cluster.ShardID, c *chain.Replica)
	Configured(c *cluster.Config)
}
