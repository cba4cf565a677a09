package backup_test

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"example.com/catena"
	"example.com/catena/internal/backup"
	"example.com/catena/internal/base/cluster"
	"example.com/catena/internal/base/transport"
	"example.com/catena/internal/base/wire"
	"example.com/catena/internal/check/testcluster"
	"example.com/catena/internal/cli/launch"
	"example.com/catena/internal/storage/store"
)

// Both partitions begin in shard 0 of 2. Only the first one's range changes hands, and its rows stay behind.
var wanderer, resident = testcluster.PartitionsByShard("wanderer-", 2)[0], testcluster.PartitionsByShard("resident-", 2)[0]

func startAssignable(t *testing.T) *site {
	return startWith(t, testcluster.Options{Settings: launch.Settings{Shards: 2}, Binary: testcluster.Binary(t, "faults")})
}

func (s *site) post(address, path string, body []byte) (answer string, ok bool) {
	request := must(http.NewRequestWithContext(s.t.Context(), http.MethodPost, "http://"+address+path, bytes.NewReader(body)))
	request.Header.Set("Content-Type", "application/json")
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err.Error(), false
	}
	defer response.Body.Close()
	return string(must(io.ReadAll(response.Body))), response.StatusCode == http.StatusOK
}

// assign has one shard's table name the wanderer's owner.
func (s *site) assign(shard, owner cluster.ShardID, after wire.Version) {
	eventually(s.t, "the head has taken the record", func() bool {
		chain, _ := s.Chain(s.t.Context(), shard)
		return len(chain) > 0 && s.assignAt(chain[0], shard, owner, after)
	})
}

func (s *site) assignAt(head *testcluster.Process, shard, owner cluster.ShardID, after wire.Version) bool {
	record := must(json.Marshal(store.Assign{HashRange: cluster.HashOf(wanderer).Alone(), Shard: owner, After: after}))
	_, ok := s.post(head.Address, fmt.Sprint("/admin/faults/assign?shard=", shard), record)
	return ok
}

// handOver takes the number of the handover, which puts its versions above all earlier ones.
func (s *site) handOver(from, to cluster.ShardID, number wire.Version) {
	s.assign(from, to, number<<40)
	s.assign(to, to, number<<40+1)
}

func (s *site) gold(partition string) int64 {
	return must(s.client.Get(s.t.Context(), partition, "gold")).Counter
}

func TestNoCallFailsOrCountsTwiceWhileARangeChangesHands(t *testing.T) {
	testcluster.Parallel(t)
	s := startAssignable(t)
	var paid [2]atomic.Int64
	stop := keepRunning(t, 8, func(worker, _ int) error {
		partition := []string{wanderer, resident}[worker%2]
		_, err := s.client.Commit(t.Context(), catena.NewTxn(partition).Add("gold", 1))
		if paid[worker%2].Add(1); err == nil {
			_, err = s.client.Get(t.Context(), partition, "gold")
		}
		return err
	})
	goesOn := func(count *atomic.Int64) {
		before := count.Load()
		eventually(t, "more is paid", func() bool { return count.Load() > before+20 })
	}
	for round := range wire.Version(10) {
		s.handOver(cluster.ShardID(round%2), cluster.ShardID(1-round%2), round+1)
		goesOn(&paid[0])
	}
	// Calls are in doubt when they meet a range without an owner, and must find their IDs once it is back.
	must(s.Chain(t.Context(), 0))[0].Kill()
	s.assign(0, 1, 0)
	goesOn(&paid[1])
	s.assign(0, 0, 0)
	goesOn(&paid[0])
	stop()

	inFirst := s.gold(wanderer)
	s.handOver(0, 1, 20)
	if inSecond := s.gold(wanderer); inFirst+inSecond != paid[0].Load() || inSecond == 0 || s.gold(resident) != paid[1].Load() {
		t.Errorf("the wanderer has %d + %d of %d, and the resident %d of %d", inFirst, inSecond, paid[0].Load(), s.gold(resident), paid[1].Load())
	}
}

