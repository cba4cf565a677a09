package datagram

import (
	"encoding/binary"
	"encoding/hex"
	"errors"
	"net"
	"net/http"
	"net/netip"
	"sync/atomic"

	"example.com/catena/internal/base/cpu/rounds"
	"example.com/catena/internal/base/cpu/spin"
	"example.com/catena/internal/base/fault"
	"example.com/catena/internal/base/memory/ledger"
)

const (
	// nodeRoom is asked of the kernel for the calls that wait for a node. It holds about 8,000. Where net.core.rmem_max
	// allows a socket less, there are more sockets, up to mostSockets.
	nodeRoom    = 8 << 20
	mostSockets = 16
)

// Hub is a node's end of all sessions. A nil one grants none.
type Hub struct {
	Counts Counts

	sessions table[Served]
	sockets  []*udp
	unwatch  []func()
	outlets  []*outlet
	account  *ledger.Account
	at       netip.Addr
	// relays counts the calls of Relay, which take turns among the outlets.
	relays atomic.Uint32

	// provedAt counts the proved sessions of each IP address. mu comes after an outlet's and a session's.
	mu       spin.Mutex
	provedAt map[[16]byte]int
}

// Counts are those of a hub since its start.
type Counts struct {
	// Received and Sent are datagrams. Refused are those of the received ones that were dropped: forged, damaged, replayed, or for a session that had ended or had to wait.
	Received, Sent, Refused atomic.Uint64
	// Relayed are those of the sent ones that another node had sealed.
	Relayed atomic.Uint64
	// Checks are those of clients. Repaired are the parcels of either direction that then took the stream.
	Checks, Repaired atomic.Uint64
	// Proved is the number of sessions now whose path has been proved.
	Proved atomic.Int64
}

// Listen opens the UDP port that has the address and the number of a TCP listener. The pool, which has so many cores, reads and
// writes it. The account holds what busy sessions keep of their answers.
func Listen(tcp net.Addr, pool *rounds.Pool, cores int, account *ledger.Account) (*Hub, error) {
	return listen(addressOf(tcp), pool, cores, account, nodeRoom)
}

// listen asks for roomEach for each socket.
func listen(at netip.AddrPort, pool *rounds.Pool, cores int, account *ledger.Account, roomEach int) (*Hub, error) {
	if !at.IsValid() || !supported {
		return nil, errors.ErrUnsupported
	}
	h := &Hub{account: account, at: at.Addr(), provedAt: map[[16]byte]int{}}
	h.sessions.init()
	// With a pair of tasks for every two cores, any node can spend all its time here.
	inlets := make([]*inlet, min(max(cores/2, 1), mostSockets))
	for i, room := 0, 0; i < len(inlets) || room < nodeRoom && i < mostSockets; i++ {
		u, err := openUDP(at, roomEach, true)
		if err != nil {
			h.Close()
			return nil, err
		}
		u.filter(h.sessions.mark)
		if h.sockets, room = append(h.sockets, u), room+u.room; i < len(inlets) {
			in, out := &inlet{hub: h}, &outlet{hub: h, udp: u}
			in.task, out.task = pool.NewTask(in.read), pool.NewTask(out.write)
			inlets[i], h.outlets = in, append(h.outlets, out)
		}
		inlets[i%len(inlets)].sockets |= 1 << i
	}
	for i, u := range h.sockets {
		unwatch, err := pool.WatchArrivals(u.fd, func() { inlets[i%len(inlets)].wake(i) })
		if err != nil {
			h.Close()
			return nil, err
		}
		h.unwatch = append(h.unwatch, unwatch)
	}
	return h, nil
}

// Close frees the port.
func (h *Hub) Close() {
	if h == nil {
		return
	}
	for _, unwatch := range h.unwatch {
		unwatch()
	}
	for _, u := range h.sockets {
		u.close()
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

// Relay sends, in this round, what Served.Entrust has appended on another node, and reports whether it takes all of that.
// It leaves out the machines that have proved no path to this node: the same address may be a stranger's here.
func (h *Hub) Relay(sealed []byte) (all bool) {
	if h == nil || len(sealed) == 0 {
		return len(sealed) == 0
	}
	return !fault.PathToClients().Sends() || h.outlets[int(h.relays.Add(1))%len(h.outlets)].relay(sealed)
}

// countProved adds a session of that address to those that are proved, or with a change of -1 takes it away.
func (h *Hub) countProved(ip [16]byte, change int) {
	h.Counts.Proved.Add(int64(change))
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.provedAt[ip] += change; h.provedAt[ip] == 0 {
		delete(h.provedAt, ip)
	}
}

// mayRelayTo refuses an address that means another machine on each machine, unless the whole cluster is on one.
func (h *Hub) mayRelayTo(a *address) bool {
	ip := a.addr()
	return ip.IsGlobalUnicast() || ip.IsLoopback() && h.at.IsLoopback()
}
