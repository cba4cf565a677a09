// Package datagram lets a client's small frames, and their answers, go by UDP beside the stream that they belong to.
// A lone call costs a node far less so (journal/datagrams.md).
//
// A session is agreed in a stream's upgrade, has its keys from that stream, and ends with it. A frame that a session
// has taken arrives exactly once, in any order, unless the stream ends. When a session does not take a frame, the
// stream must. So nothing above depends on whether UDP works.
//
// There are three layers:
//   - Records (record.go) seal each datagram, and refuse forged and replayed ones, as those of DTLS 1.3 do.
//   - Parcels (parcels.go) are what records carry: numbered runs of frames, which the sender keeps until they are
//     acknowledged. That happens only by the parcels that go the other way.
//   - Control frames (control.go) go on the stream. They prove a path, and carry the parcels that were lost.
//
// A node has no timer. Its client sees a gap, or that an answer is late, and checks.
package datagram

import (
	"crypto/rand"
	"encoding/hex"
	"errors"
	"net"
	"net/http"
	"net/netip"
	"time"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/wire"
)

const (
	// maxDatagram is what any path of IPv6 carries whole.
	maxDatagram = 1232
	// MaxFrames is the most bytes of frames that one datagram takes.
	MaxFrames = maxDatagram - recordOverhead - parcelHeader
	// ControlShard stands in the place of a shard in a frame of the stream that is for its session.
	ControlShard cluster.ShardID = wire.SlackShard - 1
)

// Owner is the user of one end of a session.
type Owner interface {
	// Receive takes whole frames (see transport.Frames), which last only for the call. It must not block. It never
	// overlaps with itself, but may with the reading of the stream.
	Receive(frames []byte, now time.Time)
	// SendControl queues a frame for ControlShard on the stream, and may keep its body. It must not block. Any method of the session may call it.
	SendControl(body []byte)
	// Fail ends the stream. It must not wait for that.
	Fail(error)
}

var (
	errMalformed = errors.New("the other side broke the protocol of datagrams")
	errForgeries = errors.New("too many datagrams were forged")
)

// header is version in a request for an upgrade. In the response it is the node's ID for the session, and
// the secret if the stream has no TLS.
const (
	header  = "Catena-Datagrams"
	version = "1"
)

// Offer adds to the header of a Dial, so that Socket.Join may follow.
func Offer(h http.Header) {
	if supported {
		h.Set(header, version)
	}
}

func randomBytes(n int) []byte {
	b := make([]byte, n)
	_, _ = rand.Read(b) // it never fails
	return b
}

func grantIn(h http.Header) []byte {
	grant, err := hex.DecodeString(h.Get(header))
	if err != nil {
		return nil
	}
	return grant
}

// addressOf is not valid for an end that is not one of TCP, or that has a zone.
func addressOf(end net.Addr) netip.AddrPort {
	if tcp, ok := end.(*net.TCPAddr); ok && tcp.Zone == "" {
		return netip.AddrPortFrom(tcp.AddrPort().Addr().Unmap(), uint16(tcp.Port))
	}
	return netip.AddrPort{}
}
