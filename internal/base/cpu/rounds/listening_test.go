package rounds

import (
	"testing"
	"time"
)

func TestOnlyManyArrivalsOnManySocketsGiveListenersAClock(t *testing.T) {
	for _, c := range []struct {
		sockets, each, cores int
		want                 time.Duration
	}{{107, 25, 1, listeningPeriod}, {107, 2, 1, 0}, {9, 1000, 1, 0}, {288, 50, 8, 0}, {900, 1, 32, listeningPeriod}} {
		var taken census
		now, countedIn := time.Now(), make([]int, c.sockets)
		taken.advance(now)
		for i := range c.sockets * c.each {
			taken.count(&countedIn[i%c.sockets])
		}
		taken.advance(now.Add(censusLasts))
		if got := periodOfListening(&taken, c.cores); got != c.want {
			t.Errorf("%+v has the period %v", c, got)
		}
	}
}
