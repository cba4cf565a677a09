package transport

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"strconv"
	"strings"

	"golang.org/x/time/rate"

	"example.com/catena/internal/base/protocol/release"
)

// Every path that is only for servers starts with peerRoot. On the wire the
// protocol's number follows. It is in the path, and not in a header, so that a
// server which knows of no numbers finds no handler, and acts on nothing.
const peerRoot = "/internal/"

// A server shows that it is one within the first serverStart bytes of a connection: by the
// path of its request, or by serverALPN in its offer of checked records or among its protocols in TLS. No host's name has a slash.
const (
	serverStart = 512
	serverALPN  = "catena/server"
)

func startsAsServer(start []byte) bool {
	start = start[:min(len(start), serverStart)]
	_, path, _ := bytes.Cut(start, []byte(" "))
	return bytes.HasPrefix(path, []byte(peerRoot)) || bytes.Contains(start, []byte(serverALPN))
}

// releaseHeader names the release of each side of a call between servers.
const releaseHeader = "Catena-Release"

// unnumbered describes a server of protocol 1.
const unnumbered = "an older release that does not give its name (server protocol 1)"

var ownPeerRoot = peerRoot + strconv.Itoa(release.Protocol) + "/"

// ErrOtherProtocol is matched by the *StatusError of a call to a server whose protocol differs.
var ErrOtherProtocol = errors.New("the server's protocol differs")

// wirePath returns a handler's path as it is sent.
func wirePath(path string) string {
	if rest, ok := strings.CutPrefix(path, peerRoot); ok {
		return ownPeerRoot + rest
	}
	return path
}

func isForPeer(req *http.Request) bool { return strings.HasPrefix(req.URL.Path, peerRoot) }

// nameRelease introduces the caller if the request is for a peer.
func nameRelease(req *http.Request) {
	if isForPeer(req) {
		req.Header = req.Header.Clone()
		req.Header.Set(releaseHeader, release.Name())
	}
}

// refuseOtherProtocols lets only servers of this protocol reach the paths for peers.
func refuseOtherProtocols(h http.Handler) http.Handler {
	peers := http.StripPrefix(strings.TrimSuffix(ownPeerRoot, "/"), http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		r.URL.Path, r.URL.RawPath = peerRoot+r.URL.Path[1:], ""
		h.ServeHTTP(w, r)
	}))
	complaints := &rate.Sometimes{Interval: complainEvery}
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !strings.HasPrefix(r.URL.Path, peerRoot) {
			h.ServeHTTP(w, r)
			return
		}
		w.Header().Set(releaseHeader, release.Name())
		if strings.HasPrefix(r.URL.Path, ownPeerRoot) {
			peers.ServeHTTP(w, r)
			return
		}
		reason := mismatch(describeCaller(r), describeRelease(release.Name(), release.Protocol))
		complaints.Do(func() { slog.Error("refused a server of another release", "from", r.RemoteAddr, "reason", reason) })
		http.Error(w, reason, http.StatusUpgradeRequired)
	})
}

func describeCaller(r *http.Request) string {
	first, _, _ := strings.Cut(strings.TrimPrefix(r.URL.Path, peerRoot), "/")
	number, err := strconv.Atoi(first)
	if err != nil {
		return unnumbered
	}
	return describeRelease(r.Header.Get(releaseHeader), number)
}

func describeRelease(name string, protocol int) string {
	return fmt.Sprintf("release %.64s (server protocol %d)", name, protocol)
}

func mismatch(caller, called string) string {
	return fmt.Sprintf("the calling server runs %s, and the called one runs %s; "+
		"they cannot work together, so stop all servers and start them with one release", caller, called)
}
