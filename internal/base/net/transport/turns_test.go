package transport

import (
	"crypto/tls"
	"io"
	"net"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func TestBegunConnectionsGoFirstAndThenTheNewest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		line := turns{free: 1}
		end := line.await(true)
		var order []string
		for _, name := range []string{"old", "begun", "new"} {
			go func() {
				defer line.await(name != "begun")()
				order = append(order, name)
			}()
			synctest.Wait()
		}
		if len(order) > 0 {
			t.Fatalf("%v did not wait", order)
		}
		end()
		if synctest.Wait(); !slices.Equal(order, []string{"begun", "new", "old"}) || line.free != 1 {
			t.Fatalf("the order was %v, and %d turns are free", order, line.free)
		}
	})
}

func TestNoTurnAndNoWaitForOneLasts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		line := turns{free: 1}
		blocked := line.await(true)
		buried := make(chan bool, 1)
		go func() { buried <- line.await(true) == nil }()
		synctest.Wait()
		for range longestLine/longestTurn + 1 {
			line.await(true)
		}
		blocked()
		if time.Sleep(time.Minute); !<-buried || !line.take(true) || line.take(true) {
			t.Fatal("the oldest caller got a turn, or there is no longer exactly one")
		}
	})
}

// turnedAway ends its first read as a port does for a caller that got no turn. The rest of that caller's handshake follows.
type turnedAway struct {
	net.Conn
	reads int
}

func (c *turnedAway) Read(p []byte) (int, error) {
	if c.reads++; c.reads == 1 {
		return 0, io.EOF
	}
	return copy(p, "the rest"), nil
}

func TestACallerThatGotNoTurnIsNotTakenForOneWithoutTLS(t *testing.T) {
	pipe, _ := net.Pipe()
	c := &served{Conn: tls.Server(&recordConn{Conn: &turnedAway{Conn: pipe}}, nil), listener: new(listener)}
	for range 2 {
		if n, err := c.Read(make([]byte, 100)); n > 0 || err == nil {
			t.Fatalf("the server has read %d bytes, with the error %v", n, err)
		}
	}
}
