package mesh

import (
	"net/http"
	"strconv"
	"time"

	"example.com/catena/internal/base/memory/buffer"
	"example.com/catena/internal/base/net/transport"
	"example.com/catena/internal/base/protocol/cluster"
)

// ServeHTTP accepts a peer's stream and delivers its messages until it ends.
func (m *Mesh) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	query := r.URL.Query()
	run, err := strconv.ParseUint(query.Get("run"), 10, 64)
	if err != nil {
		http.Error(w, "the link names no run", http.StatusBadRequest)
		return
	}
	if query.Get("to") != formatRun(m.Self.Run) {
		http.Error(w, "that run of the node has ended", http.StatusGone)
		return
	}
	conn, err := transport.Accept(w, r)
	if err != nil {
		return
	}
	from := cluster.Peer{Node: cluster.NodeName(query.Get("node")), Run: cluster.RunID(run)}
	_ = transport.NewInlet(m.Rounds, conn, incoming{m, from, &acks{conn: conn}}).Run(m.ctx) // the peer's end of the link deals with a failure
}

// incoming is one peer's stream.
type incoming struct {
	mesh *Mesh
	from cluster.Peer
	acks *acks
}

// Heard counts bytes rather than frames as a sign of life, since one
// large frame on a slow link takes longer than the limit on silence.
func (s incoming) Heard(time.Time) {
	if l := (*s.mesh.links.Load())[s.from]; l != nil {
		l.heard.Store(true)
	}
	s.acks.afterRead(s.mesh.Delay())
}

func (s incoming) Frame(shard cluster.ShardID, message []byte, in *buffer.Buffer) {
	switch {
	case shard == paddingShard:
	case shard == echoShard:
		s.mesh.hearEcho(s.from, message)
	case len(message) > 0:
		s.mesh.Deliver(s.from, shard, message, in)
	default:
		if l := (*s.mesh.links.Load())[s.from]; l != nil {
			l.promised.Store(uint32(shard))
		}
	}
}
