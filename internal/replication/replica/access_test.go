package replica

import (
	"slices"
	"testing"
	"time"

	"example.com/catena/internal/base/protocol/cluster"
)

func TestAHeadTakesBackNoRangeBeforeItHasAppliedItsOpening(t *testing.T) {
	r := newRig(t)
	head := r.start("head")
	recorded := cluster.RangeTable{{HashRange: cluster.HashRange{Last: 99}, Shard: 1, Since: 7}}
	config := cluster.Config{Epoch: 1, Members: []cluster.Member{head.as(cluster.Full)}, Ranges: recorded}
	head.configure(new(config))
	r.until("the head asks for the opening", func() bool { report := head.report.Load(); return report != nil && report.WantOpen })
	if got := head.report.Load().Table(); !slices.Equal(got, recorded) {
		t.Errorf("before the opening it reports the ranges %v", got)
	}
	config.Open = true
	head.configure(&config)
	r.until("it reports that its data lacks the word", func() bool {
		head.Tick()
		return len(head.report.Load().Table()) == 0
	})
}

func TestAHeadTurnsOnTheFeedThatARecoveryHasLost(t *testing.T) {
	known := cluster.FeedSettings{Keep: time.Hour, Size: 1 << 20}
	for lostIn, want := range map[cluster.Era]cluster.FeedSettings{0: {}, 1: known} {
		r := newRig(t)
		head := r.start("head")
		head.configure(&cluster.Config{Epoch: 1, Era: 1, LostIn: lostIn, Feed: known, Members: []cluster.Member{head.as(cluster.Full)}, Open: true})
		r.until("the head leads", func() bool { return head.CheckHead(0) == nil })
		_, err := head.Commit(t.Context(), 0, nil)
		r.must(err)
		var got cluster.FeedSettings
		if head.inside(func(r *replica) { got = r.store.FeedSettings() }); got != want {
			t.Fatalf("with the loss %d, the feed is %+v after the first write", lostIn, got)
		}
		// An earlier report may have told of the feed as the loss had left it.
		r.until("it has told the service", func() bool { report := head.report.Load(); return report.TellsFeed && report.Feed == want })
	}
}
