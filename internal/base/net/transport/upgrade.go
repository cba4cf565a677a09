package transport

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"maps"
	"net"
	"net/http"
	"time"

	"example.com/catena/internal/base/protocol/cluster"
)

// protocol names the version of the frames, and of the streams that clients and commands open.
// What servers say to each other has a number of its own, release.Protocol.
const protocol = "catena/1"

// ClusterHeader carries the ID of the cluster that the caller means to reach.
const ClusterHeader = "Catena-Cluster"

// Dial opens a stream to the handler at path, which calls Accept. The context
// bounds only the opening.
func (n *Network) Dial(ctx context.Context, address, path string, header http.Header) (net.Conn, error) {
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, n.URL(address, path), nil)
	if err != nil {
		return nil, err
	}
	maps.Copy(req.Header, header)
	nameRelease(req)
	req.Header.Set("Connection", "Upgrade")
	req.Header.Set("Upgrade", protocol)
	conn, err := n.dial(ctx, address, isForPeer(req))
	if err != nil {
		return nil, err
	}
	stop := context.AfterFunc(ctx, func() { _ = conn.Close() })
	opened, err := upgrade(conn, req)
	if !stop() {
		err = ctx.Err()
	}
	if err != nil {
		_ = conn.Close()
		return nil, fmt.Errorf("connect to %s: %w", address, err)
	}
	return opened, nil
}

func upgrade(conn net.Conn, req *http.Request) (net.Conn, error) {
	if err := req.Write(conn); err != nil {
		return nil, err
	}
	reader := bufio.NewReader(conn)
	resp, err := http.ReadResponse(reader, req)
	if err != nil {
		return nil, err
	}
	defer resp.Body.Close()
	if resp.StatusCode != http.StatusSwitchingProtocols {
		return nil, ResponseError(resp)
	}
	opened := newStream(conn, reader)
	opened.granted = resp.Header
	if s, ok := layer[*socket](conn); ok {
		s.readFor(opened)
	}
	return opened, nil
}

// Granted returns the header of the response that has opened a stream from Dial. Only the first call does, so that it need not be kept.
func Granted(conn net.Conn) (header http.Header) {
	if s, ok := conn.(*stream); ok {
		header, s.granted = s.granted, nil
	}
	return header
}

// TLSState returns that of a stream, or nil if it has no TLS.
func TLSState(conn net.Conn) *tls.ConnectionState {
	if s, ok := conn.(*stream); ok {
		if secured, ok := s.Conn.(*tls.Conn); ok {
			return new(secured.ConnectionState())
		}
	}
	return nil
}

// Accept takes over the connection of a request made by Dial, and sends the header
// that has been set. On an error it has already answered the request.
func Accept(w http.ResponseWriter, r *http.Request) (net.Conn, error) {
	if got := r.Header.Get("Upgrade"); got != protocol {
		err := fmt.Errorf("the wire format %q is unknown; this process speaks %q", got, protocol)
		http.Error(w, err.Error(), http.StatusUpgradeRequired)
		return nil, err
	}
	response := bytes.NewBufferString("HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: " + protocol + "\r\n")
	_ = w.Header().Write(response) // a buffer takes it all
	response.WriteString("\r\n")
	conn, buffered, err := http.NewResponseController(w).Hijack()
	if err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return nil, err
	}
	tuneStream(conn)
	_, err = response.WriteTo(conn)
	if err = errors.Join(err, conn.SetDeadline(time.Time{})); err != nil {
		_ = conn.Close()
		return nil, err
	}
	opened := newStream(conn, buffered.Reader)
	if opened.place, _ = innermost(conn).(*accepted); opened.place != nil {
		opened.place.countStream(1)
	}
	return opened, nil
}

// SameCluster answers the request with an error, and returns false, if it is
// meant for a cluster other than id.
func SameCluster(w http.ResponseWriter, r *http.Request, id cluster.ID) bool {
	if want := cluster.ID(r.Header.Get(ClusterHeader)); want != "" && want != id {
		http.Error(w, fmt.Sprintf("this process belongs to cluster %q, not %q", id, want), http.StatusMisdirectedRequest)
		return false
	}
	return true
}
