package datagram

import (
	"testing"
	"time"
)

func TestChecksComeSoonOnlyWhileLossesGiveReason(t *testing.T) {
	socket := NewSocket()
	own, other := &Session{wary: &socket.wary}, &Session{wary: &socket.wary}
	expect := func(when string, want time.Duration) {
		t.Helper()
		if got := other.CheckAfter(); got != want {
			t.Fatalf("%s, checks wait for %v", when, got)
		}
	}
	expect("at first", waryCheckAfter)
	for range waryFor {
		own.answeredLocked(true)
	}
	expect("after many answers", soundCheckAfter)
	own.overtaken, own.wasBehind = 2, true
	own.troubleLocked()
	own.answeredLocked(false)
	expect("after a loss on another path", waryCheckAfter)
	if got := own.CheckAfter(); got != troubledCheckAfter {
		t.Errorf("after a loss on the same path, checks wait for %v", got)
	}
	if own.answeredLocked(false); own.trouble != 0 {
		t.Errorf("the trouble is still %d", own.trouble)
	}
	expect("once its datagrams have come after all", soundCheckAfter)
}

func TestAPathThatLosesOneCallInAHundredIsLeft(t *testing.T) {
	for every, left := range map[int]bool{100: true, 1000: false} {
		s := &Session{wary: new(wariness), usable: true, prober: time.NewTimer(time.Hour)}
		for i := range 20 * every {
			if s.answeredLocked(true); i%every == 0 {
				s.troubleLocked()
			}
		}
		if s.prober.Stop(); s.usable == left {
			t.Errorf("with a loss in %d calls, usable is %v", every, s.usable)
		}
	}
}

func TestAParcelWhoseRepairIsOnItsWayNeedsAnotherCheck(t *testing.T) {
	s := &Session{end: end{owner: new(counter)}}
	s.outbox.begin(0, streamed)
	s.outbox.end()
	s.checkLocked()
	if err := s.takeReport(receipts{}, false, nil); err != nil || !s.unchecked {
		t.Errorf("no check would follow: %v", err)
	}
}
