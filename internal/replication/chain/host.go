package chain

import "example.com/catena/internal/base/protocol/cluster"

// Ticket numbers a node's log writes. Once a ticket is synced, so are all lower ones.
type Ticket uint64

// JobID pairs a request for background work with its result.
type JobID uint64

// Host carries out a replica's effects. No method blocks, and none calls back
// into the replica: results come later, as events.
type Host interface {
	// Send delivers m at most once, or loses it. The host is done with m, and
	// the slices in it, when Send returns.
	Send(to cluster.Peer, m *Message)
	// Report replaces what the membership service is told about this replica.
	Report(r cluster.Report)

	// Append logs an entry. Entries that fill a gap may come in any order.
	// The log keeps the commit point with it, for Disk.Proven.
	Append(e cluster.Entry, commit cluster.Seq) Ticket
	// SaveHistory logs h, and in the same atomic step drops every logged entry
	// that is not on h.Table.
	SaveHistory(h cluster.History) Ticket

	// Refused says that an entry has come with a payload that fails its sum.
	Refused(from cluster.Peer, at cluster.Position)
	// MemoryFailed says that the replica's own payload of an entry has changed since it was checked. The node must stop.
	MemoryFailed(at cluster.Position)

	// Committed says, at the tail alone, that this epoch's entries have committed up to at. No other member has been told yet.
	Committed(at cluster.Position)
	// Apply gives the database the next committed entry. It returns false if
	// the database has no room; the replica then offers it again at each Flush.
	Apply(e cluster.Entry) bool

	// Fetch reads consecutive entries from the start of span, as many as suit
	// one batch, from the log of source. That may be this node. The answer is
	// Replica.Fetched.
	Fetch(job JobID, source cluster.Peer, span cluster.Span)
	// FetchSnapshot copies source's database into a staging folder, replacing
	// any copy that is staged or under way. The source first flushes all it has
	// applied. The answer is Replica.SnapshotFetched.
	FetchSnapshot(job JobID, source cluster.Peer)
	// InstallSnapshot durably replaces the database with the staged snapshot.
	// The replica applies nothing until the answer, Replica.SnapshotInstalled.
	InstallSnapshot()
	// DiscardSnapshot stops a copy and deletes what is staged.
	DiscardSnapshot()

	// SetAside copies all that the log holds after a number to a file that outlasts the copy. That may be
	// more than the replica counts as held, since Replica.Lost also forgets an entry that has taken a lost one's number.
	// The answer is Replica.WasSetAside.
	SetAside(job JobID, epoch cluster.Epoch, after cluster.Seq)
	// Erase deletes the shard's database and log entries. The replica is then
	// finished and gets no more events; the host sends the Erased report.
	Erase()
}

// Disk is what a node has of a shard when a replica starts. All of it is durable.
type Disk struct {
	History cluster.History
	// Database is the last entry that the database has absorbed.
	Database cluster.Position
	// Log lists the logged entries, in order. The log may forget the ones that
	// the database has durably absorbed at any time.
	Log []cluster.Span
	// Damaged says that the database's content is lost or wrong.
	Damaged bool
	// Floor is the highest entry that the copy has had, and that the log lacks.
	Floor cluster.Seq
	// Proven is a commit point that was logged with one of the entries, or zero.
	Proven cluster.Seq
}
