package restore_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"example.com/catena"
	"example.com/catena/internal/backup/control"
	"example.com/catena/internal/backup/protocol"
	"example.com/catena/internal/base/net/transport"
	"example.com/catena/internal/base/protocol/changes"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/release"
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/check/testcluster"
	"example.com/catena/internal/cli/launch"
	"example.com/catena/internal/storage/store/record"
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
	rec := must(json.Marshal(record.Assign{HashRange: cluster.HashOf(wanderer).Alone(), Shard: owner, After: after}))
	_, ok := s.post(head.Address, fmt.Sprint("/admin/faults/assign?shard=", shard), rec)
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

func TestWhatIsTooOldForTheClusterIsRefused(t *testing.T) {
	testcluster.Parallel(t)
	s := start(t, launch.Settings{Nodes: 1, Replicas: 1, Shards: 1})
	network, address := new(transport.Network), s.Nodes()[0].Address
	_, client := network.Dial(t.Context(), address, wire.ClientPath, http.Header{})
	restore, _ := s.post(address, "/admin/v1/restore?shard=0", nil)
	for _, answer := range []string{fmt.Sprint(client), restore} {
		if !strings.Contains(answer, "from before release 0.6.0") {
			t.Errorf("the answer is %q", answer)
		}
	}

	s.run("wait")
	older := http.Header{wire.LevelHeader: {fmt.Sprint(release.Highest - 1)}}
	for _, path := range []string{protocol.RestorePath, protocol.CutPath, protocol.JobPath, protocol.KeepPath, changes.SettingsPath} {
		if _, err := network.Dial(t.Context(), address, path, older.Clone()); !strings.Contains(fmt.Sprint(err), "too old for the cluster") {
			t.Errorf("an older command gets %v at %s", err, path)
		}
	}
	check(t, must(network.Dial(t.Context(), address, wire.ClientPath, older)).Close())
}

func TestNoCutIsTakenWhileARangeHasNoOwnerOrTwo(t *testing.T) {
	testcluster.Parallel(t)
	s := startAssignable(t)
	operator := s.Admin()
	defer operator.Close()
	order := catena.NewTxn(wanderer).WithID(catena.NamedID("order")).Add("gold", 1)
	s.commit(order)
	s.assign(0, 1, 0)
	s.commit(catena.NewTxn(resident).Add("gold", 1))

	refused := func(because string) {
		t.Helper()
		eventually(t, "a cut is refused because "+because, func() bool {
			cut, err := must(control.Connect(t.Context(), new(transport.Network), operator, 0)).CutAll(t.Context())
			if err == nil {
				cut.Close()
				t.Fatal("a cut was taken")
			}
			return strings.Contains(err.Error(), because+" the hashes "+cluster.HashOf(wanderer).Alone().String())
		})
	}
	refused("no shard owns")
	s.assign(0, 0, 0)
	if again := must(s.client.Commit(t.Context(), order)); !again.Replay || s.gold(wanderer) != 1 {
		t.Error("the order was paid twice")
	}
	s.assign(1, 1, 0)
	refused("both own")
}
