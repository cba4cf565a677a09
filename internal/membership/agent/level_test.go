package agent

import (
	"errors"
	"testing"
	"testing/synctest"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/release"
	"example.com/catena/internal/membership/feed"
)

type storedLevels struct{ levels release.Levels }

func (s *storedLevels) Levels() release.Levels { return s.levels }

func (s *storedLevels) StoreLevels(l release.Levels) error {
	s.levels = s.levels.Join(l)
	return nil
}

func TestANodeStoresTheLevelsOfItsOwnServiceAsFarAsItKnowsThem(t *testing.T) {
	ours, later := cluster.Binding{Cluster: "ours"}, release.Highest+2
	store := new(storedLevels)
	a := New(Options{Binding: ours, Levels: store})
	for _, c := range []struct {
		notice feed.Notice
		want   release.Level
		err    error
	}{
		{feed.Notice{Binding: ours}, 0, nil},
		{feed.Notice{Binding: cluster.Binding{Cluster: "other"}, Knows: later, Levels: release.At(later)}, 0, nil},
		{feed.Notice{Binding: ours, Knows: later, Levels: release.At(later)}, release.Highest, nil},
		{feed.Notice{Binding: ours}, release.Highest, errOlderMember},
	} {
		if err := a.noticeLevels(new(link), &c.notice); !errors.Is(err, c.err) || store.levels != release.At(c.want) {
			t.Fatalf("%+v gave %v, and left %+v", c.notice, err, store.levels)
		}
	}
}

func TestANodeTellsOfALevelInForceOnlyOnceItsReplicasHaveIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ours, levels := cluster.Binding{Cluster: "ours", Settings: cluster.Settings{Shards: 1}}, release.At(release.Highest)
		taken := make(chan struct{})
		a := New(Options{
			Binding: ours, Levels: &storedLevels{levels},
			Health: func() cluster.Health { return cluster.Health{} }, OnMap: func(*View, []*cluster.Config) { <-taken },
		})
		go a.deliverMaps(t.Context())
		d := cluster.Delta{Cluster: ours.Cluster, Version: 1, Settings: ours.Settings, Levels: levels, Shards: []*cluster.Config{{Epoch: 1}}}
		if err := a.updated(&feed.Update{Delta: d}); err != nil {
			t.Fatal(err)
		}
		if synctest.Wait(); a.health().Levels != (release.Levels{Pinned: release.Highest}) {
			t.Errorf("before the replicas have the map, it tells of %+v", a.health().Levels)
		}
		close(taken)
		if synctest.Wait(); a.health().Levels != levels {
			t.Errorf("afterwards it tells of %+v", a.health().Levels)
		}
	})
}

func TestANodeEndsUnderAnOlderLeaderBelowTheLowestLevel(t *testing.T) {
	ours := cluster.Binding{Cluster: "ours"}
	for _, c := range []struct {
		knows, level release.Level
		leading      uint64
		ends         bool
	}{
		{0, 0, 1, true}, {1, 1, 1, true}, {2, 1, 1, true},
		{2, 1, 0, false}, {2, 2, 1, false}, {release.Highest, 1, 1, false},
	} {
		store := new(storedLevels)
		a := New(Options{Binding: ours, Levels: store})
		var end error
		a.fail = func(err error) { end = err }
		err := a.noticeLevels(new(link), &feed.Notice{Binding: ours, Placed: true, Leading: c.leading, Knows: c.knows, Levels: release.At(c.level)})
		if errors.Is(end, release.ErrTooOld) != c.ends || (err != nil) != c.ends || c.ends && store.levels.Pinned > 0 {
			t.Errorf("%+v gives %v, ends the node with %v, and leaves %+v", c, err, end, store.levels)
		}
	}
}
