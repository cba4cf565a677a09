package sim

// Counter is a kind of step that a run counts, to show which paths it reached.
type Counter int

// The counters.
const (
	Events Counter = iota
	Steps
	Messages
	DiskLimits
	Faults
	LostDisks
	DamagedDatabases
	Epochs
	Seals
	Assemblies
	AssembledEntries
	Commits
	WritesAnswered
	ReplaysAnswered
	ReadsAnswered
	CallsTurnedAway
	UnknownOutcomes
	ParkedCalls
	LongCalls
	Refusals
	Conflicts
	Cancellations
	InvalidIDs
	ExpiredIDs
	EndedIDs
	ForgottenIDs
	ReusedNames
	LateAttempts
	ExpiredKeys
	InternalWrites
	SpanningCommits
	FollowingHolds
	HeldReads
	Letters
	Parcels
	RelayedAnswers
	Switches
	Cessions
	Checksums
	Cuts
	FeedRecords
	ConsumersBehind
	ConsumersMoved
	CancelledMoves
	DroppedCopies
	MovedRanges
	MovedHolds
	Surveys
	CutsAmidMoves
	RebuildsAmidMoves
	Restores
	RestoresGivenUp
	RepeatedSteps
	UndoneCommits
	MovedLocks
	ReplayedSteps
	Promotions
	Flushes
	Audits
	DroppedEntries
	TrimmedTables
	OwnLogReads
	OtherLogReads
	Receipts
	FlippedBits
	Snapshots
	Erasures
	LateNodes
	KeptCopies
	SetAside
	LostHistories
	Checks
	UncheckedCalls
	Halts
	Rebuilds
	ProvenShards
	SlowNodes
	RefusedCopies
	BlockedDrains
	LastingCuts
	Upgrades
	Downgrades
	counters
)

var counterNames = [counters]string{
	"events", "steps of replicas", "chain messages", "limits sent for want of room",
	"faults", "lost or old disks", "damaged databases", "epochs", "seals", "assemblies",
	"entries fetched by assemblers",
	"committed entries", "writes answered", "retries answered", "reads answered",
	"calls turned away", "unknown outcomes", "calls that were parked", "long calls", "refusals", "conflicts", "IDs cancelled by a resolve",
	"IDs reused or from the future", "IDs too old",
	"named IDs that ended", "named IDs forgotten", "names used again", "attempts that came after their ID had gone",
	"keys expired", "writes of the server's own",
	"commits over several partitions", "holds that followed others", "reads that met a hold", "letters between heads", "parcels and their receipts", "answers from a tail",
	"freezes and thaws", "shards that ceded", "checksums", "cuts for a backup",
	"records of the change feed", "consumers that fell behind the floor",
	"consumers that followed a range", "moves cancelled", "copies of ranges given up",
	"ranges moved", "ranges moved with holds or decisions", "surveys of ranges", "cuts amid a move", "rebuilds amid a move",
	"partitions restored", "restores given up", "steps of restores that came again", "commits undone", "closed partitions moved",
	"steps that a standby took", "standbys promoted",
	"flushes", "audits of a database",
	"uncommitted entries dropped",
	"trimmed tables", "reads of the own log", "reads of another log", "receipts", "entries with a flipped bit", "snapshots installed", "copies erased",
	"nodes that a recovery did without", "copies kept under an alarm", "logs whose last writes were set aside", "recoveries that lost acknowledged writes",
	"checks after a recovery", "calls that waited for a check",
	"halts of an old service", "rebuilds of the service", "shards that memos vouch for", "nodes found slow",
	"copies refused for want of room", "drains that wait for room", "sets of lasting cuts", "levels put in force", "nodes taken back to an older program",
}

func (c Counter) String() string { return counterNames[c] }

// Counts has a total for each Counter.
type Counts [counters]uint64

// Add adds other to c.
func (c *Counts) Add(other Counts) {
	for i, n := range other {
		c[i] += n
	}
}
