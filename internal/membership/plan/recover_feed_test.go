package plan

import (
	"testing"
	"time"

	"example.com/catena/internal/base/protocol/cluster"
)

func TestTheFeedsSettingsOutlastAShardsDisksUntilAHeadHasThemAgain(t *testing.T) {
	w, on := newWorld(t, 3, 3, 1, Options{}), cluster.FeedSettings{Keep: time.Hour, Size: 1 << 20}
	tell := func(feed cluster.FeedSettings) {
		head := w.chain(0)[0]
		w.planner.Report(w.now, head.Peer, cluster.Report{Epoch: w.config(0).Epoch, TellsFeed: true, Feed: feed})
		w.commit(w.planner.Plan(w.now), nil)
	}
	tell(on)
	w.kill(w.machines...)
	for _, m := range w.machines {
		m.wipe()
		w.start(m)
	}
	w.committed[0] = 0
	w.run(20 * time.Second)
	w.commit(w.planner.Commands.AcceptLoss(0))
	w.awaitWhole(time.Minute)

	tell(cluster.FeedSettings{})
	w.want(w.config(0).FeedToRedo() == on, "after the loss the head is told %+v", w.config(0).FeedToRedo())
	tell(on)
	w.want(w.config(0).Feed == on && w.config(0).FeedToRedo() == cluster.FeedSettings{}, "the head has them, and is told %+v", w.config(0))
	tell(cluster.FeedSettings{})
	w.want(w.config(0).Feed == cluster.FeedSettings{}, "the feed is off, and the service has %+v", w.config(0).Feed)
}
