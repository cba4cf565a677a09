package chain

import "testing"

// The round in flight may have been confirmed by some members before the read arrived.
func TestAReadDoesNotJoinTheRoundInFlight(t *testing.T) {
	var r Replica
	first := r.Confirm()
	r.startRound()
	if second := r.Confirm(); second <= first {
		t.Fatalf("a read that came during round %d waits only for round %d", first, second)
	}
}
