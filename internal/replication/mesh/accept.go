package mesh

import (
	"context"
	"io"
	"net/http"
	"strconv"

	"example.com/catena/internal/base/cluster"
	"example.com/catena/internal/base/transport"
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
	defer conn.Close()
	defer context.AfterFunc(m.ctx, func() { _ = conn.Close() })()

	from := cluster.Peer{Node: cluster.NodeName(query.Get("node")), Run: cluster.RunID(run)}
	frames := transport.NewFrameReader(hearingReader{conn, m, from})
	receiver := m.NewReceiver()
	defer receiver.Flush()
	for {
		shard, message, err := frames.Next()
		if err != nil {
			return
		}
		if shard == echoShard {
			m.hearEcho(from, message)
		} else if len(message) > 0 {
			receiver.Deliver(from, shard, message)
		} else if l := (*m.links.Load())[from]; l != nil {
			l.promised.Store(uint32(shard))
		}
		if !frames.Buffered() {
			receiver.Flush()
		}
	}
}

// hearingReader counts bytes rather than frames as a sign of life, since one
// large frame on a slow link takes longer than the limit on silence.
type hearingReader struct {
	io.Reader
	mesh *Mesh
	from cluster.Peer
}

func (r hearingReader) Read(p []byte) (int, error) {
	n, err := r.Reader.Read(p)
	if l := (*r.mesh.links.Load())[r.from]; l != nil && n > 0 {
		l.heard.Store(true)
	}
	return n, err
}
