package transport

import (
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"
)

const brief = 100 * time.Millisecond

var impatient = limits{connections: upTo(100), greeting: time.Hour, idle: time.Hour, standstill: brief}

func clientsOfBothProtocols() map[string]*http.Client {
	h2 := &http.Transport{Protocols: new(http.Protocols)}
	h2.Protocols.SetUnencryptedHTTP2(true)
	return map[string]*http.Client{"HTTP/1.1": {Transport: new(http.Transport)}, "HTTP/2": {Transport: h2}}
}

func awaitEnd(t *testing.T, what string, ended <-chan error) {
	t.Helper()
	select {
	case err := <-ended:
		if err == nil {
			t.Errorf("%s ended with no error", what)
		}
	case <-time.After(time.Minute):
		t.Errorf("%s never ended", what)
	}
}

func TestABodyOrAResponseThatStandsStillIsCut(t *testing.T) {
	ended := make(chan error, 1)
	address := serveWith(t, new(Network), impatient, func(w http.ResponseWriter, r *http.Request) {
		_, err := io.Copy(io.Discard, r.Body)
		for piece := make([]byte, 1<<20); err == nil; {
			_, err = w.Write(piece)
		}
		ended <- err
	})
	for protocol, client := range clientsOfBothProtocols() {
		resp, err := client.Get("http://" + address)
		if err != nil {
			t.Fatal(err)
		}
		awaitEnd(t, "an unread response in "+protocol, ended)
		_ = resp.Body.Close()

		body, sender := io.Pipe()
		go func() {
			if resp, err := client.Post("http://"+address, "", io.MultiReader(strings.NewReader("x"), body)); err == nil {
				_ = resp.Body.Close()
			}
		}()
		awaitEnd(t, "half a body in "+protocol, ended)
		_ = sender.Close()
	}
}

func TestHalfABodyThatNobodyReadsIsCut(t *testing.T) {
	conn := send(t, serveWithin(t, impatient), "POST / HTTP/1.1\r\nHost: localhost\r\nContent-Length: 100\r\n\r\n{")
	if _, err := io.ReadAll(conn); err != nil {
		t.Fatal(err)
	}
}

func TestASilentHandlerIsNotCut(t *testing.T) {
	l := impatient
	l.standstill = 2 * time.Second
	address := serveWith(t, new(Network), l, func(w http.ResponseWriter, r *http.Request) {
		_, _ = io.Copy(w, r.Body)
		_, _ = r.Body.Read(make([]byte, 1))
		_ = http.NewResponseController(w).Flush()
		if time.Sleep(l.standstill * 3 / 2); r.Context().Err() == nil {
			_, _ = io.WriteString(w, " and after")
		}
	})
	for protocol, client := range clientsOfBothProtocols() {
		t.Run(protocol, func(t *testing.T) {
			t.Parallel()
			resp, err := client.Post("http://"+address, "", strings.NewReader("before"))
			if err != nil {
				t.Fatal(err)
			}
			defer resp.Body.Close()
			if got, err := io.ReadAll(resp.Body); string(got) != "before and after" || err != nil {
				t.Fatalf("got %q, %v", got, err)
			}
		})
	}
}

type endless struct{ read *atomic.Int64 }

func (e endless) Read(p []byte) (int, error) {
	p = p[:min(len(p), 1<<10)]
	e.read.Add(int64(len(p)))
	return len(p), nil
}

func TestUnreadRequestsInHTTP2TakeLittleAndHoldUpNoOther(t *testing.T) {
	const unread = 20
	address := serveWith(t, new(Network), portLimits, func(_ http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/unread" {
			<-r.Context().Done()
		}
		_, _ = io.Copy(io.Discard, r.Body)
	})
	client := clientsOfBothProtocols()["HTTP/2"]
	client.Timeout = time.Minute
	post := func(path string, body io.Reader) error {
		resp, err := client.Post("http://"+address+path, "", body)
		if err == nil {
			err = resp.Body.Close()
		}
		return err
	}
	var read [unread]atomic.Int64
	for i := range unread {
		if err := post("/", io.LimitReader(endless{new(atomic.Int64)}, 4*StreamWindow)); err != nil {
			t.Fatalf("beside %d unread requests: %v", i, err)
		}
		go func() { _ = post("/unread", endless{&read[i]}) }()
		for read[i].Load() < StreamWindow {
			time.Sleep(time.Millisecond)
		}
	}
	if took := read[0].Load(); took > 2*StreamWindow {
		t.Fatalf("the server took %d bytes of a request that it does not read", took)
	}
}
