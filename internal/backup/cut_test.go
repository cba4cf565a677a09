package backup

import (
	"context"
	"errors"
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"example.com/catena/internal/storage/store"
)

func TestAScanThatNobodyReadsFreesTheOtherParts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cut := new(Cut)
		defer cut.Close()
		var heads []*stream
		for range 2 {
			ours, theirs := net.Pipe()
			cut.Parts = append(cut.Parts, &Part{partInfo: partInfo{speaks: speaks{format}}, cut: cut, stream: newStream(ours, 0), left: func(context.Context) bool { return false }})
			heads = append(heads, newStream(theirs, 0))
		}
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		go func() {
			_ = cut.Parts[0].Scan(ctx, store.Selection{}, func([]byte) error {
				<-ctx.Done()
				return ctx.Err()
			})
		}()
		began := time.Now()
		_, err := heads[0].expect(kindScan)
		if err := errors.Join(err, heads[0].send(kindBlock, nil), heads[1].SetDeadline(began.Add(2*unreadTimeout))); err != nil {
			t.Fatal(err)
		}
		if _, err := heads[1].Read(make([]byte, 1)); err != io.EOF || time.Since(began) < unreadTimeout {
			t.Errorf("after %v the other head gets %v", time.Since(began), err)
		}
	})
}
