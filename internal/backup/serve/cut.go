package serve

import (
	"context"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"slices"
	"time"

	"example.com/catena/internal/backup/format"
	"example.com/catena/internal/backup/protocol"
	"example.com/catena/internal/base/net/transport"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/replication/replica"
	"example.com/catena/internal/storage/store/engine"
	"example.com/catena/internal/storage/store/record"
)

func (s *server) serveCut(w http.ResponseWriter, r *http.Request) {
	var shard cluster.ShardID
	var limitMillis uint32
	if !transport.Number(w, r, "shard", &shard) || !transport.Number(w, r, "hold_ms", &limitMillis) {
		return
	}
	if keep := r.URL.Query().Get("keep"); keep != "" && !record.CutNames.Has(keep) {
		http.Error(w, "no cut can have that name", http.StatusBadRequest)
		return
	}
	// A command that reaches the wrong node learns it before any shard is paused.
	if err := s.Replicas.CheckHead(shard); err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
		return
	}
	host, _, _ := net.SplitHostPort(r.RemoteAddr)
	if err := s.room.beginCut(shard, host); err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
		return
	}
	defer s.room.endCut(shard, host)
	conn, err := transport.Accept(w, r)
	if err != nil {
		return
	}
	defer conn.Close()
	st := protocol.NewConn(conn, shard)
	if err := s.cut(r, st, time.Duration(limitMillis)*time.Millisecond); err != nil {
		s.Logger.Info("cut abandoned", "shard", shard, "cause", err)
		_ = st.Send(protocol.KindError, []byte(err.Error()))
	}
}

func (s *server) cut(r *http.Request, st *protocol.Conn, limit time.Duration) error {
	if _, err := st.Expect(protocol.KindPause); err != nil {
		return err
	}
	pause, err := s.Replicas.Pause(st.Shard, limit)
	if err != nil {
		return err
	}
	defer pause.Release()
	if err := st.Send(protocol.KindPause, nil); err != nil {
		return err
	}
	if _, err := st.Expect(protocol.KindCut); err != nil {
		return err
	}
	if keep := r.URL.Query().Get("keep"); keep != "" {
		transport.Audit(r.Context(), "cut", "shard", st.Shard)
		outline, err := pause.Keep(keep)
		if err != nil {
			return err
		}
		// A kept cut is only backed up, with its holds and decisions as rows.
		outline.Pending = nil
		_, err = s.sendPart(r, st, outline, pause)
		return err
	}
	capture, err := pause.Cut()
	if err != nil {
		return err
	}
	defer func() {
		if err := capture.Discard(); err != nil {
			s.Logger.Warn("a cut's files stay until the next start", "shard", st.Shard, "error", err)
		}
	}()
	part, err := s.sendPart(r, st, capture.Outline, pause)
	if err != nil {
		return err
	}
	request, err := st.ExpectScan()
	if err != nil {
		return err
	}
	// The node decides, so that no command of any release can copy a part of a restore.
	if err := part.CheckWhole(); err != nil && !s.wantsStaged(request) {
		return err
	}
	auditScan(r.Context(), st.Shard, request)
	return s.sendRecords(st, capture, request)
}

func (s *server) sendPart(r *http.Request, st *protocol.Conn, o engine.Outline, pause *replica.Pause) (*protocol.PartInfo, error) {
	part := &protocol.PartInfo{
		Shard: st.Shard, Summary: o.Summary, Speaks: protocol.Speaks{Format: format.BlockFormat}, Access: o.Access, Expiry: s.expiry(),
		Ranges: o.Owners.Moved, Pause: pause.Lasted, Arrears: pause.Arrears, Switches: o.Switches, PendingSize: len(o.Pending),
	}
	if err := wire.CheckSender(r.Header); err != nil {
		return nil, err
	}
	summary, _ := json.Marshal(part) // it holds only numbers and a word
	err := st.Send(protocol.KindCut, summary)
	for block := range slices.Chunk(o.Pending, format.BlockSize) {
		if err == nil {
			err = st.Send(protocol.KindBlock, block)
		}
	}
	return part, err
}

func auditScan(ctx context.Context, shard cluster.ShardID, request []byte) {
	var wanted protocol.ScanRequest
	if json.Unmarshal(request, &wanted) == nil && (wanted.KeysOnly || wanted.Exported) {
		transport.Audit(ctx, "export", "shard", shard, "partition", fmt.Sprintf("%.*s", wire.MaxPartition, slices.Concat(wanted.Partition, wanted.Of)))
	} else {
		transport.Audit(ctx, "backup", "shard", shard)
	}
}
