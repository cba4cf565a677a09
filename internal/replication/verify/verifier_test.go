package verify

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"example.com/catena/internal/base/protocol/cluster"
)

func TestAComparisonWaitsForTheOneUnderWay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v := &Verifier{Map: func() *cluster.Map { return nil }}
		end, err := v.takeTurn(t.Context(), 0)
		if err != nil {
			t.Fatal(err)
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		if _, err := v.compare(ctx, 0); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("beside another, it gave %v", err)
		}
		time.AfterFunc(time.Hour, end)
		if _, err := v.takeTurn(t.Context(), 0); err != nil {
			t.Errorf("after the other, it gave %v", err)
		}
	})
}

// stuckReplica has finished the checksum at one position, and has no space for another.
type stuckReplica struct {
	Replicas
	at cluster.Position
}

func (r stuckReplica) Checksum(cluster.ShardID) (cluster.Position, [16]byte, error) {
	return r.at, [16]byte{}, nil
}

func (stuckReplica) NoSpace(cluster.ShardID) error { return syscall.ENOSPC }

func TestAMemberThatWaitsForSpaceEndsTheComparison(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		finished, next := cluster.Position{Epoch: 1, Seq: 1}, cluster.Position{Epoch: 1, Seq: 2}
		member := http.NewServeMux()
		(&Verifier{Replicas: stuckReplica{at: finished}}).Routes(member)
		m := &cluster.Map{Shards: []*cluster.Config{{Epoch: 1}}}
		head := &Verifier{Map: func() *cluster.Map { return m }}
		head.Call = func(ctx context.Context, method string, _ cluster.NodeName, path string, _ time.Duration) (io.ReadCloser, error) {
			answer := httptest.NewRecorder()
			member.ServeHTTP(answer, httptest.NewRequestWithContext(ctx, method, path, nil))
			return io.NopCloser(answer.Body), nil
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		if sum, err := head.await(ctx, "db2", 0, finished); sum == "" || err != nil {
			t.Errorf("the finished checksum gave %q and %v", sum, err)
		}
		if _, err := head.await(ctx, "db2", 0, next); err == nil || !strings.Contains(err.Error(), syscall.ENOSPC.Error()) {
			t.Errorf("the next gave %v", err)
		}
	})
}
