package datagram

import "time"

// A router that limits UDP may queue datagrams and lose none. All answers are then slow, and so none is late. So now and then a
// check follows a parcel, and races it on the stream. A parcel that it passes counts as lost, as does an answer that the report passes.
const (
	headStart = 4 * time.Millisecond
	// One in so many parcels is raced, and more after a loss.
	racedEvery, troubledRacedEvery = 256, 16
)

// raceLocked takes each parcel that is sent.
func (s *Session) raceLocked(number serial) {
	if s.unraced++; s.unraced < racedEvery && (s.trouble == 0 || s.unraced < troubledRacedEvery) {
		return
	}
	s.unraced = 0
	time.AfterFunc(headStart, func() {
		var check []byte
		s.mu.Lock()
		if s.outbox.stateOf(number) != nil && !s.udp.hasUnread() {
			check = s.checkLocked()
		}
		s.mu.Unlock()
		s.send(check)
	})
}
