package serve

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"example.com/catena/internal/backup/format"
	"example.com/catena/internal/backup/protocol"
	"example.com/catena/internal/backup/retry"
	"example.com/catena/internal/base/net/transport"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/replication/replica"
	"example.com/catena/internal/storage/store"
	"example.com/catena/internal/storage/store/record"
)

func (s *server) serveRestore(w http.ResponseWriter, r *http.Request) {
	var shard cluster.ShardID
	if !transport.Number(w, r, "shard", &shard) {
		return
	}
	m := s.Newest()
	if m == nil {
		http.Error(w, noMap, http.StatusServiceUnavailable)
		return
	}
	if int(shard) >= len(m.Shards) {
		http.Error(w, fmt.Sprintf("there is no shard %d", shard), http.StatusBadRequest)
		return
	}
	if err := wire.CheckSender(r.Header); err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	if r.ContentLength < 0 || r.ContentLength > maxStep {
		http.Error(w, fmt.Sprintf("a step of a restore needs a stated length of at most %d bytes", maxStep), http.StatusBadRequest)
		return
	}
	if !s.room.beginStep(r.Context(), shard) {
		return
	}
	defer s.room.endStep(shard)
	lease := s.Replicas.Ledger.LargeWrites.Lease()
	defer lease.Release()
	// Freezes and thaws must get through, whatever large writes pause.
	if r.ContentLength > protocol.MaxSwitch && lease.Await(r.Context(), copiesOfStep*int(r.ContentLength)) != nil {
		return
	}
	// A sender that falls silent must not keep its place.
	_ = http.NewResponseController(w).SetReadDeadline(time.Now().Add(retry.CallTimeout))
	payload := make([]byte, r.ContentLength)
	if _, err := io.ReadFull(r.Body, payload); err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
		return
	}
	step, err := record.DecodeStep(payload)
	if load, ok := step.(interface {
		CheckHome(cluster.ShardID, cluster.Owners) error
	}); ok {
		err = load.CheckHome(shard, m.Owners())
	}
	if err != nil {
		http.Error(w, "the step of the restore is refused: "+err.Error(), http.StatusBadRequest)
		return
	}
	switch step := step.(type) {
	case *record.Replay:
		s.auditRarely(r.Context(), "replay", "shard", shard)
	case *record.LockStep:
		if step.Act == record.GiveUpLock {
			transport.Audit(r.Context(), "reopen", "partition", string(step.Partition))
		} else {
			s.auditRarely(r.Context(), "restore-partition", "partition", string(step.Partition))
		}
	case *record.Rewrite:
		s.auditRarely(r.Context(), "restore-partition", "partition", string(step.Partition))
	default:
		transport.Audit(r.Context(), auditName(step), "shard", shard)
	}
	if step, is := step.(*record.Switch); is && step.Kind != record.Freeze && step.Kind != record.NoteCessions {
		end, err := s.BeginThaw()
		if err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
			return
		}
		defer end()
	}
	if r.URL.Query().Has(protocol.ClaimParameter) {
		transport.Audit(r.Context(), "open-lost-ranges", "on", fmt.Sprint("shard ", shard))
		if _, err := s.Replicas.OrderMove(r.Context(), shard, replica.MoveOrder{OpenLost: true}); err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
			return
		}
	}
	// The step keeps its place and its memory for as long as the chain has it.
	after, err := s.Replicas.Commit(context.WithoutCancel(r.Context()), shard, step)
	if errors.Is(err, record.ErrOvertaken) || errors.Is(err, store.ErrOldRestore) {
		http.Error(w, err.Error(), http.StatusConflict)
		return
	} else if err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
		return
	}
	if o := after.Origin; o.Stage == record.Restoring {
		s.noteTime(&s.replayed, o.Replayed.From)
	} else {
		s.replayed.Store(0)
	}
	answer := protocol.RestoreAnswer{Origin: after.Origin, Speaks: protocol.Speaks{Format: format.BlockFormat}, Locks: &after.Locks, Checked: after.Checked}
	for _, o := range after.Ranges {
		answer.Shards = max(answer.Shards, int(o.Shard)+1)
	}
	transport.WriteJSON(w, answer)
}

func auditName(step record.Record) string {
	switch step := step.(type) {
	case *record.BeginRestore:
		return "begin-restore"
	case *record.LoadRows, *record.Redecide:
		return "restore"
	case *record.Inherit:
		return "import-ids"
	case *record.SetSlot:
		return "release-archive"
	case *record.StopReplay:
		return "promote"
	case *record.FinishRestore, *record.FinishReplay:
		return "finish-restore"
	case *record.Switch:
		switch step.Kind {
		case record.Freeze:
			return "freeze"
		case record.NoteCessions:
			if step.Cessions.Ceded() {
				return "cede"
			}
			return "take-back"
		}
		return "thaw"
	}
	// An empty step only asks for the shard's access.
	return "probe"
}
