package datagram

import (
	"encoding/binary"
	"encoding/hex"
	"errors"
	"net"
	"net/http"
	"net/netip"
	"sync/atomic"
	"time"

	"example.com/catena/internal/base/cpu/prefetch"
	"example.com/catena/internal/base/cpu/rounds"
	"example.com/catena/internal/base/fault"
	"example.com/catena/internal/base/memory/ledger"
)

const (
	// nodeRoom is asked of the kernel for the calls that wait for a node. It holds about 8,000. Where net.core.rmem_max
	// allows a socket less, there are more sockets. There is also one for every two cores, so that these can read and write at once.
	nodeRoom    = 8 << 20
	mostSockets = 16
)

// Hub is a node's end of all sessions. A nil one grants none.
type Hub struct {
	Counts Counts

	sessions table[Served]
	inlets   []*inlet
	outlets  []*outlet
	account  *ledger.Account
	at       netip.Addr
	// relays counts the calls of Relay, which take turns among the outlets.
	relays atomic.Uint32
}

// Counts are those of a hub since its start.
type Counts struct {
	// Received and Sent are datagrams. Refused are those of the received ones that were dropped: forged, damaged, replayed, or for a session that had ended or had to wait.
	Received, Sent, Refused atomic.Uint64
	// Checks are those of clients. Repaired are the parcels of either direction that then took the stream.
	Checks, Repaired atomic.Uint64
	// Proved is the number of sessions now whose path has been proved.
	Proved atomic.Int64
}

// Listen opens the UDP port that has the address and the number of a TCP listener. The pool, which has so many cores, reads and
// writes it. The account holds what busy sessions keep of their answers.
func Listen(tcp net.Addr, pool *rounds.Pool, cores int, account *ledger.Account) (*Hub, error) {
	at := addressOf(tcp)
	if !at.IsValid() {
		return nil, errors.ErrUnsupported
	}
	h := &Hub{account: account, at: at.Addr()}
	h.sessions.init()
	outlets := min(max(cores/2, 1), mostSockets)
	for room := 0; len(h.inlets) < outlets || room < nodeRoom && len(h.inlets) < mostSockets; {
		u, err := openUDP(at, h.sessions.mark, nodeRoom, true)
		if err != nil {
			h.Close()
			return nil, err
		}
		in := &inlet{hub: h, udp: u}
		in.task = pool.NewTask(in.read)
		if in.unwatch, err = pool.WatchArrivals(u.fd, in.task.Wake); err != nil {
			u.close()
			h.Close()
			return nil, err
		}
		h.inlets, room = append(h.inlets, in), room+u.room
	}
	for _, in := range h.inlets[:outlets] {
		out := &outlet{hub: h, udp: in.udp}
		out.task = pool.NewTask(out.write)
		h.outlets = append(h.outlets, out)
	}
	return h, nil
}

// Close frees the port.
func (h *Hub) Close() {
	if h == nil {
		return
	}
	for _, in := range h.inlets {
		in.unwatch()
		in.udp.close()
	}
}

// Grant answers an Offer in a request, by the header of its response, before transport.Accept.
// It returns nil if there is to be no session. Otherwise Close must follow.
func (h *Hub) Grant(w http.ResponseWriter, r *http.Request) *Served {
	if h == nil || r.Header.Get(header) != version {
		return nil
	}
	id, ok := h.sessions.reserve()
	if !ok {
		return nil
	}
	grant := binary.BigEndian.AppendUint64(nil, id)
	var secret []byte
	if r.TLS == nil {
		// Whoever can read the stream can read and change it all the same. The records still show damage and replays.
		secret = randomBytes(secretSize)
		grant = append(grant, secret...)
	} else if secret, _ = exportSecret(r.TLS, grant); secret == nil {
		h.sessions.set(id, nil)
		return nil
	}
	w.Header().Set(header, hex.EncodeToString(grant))
	return &Served{
		end: end{id: id, opener: newOpener(secret, fromClient), sealer: newSealer(secret, fromNode), outbox: outbox{account: h.account}},
		out: h.outlets[int(placeOf(id))%len(h.outlets)],
	}
}

// Relay sends, in this round, what Served.Entrust has appended on another node. It ignores what is malformed.
func (h *Hub) Relay(sealed []byte) {
	if h != nil && len(sealed) > 0 && fault.PathToClients().Sends() {
		h.outlets[int(h.relays.Add(1))%len(h.outlets)].relay(sealed)
	}
}

// mayRelayTo refuses an address that means another machine on each machine, unless the whole cluster is on one.
func (h *Hub) mayRelayTo(a *address) bool {
	ip := a.addr()
	return ip.IsGlobalUnicast() || ip.IsLoopback() && h.at.IsLoopback()
}

// inlet reads one of a hub's sockets.
type inlet struct {
	hub     *Hub
	udp     *udp
	task    *rounds.Task
	unwatch func()
	batch   batch
}

// batchesAtOnce bounds one run of an inlet.
const batchesAtOnce = 4

func (in *inlet) read(now time.Time) {
	for range batchesAtOnce {
		n := in.batch.receive(in.udp)
		if n == 0 {
			return
		}
		refused := in.deliver(n, now)
		if in.hub.Counts.Received.Add(uint64(n)); refused > 0 {
			in.hub.Counts.Refused.Add(uint64(refused))
		}
		if n < batchSize {
			return
		}
		if refused > n/2 {
			// Junk gets only the time that the round has left.
			in.task.WakeLast()
			return
		}
	}
	in.task.Wake()
}

// deliver asks for memory in stages, since with thousands of clients no cache has any session.
func (in *inlet) deliver(n int, now time.Time) (refused int) {
	var sessions [batchSize]*Served
	b := &in.batch
	for i := range n {
		if sessions[i] = in.hub.sessions.find(idOf(b.datagram(i))); sessions[i] != nil {
			prefetch.Write(sessions[i])
		}
	}
	for i, s := range sessions[:n] {
		if s != nil && s.id != idOf(b.datagram(i)) {
			sessions[i] = nil
		}
	}
	for i, s := range sessions[:n] {
		if i == 0 && s != nil {
			s.prepareToTake()
		}
		if i+1 < n && sessions[i+1] != nil {
			sessions[i+1].prepareToTake()
		}
		if s == nil || !s.take(b.datagram(i), b.sender(i), now) {
			refused++
		}
	}
	return refused
}
