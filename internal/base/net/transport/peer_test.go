package transport

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"example.com/catena/internal/base/protocol/release"
)

// peerRoutes counts the calls that reach a path for peers.
func peerRoutes(calls *atomic.Int32) http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("/internal/call", func(http.ResponseWriter, *http.Request) { calls.Add(1) })
	mux.HandleFunc("/v1/call", func(http.ResponseWriter, *http.Request) {})
	return mux
}

func TestAServerRefusesPeersOfOtherProtocolsAndNamesBothReleases(t *testing.T) {
	var calls atomic.Int32
	var n Network
	l, err := n.Listen("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	server := &httptest.Server{Listener: l, Config: n.Server(peerRoutes(&calls))}
	server.Start()
	defer server.Close()
	own := describeRelease(release.Name(), release.Protocol)
	for path, want := range map[string]string{
		"/internal/call":       unnumbered,
		"/internal/v1/entries": unnumbered,
		fmt.Sprintf("/internal/%d/call", release.Protocol+1): fmt.Sprintf("release v9 (server protocol %d)", release.Protocol+1),
		fmt.Sprintf("/internal/%d0/call", release.Protocol):  "release v9",
	} {
		req, _ := http.NewRequestWithContext(t.Context(), http.MethodPost, server.URL+path, nil)
		req.Header.Set(releaseHeader, "v9")
		_, err := Fetch(server.Client(), req)
		if !errors.Is(err, ErrOtherProtocol) || !strings.Contains(err.Error(), want) || !strings.Contains(err.Error(), own) {
			t.Errorf("%s gave %v, want %q and %q in it", path, err, want, own)
		}
	}
	if calls.Load() != 0 {
		t.Errorf("%d refused calls reached their handler", calls.Load())
	}

	address := strings.TrimPrefix(server.URL, "http://")
	if err := errors.Join(post(t, address, "/internal/call"), post(t, address, "/v1/call")); err != nil || calls.Load() != 1 {
		t.Errorf("a peer of this protocol and a client got %v, and made %d calls for peers", err, calls.Load())
	}
	if err := post(t, address, "/internal/missing"); err == nil || errors.Is(err, ErrOtherProtocol) {
		t.Errorf("a missing path gave %v", err)
	}
}

func post(t *testing.T, address, path string) error {
	n := new(Network)
	client := n.HTTPClient()
	defer client.CloseIdleConnections()
	req, _ := http.NewRequestWithContext(t.Context(), http.MethodPost, n.URL(address, path), nil)
	body, err := Fetch(client, req)
	if err != nil {
		return err
	}
	defer body.Close()
	_, err = io.Copy(io.Discard, body)
	return err
}

func TestAHostsNameMakesNoCallerAServer(t *testing.T) {
	for _, host := range []string{"db1.example", "catena-server-1.example"} {
		if startsAsServer([]byte("POST /v1/commit HTTP/1.1\r\nHost: " + host + "\r\n\r\n")) {
			t.Errorf("a caller of %s passes as a server", host)
		}
	}
}
