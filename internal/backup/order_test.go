package backup_test

import (
	"encoding/json"
	"fmt"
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
	t.Parallel()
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
	t.Parallel()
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
