package restore_test

import (
	"encoding/json"
	"fmt"
	"strings"
	"syscall"
	"testing"
	"time"

	"example.com/catena"
	"example.com/catena/internal/base/cluster"
	"example.com/catena/internal/base/fault"
	"example.com/catena/internal/base/knownbug"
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

		var change struct{ Time time.Time }
		check(t, json.Unmarshal([]byte(s.run("changes", partition)), &change))
		// A wrong clock is put right to within a trip, which may be long on a crowded machine.
		head := must(s.Chain(t.Context(), cluster.ShardID(shard)))[0].Name
		if slack := wrong[head].Abs() / 60; change.Time.Before(sent.Add(-slack)) || change.Time.After(answered.Add(slack)) {
			t.Errorf("%s gave the time %v to a call from %v to %v", head, change.Time, sent, answered)
		}
	}
}

func TestCommitsInTurnHaveRisingTimesWhateverTheClocks(t *testing.T) {
	testcluster.Parallel(t)
	const shards = 3
	s := withWrongClocks(t, shards, map[string]time.Duration{"node2": time.Hour, "node3": -time.Hour}, 30*time.Millisecond)
	partitions := append(testcluster.PartitionsByShard("first-", shards), testcluster.PartitionsByShard("second-", shards)...)
	for _, partition := range partitions {
		s.commit(catena.NewTxn(partition).WithID(catena.NamedID("grant")).Add("gold", 1))
	}
	var (
		broken       error
		change, last struct{ Time time.Time }
	)
	for _, partition := range partitions {
		if check(t, json.Unmarshal([]byte(s.run("changes", partition)), &change)); change.Time.Before(last.Time) {
			broken = fmt.Errorf("a commit has a time %v before that of the one before it", last.Time.Sub(change.Time))
		}
		last = change
	}
	knownbug.MayShow(t, "with a wrong clock, a restore to a time can have a later commit without an earlier one", broken)
}

func TestTheTimesOfCommitsAgreeWithTheOrderThatReadsHaveSeen(t *testing.T) {
	testcluster.Parallel(t)
	s := withWrongClocks(t, 2, nil, 0)
	partitions := testcluster.PartitionsByShard("realm-", 2)
	slow, quick, head := partitions[0], partitions[1], must(s.Chain(t.Context(), 0))[0]
	check(t, (&fault.Switches{Self: head.Address, SyncDelay: time.Second}).Write(head.Dir+".faults"))
	check(t, syscall.Kill(head.PID(), fault.Signal))
	stop := keepRunning(t, 1, func(int, int) error {
		_, err := s.client.Commit(t.Context(), catena.NewTxn(slow).Add("gold", 1))
		return err
	})
	// After each quick commit, seen has the number of slow ones that a read has found.
	seen := []int64{0}
	for seen[len(seen)-1] < 3 {
		s.commit(catena.NewTxn(quick).Add("gold", 1))
		seen = append(seen, s.gold(slow))
	}
	stop()
	timesOf := func(partition string) (times []time.Time) {
		for line := range strings.Lines(s.run("changes", partition)) {
			var change struct{ Time time.Time }
			check(t, json.Unmarshal([]byte(line), &change))
			times = append(times, change.Time)
		}
		return times
	}
	var broken error
	slowTimes := timesOf(slow)
	for i, at := range timesOf(quick) {
		if unseen := int(seen[i+1]); unseen < len(slowTimes) && slowTimes[unseen].Before(at) {
			broken = fmt.Errorf("a commit that a read saw to come after another has a time %v before it", at.Sub(slowTimes[unseen]))
		}
	}
	knownbug.MayShow(t, "a restore to a time can order two commits that overlapped otherwise than a read did", broken)
}
