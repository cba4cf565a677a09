package cluster

// Access says which calls a shard turns away on an operator's word. It is part of the shard's own
// replicated state, so it needs no membership service and lasts as long as the data does.
type Access string

// The kinds of access.
const (
	// Unrestricted turns no call away.
	Unrestricted Access = ""
	// Frozen answers reads and repeats recorded outcomes, and records nothing new.
	Frozen Access = "frozen"
	// Ceded is frozen and serves no call, since a standby has been promoted in the cluster's place.
	Ceded Access = "ceded"
	// AwaitsRestore serves no call, since the cluster was founded to take a backup.
	AwaitsRestore Access = "awaits_restore"
	// Restoring serves no call, since it has only part of a backup.
	Restoring Access = "restoring"
	// Surveying serves no call until all other shards have told it their ranges, since it may have lost entries. Only reports have it.
	Surveying Access = "surveying"
)

// IsFrozen reports whether a freeze keeps the shard from recording requests.
func (a Access) IsFrozen() bool { return a == Frozen || a == Ceded }

// LacksRestore reports whether the shard serves no call until a restore has finished.
func (a Access) LacksRestore() bool { return a == AwaitsRestore || a == Restoring }

// Switch is the last freeze or thaw in a shard's data. It is empty if there is none, as in a shard that has lost its data.
type Switch string

// The switches.
const (
	SwitchedToFrozen Switch = "frozen"
	SwitchedToThawed Switch = "thawed"
)
