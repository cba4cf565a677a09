package ids

// The messages of refusals that tests and the simulator tell apart.
const (
	// MayBeLostMessage is for a call whose outcome went in a forced recovery.
	MayBeLostMessage = "a forced recovery may have lost this ID's outcome, and this call will not run; `catena half-applied` names the parts that were kept"
	// UnsureMessage is for a call which may be from before a loss whose check had a gap.
	UnsureMessage = "a forced recovery may have lost this ID's outcome, and too few parts were kept to tell; this call will not run from now on"
	// HasMarkerMessage is MayBeLostMessage for an expiring ID.
	HasMarkerMessage = "this ID had an outcome, or had expired, before its partition was recovered, copied or imported, and never runs again"
	// UndoneMessage is for an ID whose commit a restore has taken back.
	UndoneMessage = "a restore of the partition has undone this ID's commit, and the ID never runs again"
	// NeedsBeginningMessage is for an undated call which may be a repeat.
	NeedsBeginningMessage = "the ID has had an outcome that has ended or was forgotten, or a recovery may have lost one; a new call with it needs began_at_ms"
	// UncheckedMessage is for whatever has to wait.
	UncheckedMessage = "after a forced recovery, the shard has yet to learn what the other shards have applied; `catena status` says what it waits for"
	// SplitByLossMessage is from a guest whose trace bars a call.
	SplitByLossMessage = "another partition has its part of this ID's commit, but the home has no outcome: it was left out of an import or a copy, or lost in a recovery, after which `catena half-applied` names such commits; if its name has only just ended, a new call can use that in a minute"
)
