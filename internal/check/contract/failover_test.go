package contract

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/catena/internal/admin"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/check/testcluster"
	"example.com/catena/internal/cli/launch"
)

func TestScriptsAcrossChangesOfHead(t *testing.T) {
	testcluster.Parallel(t)
	testcluster.InjectsFaults(t)
	const changes = 3
	c := testcluster.New(t, testcluster.Options{Settings: launch.Settings{Nodes: 6, Shards: 1}})
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Minute)
	defer cancel()
	head := func() *testcluster.Process {
		chain, err := c.Chain(ctx, 0)
		for err == nil && len(chain) == 0 {
			// The shard is sealed.
			time.Sleep(10 * time.Millisecond)
			chain, err = c.Chain(ctx, 0)
		}
		if err != nil {
			t.Fatal(err)
		}
		return chain[0]
	}
	// The callers' node is never stopped, so it must never be the head.
	gateway, operator := c.Nodes()[0], c.Admin()
	defer operator.Close()
	if _, err := c.Wait(ctx, func(s *admin.Status) error {
		if err := operator.Drain(ctx, cluster.NodeName(gateway.Name)); err != nil {
			return err
		}
		if !s.Whole || slices.ContainsFunc(s.Shards[0].Members, func(m admin.Member) bool { return string(m.Node) == gateway.Name }) {
			return errors.New("the callers' node has not been replaced")
		}
		return nil
	}); err != nil {
		t.Fatal(err)
	}

	var calls waits
	var ending atomic.Bool
	var callers sync.WaitGroup
	defer callers.Wait()
	defer ending.Store(true)
	for door, call := range doors(gateway.Address) {
		for name, steps := range scripts() {
			callers.Go(func() {
				// One round of the greatest requests takes as long as many of the others.
				for round := 0; round == 0 || !ending.Load() && name != "limits"; round++ {
					if err := follow(ctx, t, c, call, steps, &calls); err != nil {
						t.Errorf("%s/%s: %v", door, name, err)
						return
					}
				}
			})
		}
	}
	for range changes {
		old := head()
		old.Pause()
		for head() == old {
			time.Sleep(10 * time.Millisecond)
		}
		old.Resume()
		if err := c.WaitWhole(ctx); err != nil {
			t.Fatal(err)
		}
	}
}

// The head has done the work, and waits for its chain for longer than a client puts up with silence.
func TestAFirstAttemptThatTakesLongIsNoReplay(t *testing.T) {
	c := testcluster.New(t, testcluster.Options{Settings: launch.Settings{Nodes: 3, Shards: 1}, MemberFlags: testcluster.PatientService})
	chain, err := c.Chain(t.Context(), 0)
	if err != nil {
		t.Fatal(err)
	}
	call := doors(chain[0].Address)["JSON"]
	if _, err := call(t.Context(), "commit", seed.document("p")); err != nil {
		t.Fatal(err)
	}
	chain[2].Pause()
	resumed := time.AfterFunc(3*time.Second, chain[2].Resume)
	defer resumed.Stop()
	reply, err := call(t.Context(), "commit", seed.document("p"))
	if err != nil || !contains(parse(t, reply), parse(t, []byte(`{"outcome":"APPLIED","replay":null}`))) {
		t.Fatalf("got %s, %v", reply, err)
	}
}
