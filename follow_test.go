package catena

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/wire"
)

// newShardPerNode returns a cluster with one founder, in which shard i is on node i. The last node has none yet.
func newShardPerNode(t *testing.T, nodes int) *fakeCluster {
	f := newFakeCluster(t, nodes, 1)
	for shard := range cluster.ShardID(nodes - 1) {
		f.publishShard(shard)
	}
	return f
}

func (f *fakeCluster) publishShard(shard cluster.ShardID, ranges ...cluster.Ownership) {
	d := *f.delta.Load()
	members := []cluster.Member{{Peer: cluster.Peer{Node: f.nodes[shard].name, Run: 1}, Role: cluster.Full}}
	d.Version++
	d.Shards = append(slices.Clip(d.Shards), &cluster.Config{Shard: shard, Epoch: 1, Open: true, Members: members, Ranges: ranges})
	f.delta.Store(&d)
}

// realmAt says where the partition "realm" has gone.
func realmAt(shard cluster.ShardID, since uint64) cluster.Ownership {
	h := cluster.HashOf("realm")
	return cluster.Ownership{HashRange: cluster.HashRange{First: h, Last: h}, Shard: shard, Since: since}
}

// disown has the node send the realm's calls on, and apply all others. It returns the count of the former.
func (n *fakeNode) disown(to cluster.Ownership) *atomic.Int64 {
	count := new(atomic.Int64)
	n.respondWith(func(b []byte, r *wire.Request) []byte {
		if string(r.Partition) != "realm" {
			return applied.Append(b)
		}
		count.Add(1)
		return wire.AppendMoved(b, to)
	})
	return count
}

func TestACallFollowsItsPartitionAndTheNextGoesStraightThere(t *testing.T) {
	const owner = 8
	f := newShardPerNode(t, owner+2)
	var asked []*atomic.Int64
	for shard := range cluster.ShardID(owner) {
		asked = append(asked, f.nodes[shard].disown(realmAt(shard+1, uint64(shard)+1)))
	}
	c := f.client(nil)
	for _, id := range []string{"first", "second"} {
		p := beginCommit(t, c, put("realm").WithID(NamedID(id)))
		a := f.nodes[owner].next()
		if a.answer(applied); string(a.Name) != id {
			t.Errorf("the call %q arrived as %q", id, a.Name)
		}
		p.expect(Applied)
	}
	for shard, count := range asked {
		if count.Load() != 1 {
			t.Errorf("the former owner %d was asked %d times", shard, count.Load())
		}
	}
	beginCommit(t, c, put("neighbour")).expect(Applied)
}

func TestACallFollowsToAShardThatItsMapLacks(t *testing.T) {
	f := newShardPerNode(t, 2)
	c := f.client(nil)
	early := beginCommit(t, c, put("neighbour"))
	unanswered := f.nodes[0].next()
	p := beginCommit(t, c, put("realm"))
	a := f.nodes[0].next()
	f.nodes[0].disown(realmAt(1, 1))
	a.send(wire.AppendMoved(nil, realmAt(1, 1)))
	f.publishShard(1)
	f.nodes[1].next().answer(applied)
	p.expect(Applied)
	// Its tag is from before the client had the new shard's lanes.
	unanswered.answer(applied)
	early.expect(Applied)
}

func TestAWrongHintIsOverruledWhateverItsSince(t *testing.T) {
	f := newShardPerNode(t, 2)
	f.publishShard(1, realmAt(1, 1000))
	f.nodes[1].disown(cluster.Ownership{HashRange: cluster.AllHashes})
	f.nodes[0].always(applied)
	beginCommit(t, f.client(nil), put("realm")).expect(Applied)
}

func TestAMoveNeitherRaisesNorEndsADoubt(t *testing.T) {
	for _, c := range []struct {
		first, last wire.Outcome
		want        Outcome
	}{{wrongNode, conflict, Conflict}, {unknown, conflict, Unknown}, {unknown, replayed, Applied}} {
		f := newShardPerNode(t, 3)
		p := beginCommit(t, f.client(nil), put("realm"))
		f.nodes[0].next().answer(c.first)
		f.nodes[0].next().send(wire.AppendMoved(nil, realmAt(1, 1)))
		f.nodes[1].next().answer(c.last)
		p.expect(c.want)
	}
}

