package backup

import (
	"context"
	"errors"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"example.com/catena/internal/storage/store"
)

// waitingPart returns a part of a cut, and its head's end of the stream.
func waitingPart(t *testing.T) (*Part, *stream) {
	ours, theirs := net.Pipe()
	p := &Part{partInfo: partInfo{speaks: speaks{format}}, stream: newStream(ours, 0), left: func(context.Context) bool { return false }}
	p.cut = &Cut{Parts: []*Part{p}}
	t.Cleanup(p.cut.Close)
	return p, newStream(theirs, 0)
}

func TestAHeadGivesUpThePartOfAStoppedCommand(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, head := waitingPart(t)
		defer time.AfterFunc(2*unreadTimeout, p.cut.Close).Stop()
		began := time.Now()
		if _, err := head.expectScan(); !errors.Is(err, errUnasked) || time.Since(began) != unreadTimeout {
			t.Errorf("after %v the head gets %v", time.Since(began), err)
		}
	})
}

func TestAPartMayWaitADayForItsTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, head := waitingPart(t)
		p.keepWanted()
		time.AfterFunc(24*time.Hour, func() { _ = p.Scan(t.Context(), store.Selection{}, nil) })
		if _, err := head.expectScan(); err != nil {
			t.Fatal(err)
		}
		// The scan's own requests have no deadline, and no reminder comes among them.
		go func() {
			for range 2 * unreadTimeout / waitNotice {
				time.Sleep(waitNotice)
				_ = newStream(head.Conn, 0).send(kindWait, nil)
			}
			p.cut.Close()
		}()
		began := time.Now()
		if k, _, err := head.receive(); err == nil || time.Since(began) < unreadTimeout+remindEvery {
			t.Errorf("the head gets kind %d and %v after %v", k, err, time.Since(began))
		}
	})
}
