package serve

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"path"
	"slices"
	"sync/atomic"
	"time"

	"example.com/catena/internal/backup/format"
	"example.com/catena/internal/backup/load"
	"example.com/catena/internal/backup/protocol"
	"example.com/catena/internal/backup/retry"
	"example.com/catena/internal/base/net/transport"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/storage/store/record"
)

// loadMemory is about what the loading of a piece holds: its batches, filling and under way, and a block.
const loadMemory = 2*load.BatchMemory + format.MaxBlock

func (s *server) serveJob(w http.ResponseWriter, r *http.Request) {
	m := s.Newest()
	if m == nil {
		http.Error(w, noMap, http.StatusServiceUnavailable)
		return
	}
	conn, err := transport.Accept(w, r)
	if err != nil {
		return
	}
	defer conn.Close()
	var (
		j      protocol.Job
		result protocol.JobResult
	)
	st := protocol.NewConn(conn, 0)
	switch err = st.ExpectCall(&j, retry.CallTimeout); {
	case err != nil:
	case j.Write != nil:
		transport.Audit(r.Context(), "backup", "shard", j.Write.Shard, "to", j.Write.Link.Place())
		result.Written, err = s.write(st, j.Write, m.Settings.Shards)
	case j.Read != nil:
		transport.Audit(r.Context(), "read-backup", "from", j.Read.Link.Place())
		err = whileWaiting(st, func(ctx context.Context) (err error) {
			result.Seen, err = s.read(ctx, j.Read)
			return err
		})
	case j.Gather != nil:
		s.auditRarely(r.Context(), "archive", "to", path.Dir(j.Gather.Link.Place()))
		result.Gathered, err = s.gather(st, j.Gather)
	case j.Replay != nil && len(j.Replay.Links) > 0:
		s.auditRarely(r.Context(), "read-archive", "from", path.Dir(j.Replay.Links[0].Place()))
		err = whileWaiting(st, func(ctx context.Context) (err error) {
			result.Replayed, err = s.replay(ctx, j.Replay)
			return err
		})
	default:
		err = retry.Final(errors.New("the job is of no known kind"))
	}
	if err != nil && !retry.IsFinal(err) {
		_ = errors.Join(st.SetWriteDeadline(time.Now().Add(retry.CallTimeout)), st.Send(protocol.KindError, []byte(err.Error())))
		return
	} else if err != nil {
		result.Final = err.Error()
	}
	_ = st.SendCall(&result)
}

// read holds memory while its steps wait for theirs. That cannot deadlock, since no step waits for this account.
func (s *server) read(ctx context.Context, j *load.ReadJob) (load.RowCounts, error) {
	if j.Load != nil {
		if j.Load.Owners.Founders < 1 || j.Load.Owners.Moved.Check() != nil || j.Load.BatchSize > load.MaxBatch {
			return nil, retry.Final(errors.New("the plan of the restore is malformed"))
		}
		lease := s.Replicas.Ledger.Backups.Lease()
		if err := lease.Await(ctx, min(loadMemory, 4*j.Load.BatchSize*(len(j.Load.Seen)+2))); err != nil {
			return nil, err
		}
		defer lease.Release()
	}
	return j.Run(ctx, j.Link.Open, new(atomic.Int64), s.take)
}

// take is a stepper. It tries once, since the command repeats the job.
func (s *server) take(ctx context.Context, shard cluster.ShardID, step record.Record) (record.Origin, error) {
	m := s.Newest()
	if int(shard) >= len(m.Shards) || len(m.Shards[shard].Members) == 0 {
		return record.Origin{}, fmt.Errorf("shard %d has no head", shard)
	}
	var answer protocol.RestoreAnswer
	address, payload := m.Nodes[m.Shards[shard].Members[0].Node].Address, record.EncodeStep(step, time.Now())
	err := s.flight.Run(len(payload), func() error {
		ctx, cancel := context.WithTimeout(ctx, retry.CallTimeout)
		defer cancel()
		return protocol.PostForShard(ctx, s.heads, m.Cluster, s.Network.URL(address, protocol.RestorePath), shard, payload, &answer)
	})
	if err != nil {
		return record.Origin{}, fmt.Errorf("shard %d: %w", shard, err)
	}
	return answer.Origin, nil
}

func (s *server) replay(ctx context.Context, j *load.ReplayJob) (load.Replayed, error) {
	if j.Founders < 1 || len(j.Links) != len(j.Sections) || slices.ContainsFunc(j.Sections, format.Section.IsMalformed) {
		return load.Replayed{}, retry.Final(errors.New("the plan of the replay is malformed"))
	}
	lease := s.Replicas.Ledger.Backups.Lease()
	if err := lease.Await(ctx, j.Size()+min(8*j.Size(), copiesOfStep*load.MaxBatch)); err != nil {
		return load.Replayed{}, err
	}
	defer lease.Release()
	return j.Run(ctx, func(i int) format.Opener {
		return func(ctx context.Context) (io.ReadCloser, error) {
			return j.Links[i].OpenPart(ctx, j.Sections[i].Offset, j.Sections[i].Size)
		}
	}, s.take)
}

// wantsStaged reports whether a scan is only for what a standby has staged.
func (s *server) wantsStaged(request []byte) bool {
	var wanted protocol.ScanRequest
	return json.Unmarshal(request, &wanted) == nil && bytes.HasPrefix(wanted.Partition, load.StagingPrefix(s.Newest().Cluster))
}
