package ranks

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"example.com/catena"
	"example.com/catena/internal/check/testcluster"
	"example.com/catena/internal/cli/launch"
)

func TestMain(m *testing.M) {
	defer testcluster.RemoveBuilds()
	m.Run()
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

var scores = []int64{math.MinInt64, math.MinInt64 + 1, -1 << 40, -5, -4, -3, -2, -1, 0, 1, 2, 3, 4, 5, 7, 8, 1000, 1001, 1 << 40, math.MaxInt64 - 1, math.MaxInt64}

func TestTheCountersAboveAScoreCountEachHigherOneOnce(t *testing.T) {
	for _, own := range scores {
		for _, other := range scores {
			shared := slices.DeleteFunc(countersAbove(own), func(c string) bool { return !slices.Contains(countersOf(other), c) })
			if len(shared) != max(cmp.Compare(other, own), 0) {
				t.Errorf("the rank of %d counts %d in %v", own, other, shared)
			}
		}
	}
}

func TestBoards(t *testing.T) {
	testcluster.Parallel(t)
	cluster := testcluster.New(t, testcluster.Options{
		Settings: launch.Settings{Nodes: 1, Shards: 2, Replicas: 1, MinCopies: 1}, MemberFlags: testcluster.PatientService,
	})
	c, err := catena.NewClient(cluster.Address(), &catena.Options{Timeout: 5 * time.Minute})
	must(t, err)
	defer c.Close()
	t.Run("agree with a sorted list", func(t *testing.T) { followModel(t, c) })
	t.Run("answer from one moment", func(t *testing.T) { readWhileScoresChange(t, c) })
	t.Run("refuse bad input", func(t *testing.T) {
		b := Board{"p", "b"}
		_, topErr := b.Top(t.Context(), c, 0)
		_, _, aroundErr := b.Around(t.Context(), c, "alice", -1)
		_, setErr := c.Update(t.Context(), "p", func(run *catena.Run) error { return b.Set(run, "", 1) })
		_, rankErr := Board{}.Rank(t.Context(), c, 1)
		for i, err := range []error{topErr, aroundErr, setErr, rankErr} {
			if !errors.Is(err, catena.ErrInvalid) {
				t.Errorf("call %d ended with %v", i, err)
			}
		}
	})
}

func sorted(model map[string]int64) (all []Entry) {
	for player, score := range model {
		e := Entry{player, score, 1}
		for _, other := range model {
			e.Rank += int64(max(cmp.Compare(other, score), 0))
		}
		all = append(all, e)
	}
	slices.SortFunc(all, func(a, b Entry) int { return cmp.Or(cmp.Compare(b.Score, a.Score), cmp.Compare(a.Player, b.Player)) })
	return all
}

func followModel(t *testing.T, c *catena.Client) {
	ctx, b, dice, model := t.Context(), Board{"boards", "a/b"}, rand.New(rand.NewPCG(1, 2)), map[string]int64{}
	must(t, b.Tidy(ctx, c))
	for round := range 12 {
		// Some rounds leave long rows of equals. A round can change one player twice.
		choices, changes := scores[:1+dice.IntN(len(scores))], make([]Entry, 6)
		for i := range changes {
			changes[i] = Entry{Player: fmt.Sprint("p", dice.IntN(24)), Score: choices[dice.IntN(len(choices))]}
			model[changes[i].Player] = changes[i].Score
		}
		leaving := fmt.Sprint("p", dice.IntN(24))
		delete(model, leaving)
		_, err := c.Update(ctx, []string{"boards", "realm"}[round%2], func(run *catena.Run) (err error) {
			for _, change := range changes {
				err = errors.Join(err, b.Set(run, change.Player, change.Score))
			}
			return errors.Join(err, b.Remove(run, leaving))
		})
		must(t, err)
		if round%4 == 3 {
			must(t, b.Tidy(ctx, c))
		}
		want := sorted(model)
		if top, err := b.Top(ctx, c, 9); err != nil || !slices.Equal(top, want[:min(9, len(want))]) {
			t.Fatalf("the top is %v, %v, of %v", top, err, want)
		}
		for i, e := range want {
			n := dice.IntN(4)
			got, own, err := b.Around(ctx, c, e.Player, n)
			if err != nil || !slices.Equal(got, want[max(i-n, 0):min(i+n+1, len(want))]) || got[own] != e {
				t.Fatalf("the %d around %v are %v, %d, %v, of %v", n, e, got, own, err, want)
			}
			if rank, err := b.Rank(ctx, c, e.Score); err != nil || rank != e.Rank {
				t.Fatalf("the rank of %v is %d, %v", e, rank, err)
			}
		}
		if _, _, err := b.Around(ctx, c, leaving, 1); !errors.Is(err, ErrNotOnBoard) {
			t.Fatalf("a player who has left got %v", err)
		}
	}
	counters, err := c.ScanAll(ctx, b.Partition, catena.Prefix(b.counterPrefix()))
	must(t, err)
	if i := slices.IndexFunc(counters, func(item catena.Item) bool { return item.Counter <= 0 }); i >= 0 {
		t.Errorf("tidying has left %v", counters[i])
	}
	// These are in use, as if they had come to be between a look and the delete.
	must(t, b.deleteUnused(ctx, c, []string{counters[0].Key, counters[1].Key}))
	if count, err := c.Count(ctx, b.Partition, catena.Prefix(b.counterPrefix())); err != nil || count != len(counters) {
		t.Errorf("%d of %d counters are left, %v", count, len(counters), err)
	}
}

// Players swap their scores in pairs, so at every moment a score has the same rank.
func readWhileScoresChange(t *testing.T, c *catena.Client) {
	const players, swaps = 8, 10
	ctx, b := t.Context(), Board{"swaps", ""}
	update := func(change func(run *catena.Run) error) {
		if _, err := c.Update(ctx, b.Partition, change); err != nil {
			t.Error(err)
		}
	}
	for i := range int64(players) {
		update(func(run *catena.Run) error { return b.Set(run, fmt.Sprint(i), i) })
	}
	var group sync.WaitGroup
	for i := range players / 2 {
		one, other := fmt.Sprint(i), fmt.Sprint(players-1-i)
		group.Go(func() {
			for range swaps {
				update(func(run *catena.Run) error {
					score, _, err := b.Score(run, one)
					return errors.Join(err, b.Set(run, one, players-1-score), b.Set(run, other, score))
				})
			}
		})
		group.Go(func() {
			for range 5 * swaps {
				got, own, err := b.Around(ctx, c, one, 2)
				if err != nil || got[own].Player != one || slices.ContainsFunc(got, func(e Entry) bool { return e.Rank != players-e.Score }) {
					t.Errorf("around %s are %v, %d, %v", one, got, own, err)
				}
			}
		})
	}
	group.Wait()
}
