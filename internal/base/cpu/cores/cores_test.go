package cores

import (
	"runtime"
	"testing"
)

func TestSpareThreadsDoNotCountAsCores(t *testing.T) {
	for _, c := range []struct{ cores, afforded, threads int }{{1, 64, 2}, {2, 64, 4}, {4, 64, 10}, {32, 64, 38}, {4, 5, 5}, {4, 2, 4}} {
		if Use(c.cores, c.afforded); Count() != c.cores || runtime.GOMAXPROCS(0) != c.threads {
			t.Errorf("%+v: there are %d cores and %d threads", c, Count(), runtime.GOMAXPROCS(0))
		}
	}
}
