package cluster

import "slices"

// Report is all that one replica has to tell the membership service. Like a
// Config it states a condition: each report replaces the run's last one for
// the shard, and all of them are sent again to a new leader.
type Report struct {
	Shard ShardID
	// Epoch is the epoch or seal that the other fields speak of. A replica that
	// has had no configuration in this run reports zero.
	Epoch Epoch
	// WantOpen is the tail's request to record the epoch as open.
	WantOpen bool
	// Unopened says that the service recorded the epoch as open a while ago, and yet its opening entry has not committed.
	Unopened bool `json:",omitempty"`
	// CaughtUp is a joiner's claim to be promoted: it durably has no gap, and
	// the opening entry is committed.
	CaughtUp bool
	// Committed is a recent commit point of the epoch. Only a head gives it.
	Committed Position `json:",omitzero"`
	// Holdings answers Config.Asks, once the promise to refuse lower epochs is durable.
	Holdings *Holdings
	// Assembled says that the assembler has synced a gapless copy.
	Assembled bool
	// AssemblyStuck says that no source has a piece that the assembler lacks.
	AssemblyStuck bool
	// SetAside says that the file which Config.SetAside orders is durable.
	SetAside bool `json:",omitempty"`
	// Damaged says that the database cannot be trusted. The replica serves
	// nothing until, as a joiner, it has installed a snapshot.
	Damaged bool
	// Alarm, if not empty, says why the replica keeps its data and stays out.
	Alarm string
	// Kept is the committed entry that the alarm is about.
	Kept Position `json:",omitzero"`
	// Taken is the epoch of a member, and otherwise the newest in the copy's table.
	Taken Epoch `json:",omitempty"`
	// Access, the last Switch and the number of Switches are the shard's, as far as the replica has applied it.
	Access   Access `json:",omitempty"`
	Switch   Switch `json:",omitempty"`
	Switches uint64 `json:",omitzero"`
	// Cessions are those that it has applied, unless there are none.
	Cessions *Cessions `json:",omitempty"`
	// Backlog says that its feed keeps records for an archive which is behind, and Archive is the ID of that, if it is known.
	Backlog bool   `json:",omitzero"`
	Archive string `json:",omitempty"`
	// TellsFeed is set by a leading head while its Feed is news to the service. It needs level 4.
	TellsFeed bool         `json:",omitzero"`
	Feed      FeedSettings `json:",omitzero"`
	// Unchecked, from a head, says why the shard has yet to learn what its guests applied before a forced recovery.
	Unchecked string `json:",omitempty"`
	// Ranges is its range table, unless that is empty.
	Ranges *RangeTable `json:",omitempty"`
	// Forfeited has the ranges that a survey has taken from the shard, unless there are none.
	Forfeited *RangeTable `json:",omitempty"`
	// KeepsForfeited says that it has rows of those, and erases them only on an operator's word.
	KeepsForfeited bool `json:",omitzero"`
	// Spell is a leading head's, while it moves ranges or the service takes it to. Committed is past the end of one that is over.
	Spell Spell `json:",omitzero"`
	// Erased says that the node no longer has a copy. It is the last report.
	Erased bool
}

// OnlyAdvances reports whether r has a later commit point than old, and no other news. Nothing waits for such a report.
func (r Report) OnlyAdvances(old Report) bool {
	return r.Committed.Compare(old.Committed) > 0 && r.saysTheSame(old)
}

// saysTheSame leaves the commit point out.
func (r Report) saysTheSame(old Report) bool {
	ranges := slices.Equal(r.Table(), old.Table()) && slices.Equal(r.Forfeits(), old.Forfeits())
	cessions := slices.Equal(r.KnownCessions(), old.KnownCessions())
	r.Committed, r.Ranges, r.Forfeited, r.Cessions = old.Committed, old.Ranges, old.Forfeited, old.Cessions
	return ranges && cessions && r == old
}

// CanWait reports whether no chain waits for the service to have r in place of old. Besides a later commit
// point, it may show that the replica has taken a new epoch, or that its requests have been granted.
func (r Report) CanWait(old Report) bool {
	asks := r.WantOpen || r.CaughtUp || r.Holdings != nil
	if asks || r.Epoch == 0 {
		return r.OnlyAdvances(old)
	}
	old.Shard, old.Epoch, old.Taken, old.WantOpen, old.CaughtUp = r.Shard, r.Epoch, r.Taken, false, false
	return r.saysTheSame(old)
}

// Table returns Ranges as a value.
func (r *Report) Table() RangeTable { return orEmpty(r.Ranges) }

// Forfeits returns Forfeited as a value.
func (r *Report) Forfeits() RangeTable { return orEmpty(r.Forfeited) }

// KnownCessions returns Cessions as a value.
func (r *Report) KnownCessions() Cessions { return orEmpty(r.Cessions) }

func orEmpty[List ~[]E, E any](t *List) List {
	if t == nil {
		return nil
	}
	return *t
}

// Holdings is what a replica durably holds when it is sealed.
type Holdings struct {
	Table EpochTable
	// Database is the last entry that the database has durably absorbed.
	Database Position
	// Log lists the logged entries, in order.
	Log []Span
	// Last is the highest entry held anywhere, or that a damaged copy has had.
	Last Position
	// Committed is the highest entry that the replica knows to have committed, held or not.
	Committed Position
}
