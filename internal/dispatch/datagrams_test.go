package dispatch

import (
	"testing"
	"time"
)

func TestSlowAnswersPutChecksOffButOneOutlierHardlyDoes(t *testing.T) {
	const least, usual = 20 * time.Millisecond, 3 * time.Millisecond
	var u usualTime
	for range 50 {
		u.note(usual)
	}
	if u.note(time.Minute); u.checkAfter(least) > 2*least {
		t.Errorf("one slow answer has put checks off to %v", u.checkAfter(least))
	}
	for took := usual; took < longestCheckAfter/2; took += took / 4 {
		for range 3 {
			u.note(took)
		}
		if after := u.checkAfter(least); after <= took {
			t.Errorf("answers take %v, and count as late after %v", took, after)
		}
	}
	for range 50 {
		u.note(usual)
	}
	if after := u.checkAfter(least); after != least {
		t.Errorf("after the overload, checks wait for %v", after)
	}
}
