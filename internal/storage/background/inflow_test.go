package background

import (
	"testing"
	"time"
)

func TestAnInflowPassesItsUsualRateAndHoldsBackAWave(t *testing.T) {
	const batch = mib / 8
	s := newScheduler()
	inflow, now := s.NewInflow(), s.began
	// offer brings batches at that rate for a second, or as often as it may, and returns the MiB that passed.
	offer := func(mibPerSecond, pressure float64, troubled bool) (passed float64) {
		for end := now.Add(time.Second); now.Before(end); passed += float64(batch) / mib {
			s.looks.add(troubled)
			wait := inflow.Admit(now, batch, pressure)
			now = now.Add(max(wait, time.Duration(batch/(mibPerSecond*mib)*float64(time.Second))))
		}
		return passed
	}
	for range 60 {
		wantAbout(t, "steady traffic on a troubled node", offer(80, 0, true), 80)
	}
	wantAbout(t, "a wave there", offer(300, 0, true), 80*headroom+leastAllowance/mib)
	wantAbout(t, "a wave that has waited long", offer(300, 0.5, true), 300)
	for range 3 {
		offer(80, 0, false)
	}
	wantAbout(t, "a wave on a calm node", offer(300, 0, false), 300)
}
