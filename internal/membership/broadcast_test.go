package membership

import (
	"log/slog"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"example.com/catena/internal/base/net/transport"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/release"
	"example.com/catena/internal/membership/feed"
	"example.com/catena/internal/membership/state"
)

func TestTurnsAreGivenOneAtATimeAndPaidFor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, closed := newTrack(mapBurst), make(chan struct{})
		began := time.Now()
		for range 3 {
			if !l.take(closed, nil) {
				t.Fatal("a turn was refused")
			}
			l.end(make([]byte, mapBurst))
		}
		if !l.take(closed, nil) || time.Since(began) != 2*time.Second {
			t.Fatalf("the fourth turn came after %v", time.Since(began))
		}
		time.AfterFunc(time.Hour, func() { close(closed) })
		if l.take(closed, nil) || l.take(nil, closed) {
			t.Fatal("a turn was given while another was held")
		}
	})
}

func TestNodeGetsItsOwnNewsAtOnceAndTheMapWhenClientsAsk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		o := &Options{Shards: 2, Replicas: 1, MinCopies: 1}
		s := newService(o, slog.New(slog.DiscardHandler))
		s.now = func() time.Duration { return 0 }
		s.setStateLocked(state.NewState("c", o.settings()))
		s.courier.start(t.Context())
		s.leadLocked(1)
		s.slow.take(nil, nil)

		ours, theirs := net.Pipe()
		c, closed := newStream(theirs), make(chan struct{})
		defer ours.Close()
		defer close(closed)
		go s.write(c, closed)
		go s.sendUpdates(c, closed)
		heard := make(chan *feed.Down, 100)
		go func() {
			for frames := transport.NewFrameReader(ours); ; {
				down, err := feed.Read[feed.Down](frames)
				if err != nil {
					return
				}
				if down.Clock == 0 {
					heard <- down
				}
			}
		}()
		next := func() *feed.Down {
			t.Helper()
			if synctest.Wait(); len(heard) != 1 {
				t.Fatalf("the node was sent %d messages", len(heard))
			}
			return <-heard
		}

		receive := func(up *feed.Up) {
			s.mu.Lock()
			defer s.mu.Unlock()
			s.receiveLocked(s.now(), c, up)
		}

		self := cluster.Peer{Node: "n", Run: 1}
		receive(&feed.Up{Hello: &feed.Hello{Term: 1, Registration: cluster.Registration{Peer: self, Knows: release.Highest}}})
		next()
		publish := func(epoch cluster.Epoch) {
			s.mu.Lock()
			defer s.mu.Unlock()
			change := &state.Change{Format: state.Format, Base: s.state.Version(), Shards: []*state.ShardRecord{
				{Config: cluster.Config{Shard: 0, Epoch: epoch}, Home: []cluster.NodeName{"other"}},
				{Config: cluster.Config{Shard: 1, Epoch: epoch}, Former: []cluster.Member{{Peer: self}}},
			}}
			check(t, s.changeStateLocked(change))
			s.publishLocked([]*state.Change{change})
		}
		publish(1)
		if p := next().Preview; p == nil || len(p.Shards) != 1 || p.Shards[0].Shard != 1 {
			t.Fatalf("the preview is %+v", p)
		}
		receive(&feed.Up{Audience: true})
		if u := next().Update; u == nil || u.Delta.Version != 2 || len(u.Delta.Shards) != 2 {
			t.Fatalf("the update is %+v", u)
		}

		// Until the node asks again, changes gather at the leader, and previews still go out.
		for epoch := cluster.Epoch(2); epoch <= 3; epoch++ {
			publish(epoch)
			if down := next(); down.Preview == nil {
				t.Fatalf("a node that had not asked was sent %+v", down)
			}
		}
		receive(&feed.Up{Audience: true})
		if u := next().Update; u == nil || u.Since != 2 || u.Delta.Version != 4 {
			t.Fatalf("the second update is %+v", u)
		}
	})
}
