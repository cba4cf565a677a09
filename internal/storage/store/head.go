package store

import (
	"time"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/storage/cross"
	"example.com/catena/internal/storage/store/ids"
	"example.com/catena/internal/storage/store/overlay"
	"example.com/catena/internal/storage/store/record"
)

// headState is the overlay, and what else a head remembers between its entries. It ends with the head.
type headState struct {
	overlay.Overlay
	ticker ids.Ticker
	// feedDueAt is the monotonic time of the next look at the change feed.
	feedDueAt time.Duration
	// feedSetAt is an entry since which no command has changed the feed's settings, or zero.
	feedSetAt cluster.Seq
	// lastLoad is the last entry that loads rows. The layers lack those.
	lastLoad cluster.Seq
	oldHolds cross.OldHolds
	// checked is a loss whose check this head has ended below level 3. checkWanted says that something has waited for one.
	checked     record.Loss
	checkWanted bool
}

// DropUncommitted forgets all that Execute did and Apply has not seen. It returns the calls that
// were waiting for holds or votes, which have had no effect. The caller must pass each to Forget.
func (s *Shard) DropUncommitted() (waiting []Call) {
	s.overlay, s.mover = headState{}, mover{shard: s, stirred: true}
	s.expiries.endSweep()
	s.latches.breakIf(func(l *longCall) bool { return !l.read })
	return s.resign()
}

// OverlaySize returns the bytes that index the entries which are executed and
// not applied. With small values it is several times their payloads. The caller
// bounds it, by waiting for Apply.
func (s *Shard) OverlaySize() (bytes int) { return s.overlay.Size() }
