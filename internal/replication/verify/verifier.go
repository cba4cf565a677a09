package verify

import (
	"context"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"sync"
	"time"

	"example.com/catena/internal/base/net/transport"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/sleep"
)

const (
	checksumPath  = "/internal/v1/checksum"
	condemnPath   = "/internal/v1/condemn"
	maxPoll       = time.Second
	callTimeout   = 5 * time.Second
	commitTimeout = 10 * time.Second
	// A background comparison that takes this long is left for the next round.
	backgroundTimeout = time.Hour
)

// Replicas are a node's replicas.
type Replicas interface {
	ProposeChecksum(context.Context, cluster.ShardID) (cluster.Position, error)
	Checksum(cluster.ShardID) (at cluster.Position, sum [16]byte, _ error)
	NoSpace(cluster.ShardID) error
	Condemn(cluster.ShardID, cluster.Position)
}

// Verifier is one node's part in comparisons, as a head and as a member.
type Verifier struct {
	Self     cluster.Peer
	Replicas Replicas
	Map      func() *cluster.Map
	// Call makes a request to a node of the cluster.
	Call   func(ctx context.Context, method string, node cluster.NodeName, path string, patience time.Duration) (io.ReadCloser, error)
	Logger *slog.Logger

	// busy has a channel for each shard being compared, which is closed at the end: a replica keeps only its newest sum.
	busy sync.Map
}

type checksum struct {
	At  cluster.Position
	Sum string
	// Failure says why there is no sum.
	Failure string `json:",omitempty"`
	// NoSpace says why no later sum is to be expected.
	NoSpace string `json:",omitempty"`
}

// Routes adds the verifier's paths to mux.
func (v *Verifier) Routes(mux *http.ServeMux) {
	mux.HandleFunc("POST "+Path, func(w http.ResponseWriter, r *http.Request) {
		var shard cluster.ShardID
		if !transport.Number(w, r, "shard", &shard) {
			return
		}
		if result, err := v.compare(r.Context(), shard); err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
		} else {
			transport.WriteJSON(w, result)
		}
	})
	mux.HandleFunc("GET "+checksumPath, func(w http.ResponseWriter, r *http.Request) {
		var shard cluster.ShardID
		if transport.Number(w, r, "shard", &shard) {
			transport.WriteJSON(w, v.ownChecksum(shard))
		}
	})
	mux.HandleFunc("POST "+condemnPath, func(w http.ResponseWriter, r *http.Request) {
		var shard cluster.ShardID
		var at cluster.Position
		if transport.Number(w, r, "shard", &shard) && transport.Number(w, r, "epoch", &at.Epoch) && transport.Number(w, r, "seq", &at.Seq) {
			v.Replicas.Condemn(shard, at)
		}
	})
}

func (v *Verifier) ownChecksum(shard cluster.ShardID) checksum {
	at, sum, err := v.Replicas.Checksum(shard)
	own := checksum{At: at}
	if err != nil {
		own.Failure = err.Error()
	} else {
		own.Sum = hex.EncodeToString(sum[:])
	}
	if err := v.Replicas.NoSpace(shard); err != nil {
		own.NoSpace = err.Error()
	}
	return own
}

// Run compares the shards that the node leads about once in every period, one
// at a time, until ctx ends. The first pause is random, so that nodes which started
// together keep apart, and one that restarts often still has its turns.
func (v *Verifier) Run(ctx context.Context, period time.Duration) {
	for pause := rand.N(period); sleep.For(ctx, pause); pause = period {
		m := v.Map()
		for i := 0; m != nil && i < len(m.Shards); i++ {
			if m.Shards[i].Index(v.Self) != 0 {
				continue
			}
			ctx, cancel := context.WithTimeout(ctx, backgroundTimeout)
			if _, err := v.compare(ctx, cluster.ShardID(i)); err != nil {
				v.Logger.Warn("replicas not compared", "shard", i, "error", err)
			}
			cancel()
		}
	}
}

func (v *Verifier) compare(ctx context.Context, shard cluster.ShardID) (*Result, error) {
	end, err := v.takeTurn(ctx, shard)
	if err != nil {
		return nil, err
	}
	defer end()
	m := v.Map()
	if m == nil || int(shard) >= len(m.Shards) {
		return nil, fmt.Errorf("there is no shard %d", shard)
	}
	at, err := v.propose(ctx, shard)
	if err != nil {
		return nil, err
	}
	members := m.Shards[shard].FullMembers()
	result := &Result{Shard: shard, At: at, Sums: map[cluster.NodeName]string{}}
	for _, member := range members {
		if result.Sums[member.Node], err = v.await(ctx, member.Node, shard, at); err != nil {
			return nil, fmt.Errorf("shard %d on node %q: %w", shard, member.Node, err)
		}
	}
	if result.judge(members); !result.Equal {
		v.Logger.Error("replicas differ", "result", result.String())
	}
	for _, node := range result.Condemned {
		path := fmt.Sprintf("%s?shard=%d&epoch=%d&seq=%d", condemnPath, shard, at.Epoch, at.Seq)
		body, err := v.Call(ctx, http.MethodPost, node, path, callTimeout)
		if err != nil {
			return nil, fmt.Errorf("shard %d differs on node %q, which could not be told: %w", shard, node, err)
		}
		_ = body.Close()
	}
	return result, nil
}

// takeTurn waits until no other comparison of the shard is under way.
func (v *Verifier) takeTurn(ctx context.Context, shard cluster.ShardID) (end func(), _ error) {
	for ended := make(chan struct{}); ; {
		other, taken := v.busy.LoadOrStore(shard, ended)
		if !taken {
			return func() {
				v.busy.Delete(shard)
				close(ended)
			}, nil
		}
		select {
		case <-other.(chan struct{}):
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// propose gives up on a chain that commits nothing. With no membership service, no new epoch would end the wait.
func (v *Verifier) propose(ctx context.Context, shard cluster.ShardID) (cluster.Position, error) {
	ctx, cancel := context.WithTimeout(ctx, commitTimeout)
	defer cancel()
	at, err := v.Replicas.ProposeChecksum(ctx, shard)
	if errors.Is(err, context.DeadlineExceeded) {
		err = fmt.Errorf("the chain of shard %d has committed nothing for %v", shard, commitTimeout)
	}
	return at, err
}

// await polls a member for its sum. A member that finds its files damaged on
// the way leaves the chain, which ends the wait.
func (v *Verifier) await(ctx context.Context, node cluster.NodeName, shard cluster.ShardID, at cluster.Position) (string, error) {
	for pause := 5 * time.Millisecond; ; pause = min(pause*3/2, maxPoll) {
		body, err := v.Call(ctx, http.MethodGet, node, fmt.Sprintf("%s?shard=%d", checksumPath, shard), callTimeout)
		if err != nil {
			return "", err
		}
		var got checksum
		if err := errors.Join(json.NewDecoder(body).Decode(&got), body.Close()); err != nil {
			return "", err
		}
		if got.At == at && got.Failure != "" {
			return "", errors.New(got.Failure)
		}
		if got.At == at {
			return got.Sum, nil
		}
		if got.NoSpace != "" {
			return "", errors.New(got.NoSpace)
		}
		if v.Map().Shards[shard].Epoch != at.Epoch {
			return "", errors.New("the chain changed during the comparison")
		}
		if !sleep.For(ctx, pause) {
			return "", ctx.Err()
		}
	}
}
