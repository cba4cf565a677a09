package damage

import (
	"context"
	"sync"
	"testing"
	"time"

	"example.com/catena/internal/base/fault"
	"example.com/catena/internal/check/testcluster"
	"example.com/catena/internal/cli/launch"
)

func (r *rig) awaitLogged(node *testcluster.Process, text string) {
	r.Helper()
	for deadline := time.Now().Add(patience); len(r.logged(node, text)) == 0; time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			r.Fatalf("%s never logged %q", node.Name, text)
		}
	}
}

// No replica can read the items for a while, and nobody helps the nodes afterwards.
func TestReadErrorsOnAllReplicasPass(t *testing.T) {
	t.Parallel()
	for _, place := range []string{"the newest segment", "a table"} {
		t.Run(place, func(t *testing.T) {
			testcluster.Parallel(t)
			r := newRig(t, testcluster.Options{Settings: launch.Settings{Nodes: 3}})
			r.writeItems()
			pattern := "log/*.log"
			if place == "a table" {
				r.settle()
				pattern = "shards/0/db-*/*"
			}
			r.KillAll()
			for _, node := range r.Nodes() {
				r.spoil(node, pattern)
			}
			r.must(r.StartAll())
			if place == "a table" {
				r.readUntilAllFail()
			} else {
				for _, node := range r.Nodes() {
					r.awaitLogged(node, "a part of the log cannot be read")
				}
			}
			for _, node := range r.Nodes() {
				r.setBadBlock(node, fault.Block{})
			}
			r.settle()
			r.connect()
			r.scanItems()
			r.must(r.Crashed())
		})
	}
}

// readUntilAllFail has each replica in turn meet its bad block.
func (r *rig) readUntilAllFail() {
	r.connect()
	ctx, cancel := context.WithCancel(r.Context())
	var reader sync.WaitGroup
	defer reader.Wait()
	defer cancel()
	reader.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
			_, _ = r.client.Get(ctx, r.realm, itemKey(items/2))
		}
	})
	for _, node := range r.Nodes() {
		r.awaitLogged(node, "input/output error")
	}
}

func TestALogWithABadSectorIsGivenUpOnceTheChainsAreWhole(t *testing.T) {
	testcluster.Parallel(t)
	r := newRig(t, testcluster.Options{Settings: launch.Settings{Nodes: 3}})
	r.writeItems()
	victim := r.chain(0)[2]
	r.KillAll()
	r.spoil(victim, "log/*.log")
	r.must(r.StartAll())
	r.awaitLogged(victim, "are given up")
	r.connect()
	r.settle()
	r.scanItems()
}
