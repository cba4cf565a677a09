package store

import (
	"cmp"
	"errors"
	"time"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/storage/store/feed"
	"example.com/catena/internal/storage/store/record"
)

// ChangeFeed is a SetFeed that a head logs only if it has logged no other since an entry of its own.
// So one that comes late, or twice, does nothing.
type ChangeFeed struct {
	record.SetFeed
	After cluster.Position
}

var errFeedChanged = errors.New("the settings of the change feed may have changed since the command has read them")

// admitFeedChange sees each record that comes from outside, and each empty entry. The first is as far as the head remembers.
func (x *recordExecution) admitFeedChange(rec record.Record) error {
	o, at := &x.overlay, x.now.At
	o.feedSetAt = cmp.Or(o.feedSetAt, at.Seq)
	if change, ok := rec.(*ChangeFeed); ok {
		if change.After.Epoch != at.Epoch || change.After.Seq < o.feedSetAt {
			return errFeedChanged
		}
		o.feedSetAt = at.Seq
	}
	return nil
}

// HasFeed reports whether the feed is on, as of the last entry applied.
func (s *Shard) HasFeed() bool { return s.applied.Feed.On() }

// FeedSettings returns those of the last entry applied.
func (s *Shard) FeedSettings() cluster.FeedSettings {
	return cluster.FeedSettings{Keep: s.applied.Feed.Keep, Size: s.applied.Feed.Size}
}

// tendFeedEvery is how often a head looks at the floors, and logs the time of an idle shard that is being archived.
const tendFeedEvery = time.Second

// tendFeed comes before an entry's calls. It reports whether the entry must have the time, even if nothing else.
func (x *callExecution) tendFeed() (archived bool) {
	o := &x.overlay
	x.executor.Noting = o.Meta.Feed.On()
	if !o.Meta.Feed.Used() || x.now.Mono < o.feedDueAt || x.accessIn(&o.Meta).LacksRestore() {
		return false
	}
	o.feedDueAt = x.now.Mono + tendFeedEvery
	tail := x.Database().Tail
	x.tendArchived(tail.TakeHeard())
	if due, pressed := o.Meta.Feed.Due(tail.Milestones(), int64(x.header.Time), x.now.Shortage.Room); due != o.Meta.Feed.Floors {
		x.logAs(&record.SetFloors{Floors: due, Pressed: pressed}, 0)
	}
	return o.Meta.Feed.On() && tail.Archived()
}

// logTime ends an entry. If that has no records it gets a header alone: an issuer must not come before a restore that the shard may yet take.
func (x *callExecution) logTime() {
	if x.payload == nil && x.header.Time > x.overlay.Meta.Time {
		x.issuer, x.horizon = nil, nil
		x.start()
		x.takeIn(0)
	}
}

// publishFeed shows readers the applied state.
func (s *Shard) publishFeed() {
	if m := &s.applied; m.Feed.Used() || m.RowsCame() != 0 || m.Gaps.Lacks != 0 {
		s.Database().Tail.Publish(&feed.View{
			State: m.Feed, Version: m.FeedEnd(), Time: int64(m.Time), Ranges: m.Ranges, Incoming: m.Moves.In,
			Empty: m.Origin.Stage == record.Empty, Restoring: m.Origin.Stage == record.Restoring,
			Came: int64(m.RowsCame()), Lacks: int64(m.Gaps.Lacks), Losses: m.Losses(),
		})
	}
}
