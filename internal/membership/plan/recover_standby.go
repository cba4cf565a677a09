package plan

import (
	"slices"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/release"
	"example.com/catena/internal/membership/state"
)

// While no member of a chain was running, a standby may have been promoted, and only its archive would show that. So such a shard
// stays sealed until the archiver of each archive with a standby has found it open since, or the cluster has ceded.
// Only the list of those archives is replicated. A new leader asks the archivers again.

// awaitedArchives returns those that nobody has found open since the map had this version.
func (v *view) awaitedArchives(s *shard, since cluster.MapVersion) []string {
	if since == 0 || s.record.Config.Cessions.Ceded() {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(v.state.Standbys()), func(archive string) bool { return v.openAt[archive] >= since })
}

// AwaitedArchives returns those for whose archivers any shard waits.
func (j *Status) AwaitedArchives() (all []string) {
	for _, s := range j.shards {
		all = append(all, j.awaitedArchives(s, s.readyAt)...)
	}
	slices.Sort(all)
	return slices.Compact(all)
}

// NoteStandby records that a standby follows an archive.
func (j *Commands) NoteStandby(archive string) (*state.Change, error) {
	if err := j.state.Level().Allows("waiting for an archiver after a restart", release.Level4); err != nil {
		return nil, err
	}
	all := append(slices.Clone(j.state.Standbys()), archive)
	slices.Sort(all)
	return j.setStandbys(slices.Compact(all)), nil
}

// ForgetStandbys takes an operator's word that no standby of an archive has been or will be promoted. The empty name stands for all archives.
func (j *Commands) ForgetStandbys(archive string) *state.Change {
	left := append([]string{}, j.state.Standbys()...)
	return j.setStandbys(slices.DeleteFunc(left, func(other string) bool { return archive == "" || other == archive }))
}

func (j *Commands) setStandbys(archives []string) *state.Change {
	if j.sync(); slices.Equal(archives, j.state.Standbys()) {
		return nil
	}
	j.touchReady()
	return &state.Change{Format: state.Format, Base: j.synced, Standbys: &archives}
}

// NoteOpen takes an archiver's word that it has added to its archive after it saw this version of the map.
func (j *Commands) NoteOpen(archive string, seen cluster.MapVersion) {
	if j.sync(); slices.Contains(j.state.Standbys(), archive) && seen <= j.synced {
		j.openAt[archive] = max(j.openAt[archive], seen)
		j.touchReady()
	}
}

func (j *Commands) touchReady() {
	for _, s := range j.shards {
		if s.readyAt != 0 {
			j.touch(s)
		}
	}
}

// Cede records a promotion for every shard, so that it needs none of them to be up.
func (j *Commands) Cede(to cluster.Promotion) (*state.Change, error) {
	if err := j.state.Level().Allows("ceding through the membership service", release.Level4); err != nil {
		return nil, err
	}
	j.sync()
	change := &state.Change{Format: state.Format, Base: j.synced}
	for _, s := range j.shards {
		if record := *s.record; !record.Config.Cessions.Has(cluster.Cession{To: to}) {
			record.Config.Cessions = record.Config.Cessions.Join(cluster.Cessions{{To: to}})
			change.Shards = append(change.Shards, &record)
		}
	}
	if len(change.Shards) == 0 {
		return nil, nil
	}
	return change, nil
}
