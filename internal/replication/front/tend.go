package front

import (
	"encoding/binary"
	"maps"
	"runtime"
	"slices"
	"sync"
	"time"

	"example.com/catena/internal/base/cpu/prefetch"
	"example.com/catena/internal/base/memory/ledger"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/base/sleep"
)

// tender visits all connected clients from one goroutine. With a timer for each, thousands of idle ones would keep the cores waking.
type tender struct {
	mu sync.Mutex
	// clients is nil until the goroutine runs.
	clients map[*Client]struct{}
}

// lastVisit is what the tender has seen of a client.
type lastVisit struct {
	// A frame last made progress at movedAt, when frames and moved were so high.
	movedAt              time.Duration
	taken, moved, frames int64
	told                 uint64
}

func (t *tender) add(c *Client) {
	c.lastVisit.movedAt = c.server.now()
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.clients == nil {
		t.clients = map[*Client]struct{}{}
		go t.run(c.server)
	}
	t.clients[c] = struct{}{}
}

func (t *tender) remove(c *Client) {
	t.mu.Lock()
	defer t.mu.Unlock()
	delete(t.clients, c)
}

func (t *tender) run(s *Server) {
	const visitsAtOnce = 128
	var all []*Client
	for sleep.For(s.ctx, SignOfLifeEvery) {
		t.mu.Lock()
		all = slices.AppendSeq(all[:0], maps.Keys(t.clients))
		t.mu.Unlock()
		for group := range slices.Chunk(all, visitsAtOnce) {
			for _, c := range group {
				prefetch.Read(c)
			}
			now := s.now()
			for _, c := range group {
				c.tend(now)
			}
			runtime.Gosched()
		}
		clear(all)
	}
}

// tend hangs up on a client that is idle, or whose frame stands still. It sends empty frames while the node
// receives a call or works on one. Or the client would take the connection for dead, and the work would start again.
// Those say how far its frames have come. It also tells the client when the cluster has other nodes. It never blocks.
func (c *Client) tend(now time.Duration) {
	v := &c.lastVisit
	intake, before := c.intake.Load(), v.taken
	var sign wire.Intake
	if v.taken = c.taken.Load(); intake != receiving || v.taken-v.moved >= ledger.Piece || c.frames.Load() != v.frames {
		v.movedAt, v.moved, v.frames = now, v.taken, c.frames.Load()
		if intake == awaitingMemory || v.taken > before {
			sign = wire.IntakeOf(uint32(v.frames))
		}
	}
	if since := c.maps.NodesSince(); since != v.told {
		v.told = since
		c.sender.Send(0, func(b []byte) []byte { return wire.AppendAnswer(b, wire.NodesTag, binary.AppendUvarint(nil, since)) })
	}
	busy := c.owed.Load() > 0 || intake == awaitingMemory || intake == receiving && v.taken > before
	switch {
	case now-v.movedAt >= standstillTimeout:
		c.hangUp()
	case busy:
		c.sender.Send(cluster.ShardID(sign), func(b []byte) []byte { return b })
	case now-time.Duration(c.heardAt.Load()) >= idleTimeout:
		c.hangUp()
	}
}