func TestEverythingFindsARangeWithoutTheMapAndTheMapLearnsOfIt(t *testing.T) {
	testcluster.Parallel(t)
	s := startAssignable(t)
	s.commit(catena.NewTxn(wanderer).Add("left behind", 1))
	s.commit(catena.NewTxn(resident).Add("gold", 3))
	heads, first, second := s.heads(), must(s.Chain(t.Context(), 0))[0], must(s.Chain(t.Context(), 1))[0]
	testcluster.Kill(s.Members()...)
	if !s.assignAt(first, 0, 1, 0) || !s.assignAt(second, 1, 1, 1<<40) {
		t.Fatal("a head has refused the record")
	}
	s.commit(catena.NewTxn(wanderer).Add("gold", 5))
	commit := fmt.Appendf(nil, `{"partition": %q, "id": "by JSON", "ops": [{"key": "gold", "add": 2}]}`, wanderer)
	if answer, ok := s.post(s.Nodes()[0].Address, "/v1/commit", commit); !ok || s.gold(wanderer) != 7 {
		t.Errorf("the gateway answered %s", answer)
	}
	cut := must(heads.CutPartition(t.Context(), wanderer))
	if cut.Close(); cut.Parts[0].Shard != 1 {
		t.Error("an export would read the former owner")
	}

	s.KillAll()
	check(t, s.StartAll())
	eventually(t, "the map has the range", func() bool {
		status, err := s.Status(t.Context())
		return err == nil && status.Ready && status.Owners().At(cluster.HashOf(wanderer)).Since > 1<<40
	})
	exported, restored := s.run("export", "-", "--no-ids"), start(t, launch.Settings{Nodes: 1, Replicas: 1, Shards: 3})
	restored.run("restore", s.backup())
	left := must(restored.client.Get(t.Context(), wanderer, "left behind"))
	if strings.Count(exported, "\n") != 2 || left.Version != 0 || restored.gold(wanderer) != 7 || restored.gold(resident) != 3 {
		t.Errorf("the export is\n%sand that of the restored cluster\n%s", exported, restored.run("export", "-"))
	}
}

// levelless is the network of a client that names no level, as that of release 0.5.0.
type levelless struct{ *transport.Network }

func (n levelless) Dial(ctx context.Context, address, path string, header http.Header) (net.Conn, error) {
	header.Del(wire.LevelHeader)
	return n.Network.Dial(ctx, address, path, header)
}

func TestWhatCannotFindARangeSaysSoAndNothingWrong(t *testing.T) {
	testcluster.Parallel(t)
	s := startAssignable(t)
	old := must(catena.NewClient(s.Address(), &catena.Options{Timeout: patience, Network: levelless{new(transport.Network)}}))
	defer old.Close()
	operator := s.Admin()
	defer operator.Close()
	oldConnections := func() (count int) {
		for _, a := range must(operator.Overview(t.Context())).Activity {
			count += a.OldClients["127.0.0.1"]
		}
		return count
	}
	order := catena.NewTxn(wanderer).WithID(catena.NamedID("order")).Add("gold", 1)
	must(old.Commit(t.Context(), order))
	eventually(t, "a node names the old client", func() bool { return oldConnections() > 0 })

	s.assign(0, 1, 0)
	_, retry := old.Commit(t.Context(), order)
	_, read := old.Get(t.Context(), wanderer, "gold")
	_, resolve := old.Resolve(t.Context(), wanderer, catena.NamedID("order"))
	if !errors.Is(retry, catena.ErrRetryable) || !errors.Is(read, catena.ErrRetryable) || !errors.Is(resolve, catena.ErrUnknown) ||
		!strings.Contains(retry.Error(), "upgrade the client") {
		t.Errorf("the old client got %v, %v and %v", retry, read, resolve)
	}
	must(old.Commit(t.Context(), catena.NewTxn(resident).Add("gold", 1)))

	refused := func(because string) {
		t.Helper()
		eventually(t, "a cut is refused because "+because, func() bool {
			cut, err := must(backup.Connect(t.Context(), new(transport.Network), operator, 0)).CutAll(t.Context())
			if err == nil {
				cut.Close()
				t.Fatal("a cut was taken")
			}
			return strings.Contains(err.Error(), because+" the hashes "+cluster.HashOf(wanderer).Alone().String())
		})
	}
	refused("no shard owns")
	s.assign(0, 0, 0)
	// Unlike that of 0.5.0, this client goes by the map's hint, which names shard 1 until the head's report is through.
	var again catena.Result
	eventually(t, "the client asks shard 0", func() bool {
		var err error
		if again, err = old.Commit(t.Context(), order); !strings.Contains(fmt.Sprint(err), "upgrade the client") {
			check(t, err)
		}
		return err == nil
	})
	if !again.Replay || s.gold(wanderer) != 1 {
		t.Error("the order was paid twice")
	}
	s.assign(1, 1, 0)
	refused("both own")
	old.Close()
	eventually(t, "no node names it", func() bool { return oldConnections() == 0 })
	eventually(t, "a command that names no level is refused", func() bool {
		answer, _ := s.post(s.Nodes()[0].Address, "/admin/v1/restore?shard=0", nil)
		return strings.Contains(answer, "upgrade the command")
	})
}
