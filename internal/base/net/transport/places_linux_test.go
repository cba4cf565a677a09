package transport

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"
)

func TestOneClientLeavesAPlaceForAnother(t *testing.T) {
	address := serveWithin(t, limits{connections: upTo(8), greeting: time.Hour, idle: time.Hour, standstill: time.Hour})
	for range 8 {
		statusLine(send(t, address, postCommit))
	}
	other, err := (&net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, 2)}}).Dial("tcp", address)
	if err != nil {
		t.Fatal(err)
	}
	defer other.Close()
	_, broken := io.WriteString(other, postCommit)
	if line := statusLine(other); !strings.Contains(line, "200") {
		broken = fmt.Errorf("the only connection of another client got %q", line)
	}
	if broken != nil {
		t.Fatal(broken)
	}
}

// callFrom makes a call on a new connection from one of the loopback's hosts, and reports whether it was let in.
func callFrom(t *testing.T, host byte, address string) bool {
	conn, err := (&net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, host)}}).Dial("tcp", address)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = conn.Close() })
	_, err = io.WriteString(conn, postCommit)
	return err == nil && strings.Contains(statusLine(conn), "200")
}

func TestTwoGreedyClientsComeToRest(t *testing.T) {
	const places = 20
	address := serveWithin(t, limits{connections: upTo(2 * places), greeting: time.Hour, idle: time.Hour, standstill: time.Hour})
	take := func(host byte) (got int) {
		for got <= places && callFrom(t, host, address) {
			got++
		}
		return got
	}
	if first, second, again := take(1), take(2), take(1); first != places || second < places/4 || second > places/2 || again != 0 {
		t.Fatalf("the first client got %d places, the second %d, and the first then %d more", first, second, again)
	}
}

func TestTheClientsOfACrowdDoNotDisplaceEachOther(t *testing.T) {
	const hosts, each = modestOneIn, 3
	address := serveWithin(t, limits{connections: upTo(2 * hosts * each), greeting: time.Hour, idle: time.Hour, standstill: time.Hour})
	for i := range hosts * each {
		if !callFrom(t, byte(1+i%hosts), address) {
			t.Fatalf("connection %d was refused", i)
		}
	}
	if callFrom(t, hosts+1, address) {
		t.Fatal("one more client has taken another's place")
	}
}

func TestLongPollsLeaveAPlaceForAnotherClient(t *testing.T) {
	const places = 4
	within := limits{connections: upTo(2 * places), greeting: time.Hour, idle: time.Hour, standstill: time.Hour}
	address := serveWith(t, new(Network), within, func(w http.ResponseWriter, r *http.Request) {
		defer CountAsStream(r)()
		_ = http.NewResponseController(w).Flush()
		<-r.Context().Done()
	})
	for i := range places {
		if !callFrom(t, 1, address) {
			t.Fatalf("poll %d was refused", i)
		}
	}
	if !callFrom(t, 2, address) {
		t.Fatal("the only connection of another client was refused")
	}
}
