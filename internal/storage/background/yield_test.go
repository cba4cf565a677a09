package background

import (
	"testing"
	"testing/synctest"
	"time"
)

// spend has a job with a need of 24 MiB/s work for ten seconds, with yields of this length.
// It returns the job's rate, and the share of its looks at which it yielded.
func spend(t *testing.T, yieldTakes time.Duration) (perSecond, yielded float64) {
	synctest.Test(t, func(t *testing.T) {
		j, yields := newScheduler().NewClass(Steady(24*mib)).NewJob(t.Context()), 0
		j.courtesy.yield = func() bool {
			yields++
			time.Sleep(yieldTakes)
			return true
		}
		for began := time.Now(); time.Since(began) < 10*time.Second; {
			if err := j.Spend(lookEvery / 4); err != nil {
				t.Fatal(err)
			}
		}
		perSecond, yielded = float64(j.Spent())/10/mib, float64(yields)/float64(j.Spent()/lookEvery)
	})
	return perSecond, yielded
}

func TestAJobGetsItsNeedWhenEveryYieldCostsATimeSlice(t *testing.T) {
	perSecond, yielded := spend(t, 4*time.Millisecond)
	if wantAbout(t, "on busy cores", perSecond, 24); yielded < 0.1 {
		t.Errorf("it yielded at only %.2f of its looks", yielded)
	}
}

func TestAJobThatCanAffordItAlwaysYields(t *testing.T) {
	if _, yielded := spend(t, 200*time.Microsecond); yielded < 1 {
		t.Errorf("it yielded at only %.2f of its looks", yielded)
	}
}
