package cores

import (
	"testing"
	"time"
)

func TestIdleTimeIsThatOfTheNamedCores(t *testing.T) {
	const stat = "cpu  9 9 9 700 30 9\ncpu0 1 1 1 100 0 1\ncpu1 1 1 1 200 10 1\ncpu2 1 1 1 400 20 1\ncpu3 0 0 0 0 0 0\nintr 1 2 3 4 5 6\n"
	if idle, ok := idleIn(stat, []int{0, 2}); !ok || idle != 5200*time.Millisecond {
		t.Errorf("got %v, %v", idle, ok)
	}
	for _, cores := range [][]int{nil, {3}, {2, 4}} {
		if _, ok := idleIn(stat, cores); ok {
			t.Errorf("it tells of %v", cores)
		}
	}
}
