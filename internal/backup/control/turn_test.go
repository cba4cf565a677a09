package control

import (
	"context"
	"errors"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"example.com/catena/internal/backup/format"
	"example.com/catena/internal/backup/protocol"
	"example.com/catena/internal/storage/store/engine"
)

// waitingPart returns a part of a cut, and its head's end of the connection.
func waitingPart(t *testing.T) (*Part, *protocol.Conn) {
	ours, theirs := net.Pipe()
	p := &Part{PartInfo: protocol.PartInfo{Speaks: protocol.Speaks{Format: format.BlockFormat}}, Conn: protocol.NewConn(ours, 0), left: func(context.Context) bool { return false }}
	p.cut = &Cut{Parts: []*Part{p}}
	t.Cleanup(p.cut.Close)
	return p, protocol.NewConn(theirs, 0)
}

func TestAHeadGivesUpThePartOfAStoppedCommand(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, head := waitingPart(t)
		defer time.AfterFunc(2*protocol.UnreadTimeout, p.cut.Close).Stop()
		began := time.Now()
		if _, err := head.ExpectScan(); !errors.Is(err, protocol.ErrUnasked) || time.Since(began) != protocol.UnreadTimeout {
			t.Errorf("after %v the head gets %v", time.Since(began), err)
		}
	})
}

func TestAPartMayWaitADayForItsTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, head := waitingPart(t)
		p.keepWanted()
		time.AfterFunc(24*time.Hour, func() { _ = p.Scan(t.Context(), engine.Selection{}, nil) })
		if _, err := head.ExpectScan(); err != nil {
			t.Fatal(err)
		}
		// The scan's own requests have no deadline, and no reminder comes among them.
		go func() {
			for range 2 * protocol.UnreadTimeout / protocol.WaitNotice {
				time.Sleep(protocol.WaitNotice)
				_ = protocol.NewConn(head.Conn, 0).Send(protocol.KindWait, nil)
			}
			p.cut.Close()
		}()
		began := time.Now()
		if k, _, err := head.Receive(); err == nil || time.Since(began) < protocol.UnreadTimeout+remindEvery {
			t.Errorf("the head gets kind %d and %v after %v", k, err, time.Since(began))
		}
	})
}
