package restore_test

import (
	"encoding/json"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"example.com/catena"
	"example.com/catena/internal/base/fault"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/check/testcluster"
	"example.com/catena/internal/cli/launch"
)

// withWrongClocks starts three nodes with the feed on, which hear from the membership service after a delay.
func withWrongClocks(t *testing.T, shards int, wrong map[string]time.Duration, delay time.Duration) *site {
	s := startWith(t, testcluster.Options{
		Binary: testcluster.Binary(t, "faults"), Settings: launch.Settings{Nodes: 3, Replicas: 1, Shards: shards}, MemberFlags: testcluster.PatientService,
		Prepare: func(c *launch.Command) {
			switches := fault.Switches{Self: c.Address, ClockError: wrong[c.Name]}
			if c.Args[0] != "node" {
				switches.NetDelay = delay
			}
			check(t, switches.Write(c.Dir+".faults"))
			c.Env = append(c.Env, fault.Variable+"="+c.Dir+".faults")
		},
	})
	s.run("feed", "--keep", "4h")
	return s
}

// That is what makes all that came before a time a state that the cluster had.
func TestACommitsTimeLiesBetweenItsCallAndItsAnswer(t *testing.T) {
	testcluster.Parallel(t)
	const shards = 6
	wrong := map[string]time.Duration{"node2": time.Hour, "node3": -time.Hour}
	s := withWrongClocks(t, shards, wrong, 30*time.Millisecond)
	for shard, partition := range testcluster.PartitionsByShard("realm-", shards) {
		sent := time.Now().Truncate(time.Millisecond)
		s.commit(catena.NewTxn(partition).WithID(catena.NamedID("grant")).Add("gold", 1))
		answered := time.Now()

		given := s.timeOfFirst(partition)
		// A wrong clock is put right to within a trip, which may be long on a crowded machine.
		head := must(s.Chain(t.Context(), cluster.ShardID(shard)))[0].Name
		if slack := wrong[head].Abs() / 60; given.Before(sent.Add(-slack)) || given.After(answered.Add(slack)) {
			t.Errorf("%s gave the time %v to a call from %v to %v", head, given, sent, answered)
		}
	}
}

// timeOfFirst returns the time that the feed gives a partition's first commit.
func (s *site) timeOfFirst(partition string) time.Time {
	var change struct{ Time time.Time }
	check(s.t, json.NewDecoder(strings.NewReader(s.run("changes", partition))).Decode(&change))
	return change.Time
}

// restoredTo returns a new cluster with an archive's state at a time.
func restoredTo(t *testing.T, dir string, at time.Time) *site {
	s := newSite(t)
	s.run("restore", dir, "--at", stamp(at))
	return s
}

func TestARestoreHasNoCommitWithoutThoseThatWereAnsweredBeforeIt(t *testing.T) {
	t.Parallel()
	const shards, delay = 3, 30 * time.Millisecond
	for name, c := range map[string]struct {
		wrong map[string]time.Duration
		apart time.Duration
	}{
		"clocks that agree": {},
		// The order holds for commits that are a node's quickest trip to the service apart. That takes little more than the delay.
		"wrong clocks": {map[string]time.Duration{"node2": time.Hour, "node3": -time.Hour}, 2 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			testcluster.Long(t)
			old, dir := withWrongClocks(t, shards, c.wrong, delay), filepath.Join(t.TempDir(), "archive")
			archiver := old.archiveTo(dir)
			partitions := append(testcluster.PartitionsByShard("first-", shards), testcluster.PartitionsByShard("second-", shards)...)
			for _, partition := range partitions {
				time.Sleep(c.apart)
				old.commit(catena.NewTxn(partition).WithID(catena.NamedID("grant")).Add("gold", 1))
			}
			var times []time.Time
			for _, partition := range partitions {
				times = append(times, old.timeOfFirst(partition))
			}
			if !slices.IsSortedFunc(times, time.Time.Compare) {
				t.Fatalf("commits in turn have the times %v", times)
			}
			old.awaitMetric("archive", times[len(times)-1])
			archiver.stop()
			old.KillAll()

			at := times[shards]
			s := restoredTo(t, dir, at)
			for i, partition := range partitions {
				if has := s.gold(partition) == 1; has == times[i].After(at) {
					t.Errorf("a restore to %v has the commit of %v: %v", at, times[i], has)
				}
			}
		})
	}
}

// span is from when a commit was sent to when it was answered, in whole milliseconds as the feed has them.
type span struct{ sent, answered time.Time }

func (s *site) timedCommit(partition string) (span, error) {
	sent := time.Now().Truncate(time.Millisecond)
	_, err := s.client.Commit(s.t.Context(), catena.NewTxn(partition).Add("gold", 1))
	return span{sent, time.Now().Truncate(time.Millisecond)}, err
}

func countOf(spans []span, holds func(span) bool) (count int64) {
	for _, one := range spans {
		if holds(one) {
			count++
		}
	}
	return count
}

// One shard's disk is slow, so each of its commits is under way during many of the other's.
func TestARestoreAmidOverlappingCommitsGivesWhatAPowerCutCouldHaveLeft(t *testing.T) {
	testcluster.Long(t)
	testcluster.InjectsFaults(t)
	old, dir := withWrongClocks(t, 2, nil, 0), filepath.Join(t.TempDir(), "archive")
	archiver, partitions := old.archiveTo(dir), testcluster.PartitionsByShard("realm-", 2)
	head := must(old.Chain(t.Context(), 0))[0]
	check(t, (&fault.Switches{Self: head.Address, SyncDelay: time.Second}).Write(head.Dir+".faults"))
	check(t, syscall.Kill(head.PID(), fault.Signal))
	var (
		commits [2][]span
		counts  [2]atomic.Int64
	)
	stop := keepRunning(t, len(partitions), func(shard, _ int) error {
		one, err := old.timedCommit(partitions[shard])
		commits[shard] = append(commits[shard], one)
		counts[shard].Add(1)
		time.Sleep(5 * time.Millisecond) // more would only slow the restores
		return err
	})
	for shard := range counts {
		awaitCount(t, "more is committed", &counts[shard], 3)
	}
	stop()
	old.awaitMetric("archive", time.Now())
	archiver.stop()
	old.KillAll()

	slow := commits[0][2]
	for _, at := range []time.Time{slow.sent.Add(-time.Millisecond), slow.sent.Add(slow.answered.Sub(slow.sent) / 2).Truncate(time.Millisecond), slow.answered} {
		s := restoredTo(t, dir, at)
		// A partition's commits are made in turn, so its gold says which of them are there.
		for shard, partition := range partitions {
			answered := countOf(commits[shard], func(c span) bool { return !c.answered.After(at) })
			sent := countOf(commits[shard], func(c span) bool { return !c.sent.After(at) })
			if has := s.gold(partition); has < answered || has > sent {
				t.Errorf("a restore to %v has %d commits of shard %d, of which %d had been answered and %d sent", at, has, shard, answered, sent)
			}
		}
		s.KillAll()
	}
}
