package membership

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestTurnsAreGivenOneAtATimeAndPaidFor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, closed := newLane(mapBurst), make(chan struct{})
		began := time.Now()
		for range 3 {
			if !l.take(closed, nil) {
				t.Fatal("a turn was refused")
			}
			l.end(make([]byte, mapBurst))
		}
		if !l.take(closed, nil) || time.Since(began) != 2*time.Second {
			t.Fatalf("the fourth turn came after %v", time.Since(began))
		}
		time.AfterFunc(time.Hour, func() { close(closed) })
		if l.take(closed, nil) || l.take(nil, closed) {
			t.Fatal("a turn was given while another was held")
		}
	})
}
