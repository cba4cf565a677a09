package serve

import (
	"io"
	"net"
	"testing"
	"testing/synctest"

	"example.com/catena/internal/backup/protocol"
	"example.com/catena/internal/base/files/quota"
)

func TestAScanBeyondTheLimitWaitsForAnotherToEnd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ours, theirs := net.Pipe()
		defer ours.Close()
		go func() { _, _ = io.Copy(io.Discard, theirs) }()
		r, limit := newRoom(), quota.OpenFiles().Scans()
		begun := make(chan error, limit+1)
		for range limit + 1 {
			go func() { begun <- r.beginScan(protocol.NewConn(ours, 0)) }()
		}
		if synctest.Wait(); len(begun) != limit {
			t.Errorf("%d scans have begun, and the limit is %d", len(begun), limit)
		}
		r.endScan()
		if synctest.Wait(); len(begun) != limit+1 {
			t.Error("the last scan has not begun after another ended")
		}
	})
}
