package catena

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"example.com/catena/internal/base/protocol/cluster"
)

func (f *fakeCluster) rename(id cluster.ID) {
	d := *f.delta.Load()
	d.Cluster = id
	f.delta.Store(&d)
}

// twoClusters returns a cluster that applies every write, and a stranger that keeps what it gets.
func twoClusters(t *testing.T) (ours, theirs *fakeCluster) {
	ours, theirs = newFakeCluster(t, 2, 1), newFakeCluster(t, 2, 1)
	ours.nodes[0].always(applied)
	theirs.rename("theirs")
	return ours, theirs
}

func clientOf(t *testing.T, options *Options, seeds ...*fakeNode) *Client {
	var addresses []string
	for _, n := range seeds {
		addresses = append(addresses, n.server.Listener.Addr().String())
	}
	c, err := NewClient(strings.Join(addresses, ","), options)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(c.Close)
	return c
}

func TestSeedsThatDisagreeEndTheClientForGood(t *testing.T) {
	ours, theirs := twoClusters(t)
	c := clientOf(t, nil, theirs.nodes[0], ours.nodes[0], ours.nodes[1])
	for range 2 {
		if err := beginCommit(t, c, put("p")).expect(Invalid).err; !errors.Is(err, ErrWrongCluster) || len(theirs.nodes[0].arrivals) > 0 {
			t.Fatalf("got %v, and the stranger %d calls", err, len(theirs.nodes[0].arrivals))
		}
		ours.rename("theirs")
	}
}

func TestASeedThatDisagreesLateStillEndsTheClient(t *testing.T) {
	t.Parallel()
	ours, theirs := twoClusters(t)
	ours.nodes[0].gate.Lock()
	c := clientOf(t, nil, theirs.nodes[0], theirs.nodes[1], ours.nodes[0])
	p := beginCommit(t, c, put("p"))
	theirs.nodes[0].next()
	ours.nodes[0].gate.Unlock()
	if !errors.Is(p.expect(Unknown).err, ErrWrongCluster) {
		t.Fatal(p.err)
	}
	beginCommit(t, c, put("p")).expect(Invalid)
}

func TestALoneStrangerGetsNoCall(t *testing.T) {
	t.Parallel()
	ours, theirs := twoClusters(t)
	for _, n := range ours.nodes {
		n.server.Close()
	}
	for _, dead := range [][]*fakeNode{ours.nodes, ours.nodes[:1]} {
		c := clientOf(t, &Options{Timeout: 500 * time.Millisecond}, append([]*fakeNode{theirs.nodes[0]}, dead...)...)
		if _, err := c.Commit(t.Context(), put("p")); !errors.Is(err, ErrRetryable) || len(theirs.nodes[0].arrivals) > 0 {
			t.Fatalf("got %v, and the stranger %d calls", err, len(theirs.nodes[0].arrivals))
		}
	}
}

func TestALoneSurvivorIsBelieved(t *testing.T) {
	f := newFakeCluster(t, 3, 1)
	f.nodes[0].always(applied)
	f.nodes[1].server.Close()
	f.nodes[2].server.Close()
	beginCommit(t, clientOf(t, nil, f.nodes...), put("p")).expect(Applied)
}

func TestALoneSurvivorsHungPeersAreNotWaitedFor(t *testing.T) {
	t.Parallel()
	f := newFakeCluster(t, 3, 1)
	f.nodes[0].always(applied)
	for _, n := range f.nodes[1:] {
		n.gate.Lock()
		defer n.gate.Unlock()
	}
	// The call ends before the questions to the hung nodes do.
	if _, err := clientOf(t, &Options{Timeout: 7 * time.Second}, f.nodes...).Commit(t.Context(), put("p")); err != nil {
		t.Fatal(err)
	}
}

func TestAPinnedClientWaitsForItsOwnCluster(t *testing.T) {
	t.Parallel()
	ours, theirs := twoClusters(t)
	ours.nodes[0].gate.Lock()
	c := clientOf(t, &Options{ClusterID: "test", Timeout: 50 * time.Millisecond}, theirs.nodes[0], ours.nodes[0])
	p := beginCommit(t, c, put("p"))
	untilWrongCluster(t, c)
	ours.nodes[0].gate.Unlock()
	if p.expect(Applied); len(theirs.nodes[0].arrivals) > 0 {
		t.Fatal("the stranger got a call")
	}
}

// untilWrongCluster makes calls that run out of time, until one is told that another cluster answers.
func untilWrongCluster(t *testing.T, c *Client) {
	t.Helper()
	begin(t, func(ctx context.Context) (result Result, err error) {
		for ctx.Err() == nil && !errors.Is(err, ErrWrongCluster) {
			_, err = c.Get(context.Background(), "p", "k")
		}
		return result, err
	}).expect(Invalid)
}

func TestAClientKeepsItsClusterWhileAnotherHasItsAddresses(t *testing.T) {
	t.Parallel()
	f := newFakeCluster(t, 2, 1)
	c := f.client(&Options{Timeout: 50 * time.Millisecond})
	p := beginCommit(t, c, put("p"))
	first := f.nodes[0].next()
	if first.answer(applied); p.expect(Applied) != nil && c.ClusterID() != "test" {
		t.Fatalf("the cluster is %q", c.ClusterID())
	}

	f.rename("theirs")
	_ = first.conn.Close()
	untilWrongCluster(t, c)
	p = beginCommit(t, c, put("p"))
	if untilWrongCluster(t, c); len(f.nodes[0].arrivals) > 0 {
		t.Fatal("the stranger got a call")
	}
	f.rename("test")
	f.nodes[0].next().answer(applied)
	p.expect(Applied)
}
