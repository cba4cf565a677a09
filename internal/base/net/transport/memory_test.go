package transport

import (
	"errors"
	"io"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"
)

var roomy = limits{connections: upTo(1000), greeting: time.Hour, idle: time.Hour, standstill: time.Hour}

func TestClientsThatFillTheMemoryLeaveSomeForOthers(t *testing.T) {
	const memory = 64 * http1Memory
	address := serveWith(t, &Network{PortMemory: memory}, roomy, func(http.ResponseWriter, *http.Request) {})
	first := send(t, address, postCommit)
	admitted := 0
	for conn := first; strings.Contains(statusLine(conn), "200") && admitted < 100; conn = send(t, address, postCommit) {
		admitted++
	}
	if want := memory / 8 * int(forClients) / http1Memory; admitted != want {
		t.Fatalf("%d clients got in, want %d", admitted, want)
	}
	for range 8 {
		send(t, address, "")
	}
	for _, path := range []string{"/", "/admin/v1/x", wirePath("/internal/link")} {
		conn := send(t, address, "GET "+path+" HTTP/1.1\r\nHost: localhost\r\n\r\n")
		if line := statusLine(conn); !strings.Contains(line, "200") {
			t.Errorf("%s got %q", path, line)
		}
		_ = conn.Close()
	}
	long := send(t, address, getRoot[:len(getRoot)-2]+"Cookie: "+strings.Repeat("c", 60<<10))
	if _, err := io.ReadAll(long); errors.Is(err, os.ErrDeadlineExceeded) {
		t.Error("half of long headers were kept")
	}
	if _, _ = io.WriteString(first, postCommit); !strings.Contains(statusLine(first), "200") {
		t.Error("a client that has its place was not served")
	}
	_ = first.Close()
	for began := time.Now(); !strings.Contains(statusLine(send(t, address, postCommit)), "200"); time.Sleep(10 * time.Millisecond) {
		if time.Since(began) > time.Minute {
			t.Fatal("the memory of a closed connection did not come back")
		}
	}
}

func TestConnectionsThatOnlyAskedLeaveTheRoomToCalls(t *testing.T) {
	const places = 64
	address := serveWith(t, &Network{PortMemory: places * http1Memory}, roomy, func(http.ResponseWriter, *http.Request) {})
	for i := range places / 2 {
		statusLine(send(t, address, getRoot))
		if line := statusLine(send(t, address, postCommit)); !strings.Contains(line, "200") {
			t.Fatalf("client %d got %q", i, line)
		}
	}
}

func TestTheRequestsOfOneConnectionTakeMemory(t *testing.T) {
	const memory, requests = 64 * requestMemory, 100
	entered, leave := make(chan struct{}), make(chan struct{})
	address := serveWith(t, &Network{PortMemory: memory}, roomy, func(_ http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/wait" {
			entered <- struct{}{}
			<-leave
		}
	})
	client := clientsOfBothProtocols()["HTTP/2"]
	status := func(path string) int {
		resp, err := client.Post("http://"+address+path, "", nil)
		if err != nil {
			return 0
		}
		defer resp.Body.Close()
		return resp.StatusCode
	}
	for round := range 2 {
		ended, admitted := make(chan int, requests), 0
		for range requests {
			go func() { ended <- status("/wait") }()
			select {
			case <-entered:
				admitted++
			case got := <-ended:
				if got != http.StatusServiceUnavailable {
					t.Fatalf("a request got %d", got)
				}
			}
		}
		if want := 1 + (memory/8*int(forRequests)-http2Memory)/requestMemory; admitted != want {
			t.Fatalf("%d requests got in during round %d, want %d", admitted, round, want)
		}
		for range admitted {
			leave <- struct{}{}
			<-ended
		}
	}
}
