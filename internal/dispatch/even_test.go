package dispatch

import (
	"testing"
	"time"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/wire"
)

// pair is traffic on a lane of light calls, beside the lane of the heavier ones.
type pair struct {
	*traffic
	heavy *lane
	kind  wire.Kind
}

func forEachPair(t *testing.T, test func(*pair)) {
	for name, c := range map[string]struct {
		kind         wire.Kind
		light, heavy class
	}{"saves": {wire.KindCommit, smallWrites, largeWrites}, "scans": {wire.KindRead, reads + 1, reads}} {
		t.Run(name, func(t *testing.T) {
			d := newUnconnected(t, false)
			if err := d.learn(&cluster.Delta{Cluster: "c", Version: 1, Settings: cluster.Settings{Shards: 1, Replicas: 3}, Shards: []*cluster.Config{{}}}); err != nil {
				t.Fatal(err)
			}
			lanes := d.routes.Load().lanes
			for _, l := range lanes {
				l.link, l.watched = newHeldLane(t).link, true
				t.Cleanup(func() { l.takeAll() })
			}
			test(&pair{&traffic{lane: lanes[c.light], t: t, now: time.Second, maxQueued: 500}, lanes[c.heavy], c.kind})
		})
	}
}

// offer reports whether the client accepts a heavy call. The light ones are all of the partition with no name.
func (p *pair) offer(partition string, blocking bool) bool {
	request := wire.Request{Kind: p.kind, Partition: []byte(partition)}
	if p.kind == wire.KindCommit {
		request.Ops = make([]byte, wire.Large)
	}
	k := &Call{Kind: p.kind, Blocking: blocking, Request: request.Append(nil), ctx: p.t.Context(), startedAt: p.now, deadline: time.Hour}
	defer p.heavy.pull(nil, p.heavy.link, p.now)
	return p.owner.enqueue(partition, k, p.now) == nil
}

func (p *pair) answerHeavy(reply []byte) {
	var answers []answer
	for number := range p.heavy.sent.all() {
		answers = append(answers, answer{number, reply})
	}
	p.heavy.receive(answers, nil, p.now)
}

func TestHeavyCallsAreShedAsTheLightOnesAre(t *testing.T) {
	const capacity, calls = 10, 1000
	forEachPair(t, func(p *pair) {
		for _, c := range []struct {
			offered     int
			partition   string
			blocking    bool
			least, most int
		}{{50, "", false, 100, 350}, {50, "quiet", false, calls, calls}, {50, "", true, calls, calls}, {5, "", false, calls, calls}} {
			p.run(2*time.Second, c.offered, capacity)
			accepted := 0
			for range calls {
				if p.run(time.Millisecond, c.offered, capacity); p.offer(c.partition, c.blocking) {
					accepted++
				}
				p.answerHeavy(applied)
			}
			if accepted < c.least || accepted > c.most {
				p.t.Errorf("%+v: %d were accepted", c, accepted)
			}
		}
	})
}

func TestInAnOverloadHeavyCallsNeitherQueueNorTravelTwice(t *testing.T) {
	forEachPair(t, func(p *pair) {
		p.run(2*time.Second, 20, 10)
		for !p.offer("", false) {
		}
		p.run(time.Second, 20, 10)
		for range 100 {
			if p.offer("", false) {
				p.t.Fatal("one was accepted behind another that the node has kept for a second")
			}
		}
		p.answerHeavy(overloaded)
		p.run(longestBackOff, 20, 10)
		if sent, ended := p.heavy.pull(nil, p.heavy.link, p.now), p.heavy.tick(p.now, false).overdue; len(sent) > 0 || len(ended) != 1 {
			p.t.Fatalf("after a refusal, %d bytes were sent and %d calls ended", len(sent), len(ended))
		}
	})
}
