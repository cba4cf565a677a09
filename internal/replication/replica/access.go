package replica

import (
	"slices"

	"example.com/catena/internal/base/protocol/changes"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/release"
	"example.com/catena/internal/storage/store/record"
)

// report passes the chain's report on, with the shard's access and ranges.
func (r *replica) report(report cluster.Report) {
	r.meter.reported = r.withAccess(report)
	r.set.Report(r.meter.reported)
}

// reportAccess repeats the chain's last report if either has changed.
// It must follow the chain's Flush, since until then that report may be out of date, or of an erased copy.
func (r *replica) reportAccess() {
	if last := r.meter.reported; last.Epoch > 0 && !last.Erased && r.withAccess(last) != last {
		r.report(last)
	}
}

func (r *replica) withAccess(report cluster.Report) cluster.Report {
	report.Access, report.Switch, report.Switches, report.Spell = cluster.Unrestricted, "", 0, 0
	report.TellsFeed, report.Feed, report.KeepsForfeited = false, cluster.FeedSettings{}, false
	if report.Backlog, report.Archive, report.Unchecked = false, "", ""; r.store == nil {
		return report
	}
	if archive, behind := r.store.Backlog(); behind {
		report.Backlog, report.Archive = true, string(archive)
	}
	if table := r.knownRanges(report.Epoch); !slices.Equal(table, report.Table()) {
		report.Ranges = new(table)
	}
	if table := r.store.Forfeited(); !slices.Equal(table, report.Forfeits()) {
		report.Forfeited = new(table)
	}
	if r.chain != nil && r.chain.Leading() && r.store.Applied().Epoch == report.Epoch {
		if report.Spell = r.store.Spell(); report.Spell != 0 && !report.Spell.Moving() {
			report.Committed = r.store.Applied()
		}
		config, feed := r.config.Load(), r.store.FeedSettings()
		if r.level >= release.Level4 && (feed != config.Feed || config.FeedToRedo() != cluster.FeedSettings{}) {
			report.TellsFeed, report.Feed = true, feed
		}
	}
	report.Unchecked, report.KeepsForfeited = r.whyUnchecked(), r.store.KeepsForfeited()
	origin := r.store.Origin()
	if settings := r.set.settings.Load(); settings != nil {
		report.Access = origin.Access(settings.Closes(r.shard))
	}
	if report.Access == cluster.Unrestricted && r.store.InDoubt() {
		report.Access = cluster.Surveying
	}
	if !slices.Equal(origin.Cessions, report.KnownCessions()) {
		report.Cessions = new(origin.Cessions)
	}
	switch report.Switches = origin.Switches; {
	case origin.Frozen:
		report.Switch = cluster.SwitchedToFrozen
	case origin.Switches > 0:
		report.Switch = cluster.SwitchedToThawed
	}
	return report
}

// knownRanges returns the range table for a report. Until the epoch's opening is applied, the log may have later words than
// the database, so the service's own stand where they are newer. Only an applied opening shows that a recovery has lost one.
func (r *replica) knownRanges(epoch cluster.Epoch) cluster.RangeTable {
	table, config := r.store.Ranges(), r.config.Load()
	if r.store.Applied().Epoch == epoch || config == nil || len(config.Ranges) == 0 {
		return table
	}
	return cluster.Latest([]cluster.RangeTable{config.Ranges, table})
}

// redoSwitches has a head commit as many freezes or thaws as a recovery has lost, in the step in which it begins to lead.
// So their count never goes back, and tells which of two is the later. It ends no freeze.
// It then commits the cluster's cessions, if it lacks any.
func (r *replica) redoSwitches() {
	config := r.config.Load()
	known := config.Switches
	if config.LastFrozen {
		known = max(known, 1)
	}
	if known == 0 && len(config.Cessions) == 0 || r.writes.pauses > 0 || !r.chain.Leading() {
		return
	}
	origin := r.store.Origin()
	step := record.Switch{Kind: record.Thaw, After: origin.Switches}
	if config.LastFrozen || origin.Frozen {
		step.Kind = record.Freeze
	}
	for ; step.After < known; step.After++ {
		r.proposeSwitch(step)
	}
	if r.lacksCessions() {
		r.proposeSwitch(record.Switch{Kind: record.NoteCessions, After: step.After, Cessions: config.Cessions})
	}
}

// redoFeed has a head commit the settings of the change feed that a recovery has lost, before any write.
func (r *replica) redoFeed() {
	least := r.config.Load().FeedToRedo()
	if least == (cluster.FeedSettings{}) || !r.chain.Leading() || r.feedRedoneIn == r.chain.Next().Epoch {
		return
	}
	r.feedRedoneIn = r.chain.Next().Epoch
	if has := r.store.FeedSettings(); has.Widen(least) != has {
		to := has.Widen(least)
		r.proposeRecord(&record.SetFeed{Settings: changes.Settings{Keep: to.Keep, KeepValues: to.Keep, Size: to.Size}}, func(error) {})
		r.more = true
	}
}

// proposeSwitch lets no write follow until the switch has been applied. An earlier one that is on its way may yet void it.
func (r *replica) proposeSwitch(step record.Switch) {
	resume := r.pause()
	r.proposeRecord(&step, func(error) { resume() })
	r.more = true
}

// lacksCessions reports whether the service knows of any that this copy has not applied. It answers no read until it has.
func (r *replica) lacksCessions() bool {
	known := r.config.Load().Cessions
	return len(known) > 0 && !r.store.Origin().Cessions.Covers(known)
}
