package membership

import (
	"fmt"
	"log/slog"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.com/catena/internal/base/net/transport"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/membership/feed"
	"example.com/catena/internal/membership/state"
)

// audience is a leader whose nodes are the heads and tails of chains of two.
type audience struct {
	*service
	chains       int
	heads, tails atomic.Int64
}

func newAudience(t *testing.T, chains, deaf int) *audience {
	o := &Options{Shards: chains, Replicas: 2, MinCopies: 2}
	a := &audience{service: newService(o, slog.New(slog.DiscardHandler)), chains: chains}
	a.setStateLocked(state.NewState("c", o.settings()))
	a.courier.start(t.Context())
	for i := range 2 * chains {
		ours, theirs := net.Pipe()
		t.Cleanup(func() { _ = ours.Close() })
		c := newStream(theirs)
		c.peer = cluster.Peer{Node: cluster.NodeName(fmt.Sprint(i)), Run: 1}
		if a.sessions[c.peer.Node] = c; i < deaf {
			continue
		}
		go func() {
			for frames := transport.NewFrameReader(ours); ; {
				if _, err := feed.Read[feed.Down](frames); err != nil {
					return
				}
				[]*atomic.Int64{&a.heads, &a.tails}[i%2].Add(1)
			}
		}()
	}
	return a
}

func (a *audience) publish(t *testing.T, epoch cluster.Epoch, open bool) {
	change := &state.Change{Format: state.Format, Base: a.state.Version()}
	for i := range a.chains {
		r := &state.ShardRecord{Config: cluster.Config{Shard: cluster.ShardID(i), Epoch: epoch, Open: open}}
		for k := range 2 {
			peer := cluster.Peer{Node: cluster.NodeName(fmt.Sprint(2*i + k)), Run: 1}
			r.Home, r.Config.Members = append(r.Home, peer.Node), append(r.Config.Members, cluster.Member{Peer: peer, Role: cluster.Full})
		}
		change.Shards = append(change.Shards, r)
	}
	check(t, a.changeStateLocked(change))
	a.publishLocked([]*state.Change{change})
}

func (a *audience) want(t *testing.T, when string, heads, tails int) {
	t.Helper()
	synctest.Wait()
	if h, l := a.heads.Swap(0), a.tails.Swap(0); h != int64(heads) || l != int64(tails) {
		t.Errorf("%s, heads got %d previews and tails %d, not %d and %d", when, h, l, heads, tails)
	}
}

func TestNewsThatChainsWaitForLeavesAtOnceWhileThePlannerWorks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const chains = 2 * LeisureBurst
		a := newAudience(t, chains, 0)
		a.mu.Lock()
		defer a.mu.Unlock()
		a.publish(t, 1, false)
		a.want(t, "of a new epoch", chains, chains)
		a.publish(t, 1, true)
		a.want(t, "of its opening", LeisureBurst, chains)
		time.Sleep(time.Second)
		a.want(t, "in the next second", chains-LeisureBurst, 0)
	})
}

func TestNodesThatHaveStoppedReadingHoldNoOtherUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const chains, deaf = 200, 100
		a := newAudience(t, chains, 2*deaf)
		a.publish(t, 1, false)
		time.Sleep(2 * deaf * blockedAfter)
		a.want(t, "of the first epoch", chains-deaf, chains-deaf)
		a.publish(t, 2, false)
		a.want(t, "of the next", chains-deaf, chains-deaf)
	})
}
