// Package front serves the connections of a node's clients. It admits their frames within the node's
// memory and their certificates' rights, leaves the calls in the replicas' queues, and writes the answers.
//
// A replica sees no connection and no frame. It offers Queues, takes calls from each Queue,
// and replies through Answers or the Client of a call.
package front

import (
	"context"
	"math"
	"net/http"
	"time"

	"example.com/catena/internal/base/cpu/rounds"
	"example.com/catena/internal/base/memory/ledger"
	"example.com/catena/internal/base/net/datagram"
	"example.com/catena/internal/base/net/transport"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/release"
	"example.com/catena/internal/base/protocol/wire"
)

// Options are what a Server needs of its node.
type Options struct {
	Ledger *ledger.Ledger
	// Rounds reads and writes the connections.
	Rounds *rounds.Pool
	// Datagrams is nil if clients have only their streams.
	Datagrams *datagram.Hub
	// Now is the node's clock. The times of calls count from Started.
	Now     func() time.Time
	Started time.Time
	// Queues returns those of a shard's replica, or nil if the node has none.
	Queues func(cluster.ShardID) *Queues
	// Share returns the bytes that a queue may hold however short of memory the node is.
	Share func() int
}

// Server is a node's side of all its clients' connections.
type Server struct {
	TurnedAway TurnedAway

	node   Options
	ctx    context.Context
	tender tender
}

// NewServer returns a server whose connections end with ctx.
func NewServer(ctx context.Context, o Options) *Server { return &Server{node: o, ctx: ctx} }

// Connect adds a client that has no connection. Its frames come by Submit.
func (s *Server) Connect(answers Outlet, caller transport.Caller, hangUp func()) *Client {
	sealer, _ := answers.(Sealer)
	return &Client{sender: answers, sealer: sealer, caller: caller, hangUp: hangUp, server: s}
}

// ServeClient upgrades a connection to the client protocol.
func (s *Server) ServeClient(w http.ResponseWriter, r *http.Request, maps Maps) {
	session := s.node.Datagrams.Grant(w, r)
	conn, err := transport.Accept(w, r)
	if err != nil {
		session.Close()
		return
	}
	c := &Client{conn: conn, session: session, caller: transport.CallerOf(r.Context()), wantsShort: wire.WantsShortAnswers(r.Header), maps: maps, server: s}
	c.levelsBehind = release.Highest - min(wire.SenderLevel(r.Header), release.Highest)
	c.serve()
}

// newSender has no limit of its own: see Client.Behind.
func (s *Server) newSender(c *Client) *transport.Sender {
	sender := transport.NewSenderIn(s.node.Rounds, rounds.ToAnswer, math.MaxInt, transport.WritingLayers(c.conn).With(c))
	return sender.Charge(&s.node.Ledger.Reads).ExpectLarge(!c.wantsShort)
}

// submit queues a frame by the kind of its first call.
func (s *Server) submit(shard cluster.ShardID, f frame) {
	first := f.first()
	if first == nil || f.overfull() {
		f.lease.Release()
		f.client.hangUp()
		return
	}
	if !f.client.caller.Has(transport.Writer) || f.client.mayBeOldCommand(first) {
		f.body = f.client.keepPermitted(shard, f.body, IsRead(first))
		if first = f.first(); first == nil {
			f.lease.Release()
			return
		}
	}
	f.client.owed.Add(1)
	queues := s.node.Queues(shard)
	if queues == nil {
		f.refuse(shard, WrongNode)
		return
	}
	if f.lease != nil && queues.Stuck.Load() {
		f.refuse(shard, Overloaded)
		return
	}
	// A queue always has its share. Beyond that it may, like a lease, hold as much as it leaves free.
	switch accepted, wake := queues.of(first).push(f, max(s.node.Ledger.Calls.Free(), s.node.Share())); {
	case !accepted:
		f.refuse(shard, Overloaded)
	case wake:
		queues.Wake()
	}
}

// now is monotonic.
func (s *Server) now() time.Duration { return s.node.Now().Sub(s.node.Started) }
