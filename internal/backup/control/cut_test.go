package control

import (
	"context"
	"errors"
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"example.com/catena/internal/backup/format"
	"example.com/catena/internal/backup/protocol"
	"example.com/catena/internal/storage/store/engine"
)

func TestAScanThatNobodyReadsFreesTheOtherParts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cut := new(Cut)
		defer cut.Close()
		var heads []*protocol.Conn
		for range 2 {
			ours, theirs := net.Pipe()
			cut.Parts = append(cut.Parts, &Part{PartInfo: protocol.PartInfo{Speaks: protocol.Speaks{Format: format.BlockFormat}}, cut: cut, Conn: protocol.NewConn(ours, 0), left: func(context.Context) bool { return false }})
			heads = append(heads, protocol.NewConn(theirs, 0))
		}
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		go func() {
			_ = cut.Parts[0].Scan(ctx, engine.Selection{}, func([]byte) error {
				<-ctx.Done()
				return ctx.Err()
			})
		}()
		began := time.Now()
		_, err := heads[0].Expect(protocol.KindScan)
		if err := errors.Join(err, heads[0].Send(protocol.KindBlock, nil), heads[1].SetDeadline(began.Add(2*protocol.UnreadTimeout))); err != nil {
			t.Fatal(err)
		}
		if _, err := heads[1].Read(make([]byte, 1)); err != io.EOF || time.Since(began) < protocol.UnreadTimeout {
			t.Errorf("after %v the other head gets %v", time.Since(began), err)
		}
	})
}
