package dispatch

import (
	"testing"
	"time"
)

func TestFlowBacksOffOncePerBurst(t *testing.T) {
	f := newFlow(maxBudget)
	for range 100 {
		f.turnedAway(time.Second, true)
	}
	if f.window != maxWindow/2 || f.maySend(time.Second) || !f.maySend(time.Second+minBackOff) {
		t.Fatalf("after one burst: %+v", f)
	}
	for range 100 {
		f.turnedAway(f.resumeAt, true)
	}
	if f.window != minWindow || f.backOff != maxBackOff {
		t.Fatalf("after many: %+v", f)
	}
}

func TestBudgetFollowsTheRateAndOutlastsAStall(t *testing.T) {
	f := newFlow(1 << 20)
	f.served(10 << 20)
	if f.measure(time.Second); f.budget != 10<<20 || f.limit() != 10<<20/8 {
		t.Fatalf("the budget is %d", f.budget)
	}
	f.measure(time.Second + measurePeriod)
	if f.measure(time.Second + 2*measurePeriod); f.budget < 8<<20 {
		t.Fatalf("after a stall the budget is %d", f.budget)
	}
}

func TestASlowLinkLeavesRoomForAFailover(t *testing.T) {
	const perPeriod = 1 << 20
	for _, overloaded := range []int{0, 2 * overloadPeriods} {
		f := newFlow(maxWindow)
		for period := range 10 * overloadPeriods {
			f.served(perPeriod)
			if f.held = perPeriod * 7 / 8; period < overloaded {
				f.held = 3 * perPeriod
			}
			f.mayHold()
			f.measure(f.measuredAt + measurePeriod)
		}
		if f.held = 3 * perPeriod; !f.mayHold() {
			t.Fatalf("after %d periods of overload, calls in flight counted as more: %+v", overloaded, f)
		}
	}
}

func TestBurstsThatDrainAreNoOverload(t *testing.T) {
	const burst = 1 << 20
	for _, gap := range []time.Duration{measurePeriod, time.Second} {
		for _, behind := range []int{0, 2 * overloadPeriods} {
			f := newFlow(maxWindow)
			f.behind = behind
			for i := range 4 * overloadPeriods {
				for f.held < burst && f.mayHold() {
					f.held += 1 << 10
				}
				if f.held < burst && (behind == 0 || i >= overloadPeriods) {
					t.Fatalf("burst %d of one in %v was cut short, from %d periods behind: %+v", i, gap, behind, f)
				}
				// An empty lane gets one tick, and then none until its next call.
				began := time.Duration(i+1) * gap
				f.measure(began)
				f.served(f.held)
				f.measure(began + tickPeriod)
			}
		}
	}
}

func TestOnlyAStandingQueueIsCutShort(t *testing.T) {
	const perPeriod = 1 << 20
	f := newFlow(maxWindow)
	period := func(answered int) {
		f.served(answered)
		f.held = 3 * perPeriod
		f.measure(f.measuredAt + measurePeriod)
	}
	for range 2 * overloadPeriods {
		if period(0); f.behind > 0 {
			t.Fatal("a stall counts as overload")
		}
	}
	f.held = 0
	for i := range overloadPeriods {
		if !f.mayHold() {
			t.Fatalf("a backlog was refused after %d periods", i)
		}
		period(perPeriod)
	}
	if f.mayHold() {
		t.Fatal("a standing queue may still grow")
	}
	for _, answered := range []int{0, 4 * perPeriod, 0} {
		if period(answered); f.mayHold() {
			t.Fatalf("the queue may grow again after a period with %d answered", answered)
		}
	}
	f.held = 0
	for range 2 {
		f.measure(f.measuredAt + measurePeriod)
	}
	if period(0); !f.mayHold() {
		t.Fatal("once the queue has drained, a stall does not get the whole budget")
	}
}
