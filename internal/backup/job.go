package backup

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"path"
	"sync/atomic"
	"time"

	"example.com/catena/internal/base/cluster"
	"example.com/catena/internal/base/transport"
	"example.com/catena/internal/storage/store"
)

// loadMemory is about what the loading of a piece holds: its batches, filling and under way, and a block.
const loadMemory = 2*batchMemory + maxBlock

// job is what a node does about one piece of a backup, or one step of an archive. A node remembers nothing of it, so any that is able can do the next.
type job struct {
	Write  *writeJob  `json:",omitempty"`
	Read   *readJob   `json:",omitempty"`
	Gather *gatherJob `json:",omitempty"`
	Replay *replayJob `json:",omitempty"`
}

// jobResult answers a job, unless it has failed in a way that may pass.
type jobResult struct {
	Written  written
	Seen     rowCounts
	Gathered gathered
	Replayed replayed
	// Final is the error of a job that no node can do.
	Final string
}

// runJob has a node do a job. A piece that the node does not store itself is appended to content.
func (c *Cluster) runJob(ctx context.Context, address string, j *job, content *[]byte) (result jobResult, _ error) {
	st, err := c.dialNode(ctx, address, jobPath)
	if err == nil {
		defer st.Close()
		defer context.AfterFunc(ctx, func() { _ = st.Close() })()
		if err = st.sendCall(j); err == nil {
			err = st.awaitResult(&result, content)
		}
	}
	if err == nil && result.Final != "" {
		err = finalErr(errors.New(result.Final))
	}
	if err != nil {
		return result, fmt.Errorf("the node at %s: %w", address, err)
	}
	return result, nil
}

func (c *Cluster) dialNode(ctx context.Context, address, at string) (*stream, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	conn, err := c.network.Dial(ctx, address, at, headerFor(c.ID))
	if err != nil {
		return nil, err
	}
	return newStream(conn, 0), nil
}

// awaitResult gives up on a node that falls silent, since a hung machine closes no connection.
func (s *stream) awaitResult(result *jobResult, content *[]byte) error {
	for {
		if err := s.SetReadDeadline(time.Now().Add(callTimeout)); err != nil {
			return err
		}
		switch k, body, err := s.receive(); {
		case err != nil:
			return err
		case k == kindWait:
		case k == kindBlock && content != nil:
			*content = append(*content, body...)
		case k == kindCall:
			return json.Unmarshal(body, result)
		default:
			return wrongKind(k, kindCall)
		}
	}
}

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
		j      job
		result jobResult
	)
	st := newStream(conn, 0)
	switch err = st.expectCall(&j, callTimeout); {
	case err != nil:
	case j.Write != nil:
		transport.Audit(r.Context(), "backup", "shard", j.Write.Shard, "to", j.Write.Link.Place())
		result.Written, err = s.write(st, j.Write, m.Settings.Shards)
	case j.Read != nil:
		transport.Audit(r.Context(), "read-backup", "from", j.Read.Link.Place())
		err = st.whileWaiting(func(ctx context.Context) (err error) {
			result.Seen, err = s.read(ctx, j.Read)
			return err
		})
	case j.Gather != nil:
		s.auditRarely(r.Context(), "archive", "to", path.Dir(j.Gather.Link.Place()))
		result.Gathered, err = s.gather(st, j.Gather)
	case j.Replay != nil && len(j.Replay.Links) > 0:
		s.auditRarely(r.Context(), "read-archive", "from", path.Dir(j.Replay.Links[0].Place()))
		err = st.whileWaiting(func(ctx context.Context) (err error) {
			result.Replayed, err = s.replay(ctx, j.Replay)
			return err
		})
	default:
		err = finalErr(errors.New("the job is of no known kind"))
	}
	if err != nil && !isFinal(err) {
		_ = errors.Join(st.SetWriteDeadline(time.Now().Add(callTimeout)), st.send(kindError, []byte(err.Error())))
		return
	} else if err != nil {
		result.Final = err.Error()
	}
	_ = st.sendCall(&result)
}

// read holds memory while its steps wait for theirs. That cannot deadlock, since no step waits for this account.
func (s *server) read(ctx context.Context, j *readJob) (rowCounts, error) {
	if j.Load != nil {
		if j.Load.Owners.Founders < 1 || j.Load.Owners.Moved.Check() != nil || j.Load.BatchSize > maxBatch {
			return nil, finalErr(errors.New("the plan of the restore is malformed"))
		}
		lease := s.Replicas.Ledger.Backups.Lease()
		if err := lease.Await(ctx, min(loadMemory, 4*j.Load.BatchSize*(len(j.Load.Seen)+2))); err != nil {
			return nil, err
		}
		defer lease.Release()
	}
	return j.run(ctx, j.Link.Open, new(atomic.Int64), s.take)
}

// take is a stepper. It tries once, since the command repeats the job.
func (s *server) take(ctx context.Context, shard cluster.ShardID, step store.Record) (store.Origin, error) {
	m := s.Newest()
	if int(shard) >= len(m.Shards) || len(m.Shards[shard].Members) == 0 {
		return store.Origin{}, fmt.Errorf("shard %d has no head", shard)
	}
	var answer restoreAnswer
	address, payload := m.Nodes[m.Shards[shard].Members[0].Node].Address, store.EncodeStep(step, time.Now())
	err := s.flight.run(len(payload), func() error {
		ctx, cancel := context.WithTimeout(ctx, callTimeout)
		defer cancel()
		return postForShard(ctx, s.heads, m.Cluster, s.Network.URL(address, restorePath), shard, payload, &answer)
	})
	if err != nil {
		return store.Origin{}, fmt.Errorf("shard %d: %w", shard, err)
	}
	return answer.Origin, nil
}