func TestACallThatFindsNoOwnerIsPacedAndEndsAtItsDeadline(t *testing.T) {
	const patience = time.Second
	for name, to := range map[string]cluster.Ownership{
		"each other": realmAt(1, 5), "itself": realmAt(0, 5), "no such shard": realmAt(99, 5), "another range": {Shard: 1, Since: 5},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newShardPerNode(t, 3)
			first, second := f.nodes[0].disown(to), f.nodes[1].disown(realmAt(0, 4))
			c := f.client(nil)
			beginCommit(t, c, put("neighbour")).expect(Applied)
			ctx, cancel := context.WithTimeout(t.Context(), patience)
			defer cancel()
			// It is unknown if the deadline finds an attempt under way.
			_, err := c.Commit(ctx, put("realm"))
			if !errors.Is(err, context.DeadlineExceeded) || !errors.Is(err, ErrRetryable) && !errors.Is(err, ErrUnknown) {
				t.Errorf("the call ended with %v", err)
			}
			if attempts := first.Load() + second.Load(); attempts > int64(patience/(10*time.Millisecond)) {
				t.Errorf("it made %d attempts in %v", attempts, patience)
			}
		})
	}
}

func TestCallsWithoutAnOwnerAreBoundedAndHoldUpNoOthers(t *testing.T) {
	f := newShardPerNode(t, 2)
	f.nodes[0].disown(realmAt(1, 1))
	c := f.client(&Options{Timeout: time.Hour})
	var calls tally
	txn, accepted := NewTxn("realm").Put("k", []byte(strings.Repeat("v", 16<<10))), int64(0)
	for tries := 0; calls.outcomes[Retryable].Load() == 0; {
		if tries++; tries > 20_000 {
			t.Fatalf("the client holds %d calls, and keeps sending them", accepted)
		}
		if calls.commit(t.Context(), c, txn.WithID(NamedID(fmt.Sprint(accepted)))) == nil {
			accepted++
		} else {
			beginCommit(t, c, put("neighbour")).expect(Applied)
		}
	}
	beginCommit(t, c, put("neighbour")).expect(Applied)
	c.Close()
	if ended := calls.outcomes[Retryable].Load() + calls.outcomes[Unknown].Load(); ended != accepted {
		t.Errorf("%d of %d calls have ended after Close", ended, accepted)
	}
}

func TestOneCallAsksForAllThatWaitForARange(t *testing.T) {
	const calls, attemptsBeforeWaiting = 500, 4
	f := newShardPerNode(t, 2)
	asked := f.nodes[0].disown(realmAt(1, 1))
	c, began := f.client(&Options{Timeout: time.Minute}), time.Now()
	var all tally
	for range calls {
		if err := all.commit(t.Context(), c, put("realm")); err != nil {
			t.Fatal(err)
		}
	}
	time.Sleep(500 * time.Millisecond)
	if count, most := asked.Load(), calls*attemptsBeforeWaiting+time.Since(began).Milliseconds(); count > most {
		t.Errorf("%d calls made %d attempts", calls, count)
	}
	f.nodes[0].always(applied)
	if all.Wait(); all.outcomes[Applied].Load() != calls {
		t.Errorf("%d of %d were applied", all.outcomes[Applied].Load(), calls)
	}
}

func TestAFormerOwnerThatIsDownKeepsNoCall(t *testing.T) {
	f := newShardPerNode(t, 3)
	p := beginCommit(t, f.client(nil), put("realm"))
	a := f.nodes[0].next()
	f.nodes[0].server.Close()
	_ = a.conn.Close()
	f.publishShard(1, realmAt(1, 2))
	f.nodes[1].next().answer(replayed)
	p.expect(Applied)
}
