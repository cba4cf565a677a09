package control_test

import (
	"context"
	"fmt"
	"path/filepath"
	"strconv"
	"sync"
	"testing"
	"time"

	"example.com/catena"
	"example.com/catena/internal/backup/control"
	"example.com/catena/internal/backup/format"
	"example.com/catena/internal/base/net/transport"
	"example.com/catena/internal/check/testcluster"
	"example.com/catena/internal/cli/launch"
	"example.com/catena/internal/storage/store/engine"
	"example.com/catena/internal/storage/store/record"
)

const patience = time.Minute

func TestMain(m *testing.M) {
	defer testcluster.RemoveBuilds()
	m.Run()
}

type site struct {
	*testcluster.Cluster
	t      *testing.T
	client *catena.Client
	heads  *control.Cluster
}

func start(t *testing.T, settings launch.Settings) *site {
	s := &site{Cluster: testcluster.New(t, testcluster.Options{Settings: settings}), t: t}
	var err error
	s.client, err = catena.NewClient(s.Address(), &catena.Options{Timeout: patience})
	s.must(err)
	t.Cleanup(s.client.Close)
	operator := s.Admin()
	t.Cleanup(operator.Close)
	s.heads, err = control.Connect(t.Context(), new(transport.Network), operator, patience)
	s.must(err)
	return s
}

func (s *site) must(err error) {
	s.t.Helper()
	if err != nil {
		s.t.Fatal(err)
	}
}

func (s *site) add(partition, key string) error {
	_, err := s.client.Commit(s.t.Context(), catena.NewTxn(partition).Add(key, 1))
	return err
}

// countersIn reads a cut and closes it. Each counter is under its partition and its key.
func (s *site) countersIn(cut *control.Cut) map[string]int64 {
	defer cut.Close()
	counters := map[string]int64{}
	for _, part := range cut.Parts {
		s.must(part.Scan(s.t.Context(), engine.Selection{KeysOnly: true}, func(block []byte) error {
			return format.Records(block, func(r *record.Row, _ []byte) error {
				counters[fmt.Sprintf("%s %s", r.Partition, r.Name)] = r.Value.Counter
				return nil
			})
		}))
	}
	return counters
}

// Each writer adds one to its counter on every shard in turn. At any instant
// its counters therefore fall along the shards, by at most one in all.
func TestCutIsOneInstant(t *testing.T) {
	testcluster.Long(t)
	const shards, writers, cuts = 8, 32, 15
	s, partitions := start(t, launch.Settings{Nodes: 4, Shards: shards}), testcluster.PartitionsByShard("ring", shards)
	var running sync.WaitGroup
	defer running.Wait()
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	for writer := range writers {
		running.Go(func() {
			for round := 0; ctx.Err() == nil; round++ {
				if err := s.add(partitions[round%shards], strconv.Itoa(writer)); err != nil {
					t.Error(err)
					stop()
				}
			}
		})
	}
	for midway := 0; midway < cuts && ctx.Err() == nil; {
		cut, err := s.heads.SlowCut(t.Context(), 5*time.Millisecond)
		s.must(err)
		counters, uneven := s.countersIn(cut), false
		for writer := range writers {
			ring := make([]int64, shards)
			for i, partition := range partitions {
				ring[i] = counters[fmt.Sprintf("%s %d", partition, writer)]
			}
			for i := 1; i < shards; i++ {
				if ring[i] > ring[i-1] || ring[i] < ring[0]-1 {
					t.Fatalf("writer %d has the counters %v, which no instant had", writer, ring)
				}
			}
			uneven = uneven || ring[0] != ring[shards-1]
		}
		if uneven {
			midway++
		}
	}
}

func TestBrokenHoldFailsTheCut(t *testing.T) {
	testcluster.Parallel(t)
	testcluster.InjectsFaults(t)
	s, ctx := start(t, launch.Settings{Nodes: 4, Shards: 1}), t.Context()
	hold := func() func() error {
		finish, err := s.heads.Pause(ctx)
		s.must(err)
		return finish
	}
	member := func(place int) *testcluster.Process {
		chain, err := s.Chain(ctx, 0)
		s.must(err)
		return chain[place]
	}
	fails := func(finish func() error, because string) {
		t.Helper()
		if finish() == nil {
			t.Errorf("the cut succeeded although %s", because)
		}
	}
	// On a crowded machine a hold can lapse by itself.
	testcluster.AwaitWithin(t, patience, "a hold that nothing breaks gives a cut", func() bool { return hold()() == nil })

	finish := hold()
	s.must(s.add("p", "k")) // it waits until the hold has released itself
	fails(finish, "a write came after the hold")

	// An epoch's opening is an empty entry, and does not spoil a cut by itself.
	finish = hold()
	tail := member(2)
	tail.Kill()
	s.must(s.add("p", "k"))
	fails(finish, "a write came in another epoch")

	s.must(tail.Start())
	s.must(s.WaitWhole(ctx))
	finish = hold()
	head := member(0)
	head.Pause()
	s.must(s.add("p", "k"))
	head.Resume()
	fails(finish, "another head has committed a write")
}

func TestACutThatItsCommandLeavesIsDeleted(t *testing.T) {
	testcluster.Parallel(t)
	s := start(t, launch.Settings{Nodes: 3, Shards: 2})
	s.must(s.add("p", "k"))
	cut, err := s.heads.Cut(t.Context(), s.heads.AllShards())
	s.must(err)
	keeps := func() bool {
		for _, node := range s.Nodes() {
			dirs, err := filepath.Glob(filepath.Join(node.Dir, "*", "*", "scratch-*"))
			if s.must(err); len(dirs) > 0 {
				return true
			}
		}
		return false
	}
	testcluster.AwaitWithin(t, patience, "a head keeps its part", keeps)
	cut.Close()
	testcluster.AwaitWithin(t, patience, "the heads delete what they kept", func() bool { return !keeps() })
}
