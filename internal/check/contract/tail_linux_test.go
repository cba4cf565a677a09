package contract

import (
	"io"
	"net/http"
	"regexp"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/catena"
	"example.com/catena/internal/check/testcluster"
	"example.com/catena/internal/cli/launch"
)

func datagramsOf(t *testing.T, node *testcluster.Process, kind string) float64 {
	response, err := http.Get("http://" + node.Address + "/metrics")
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	text, _ := io.ReadAll(response.Body)
	found := regexp.MustCompile(`(?m)^catena_datagrams_` + kind + `_total\S* (\S+)$`).FindSubmatch(text)
	if found == nil {
		t.Fatalf("%s does not count the datagrams that it has %s", node.Name, kind)
	}
	n, _ := strconv.ParseFloat(string(found[1]), 64)
	return n
}

func TestATailAnswersWritesAndItsEndLosesNone(t *testing.T) {
	t.Run("paused", func(t *testing.T) { endTailAmidCalls(t, (*testcluster.Process).Pause) })
	t.Run("killed", func(t *testing.T) { endTailAmidCalls(t, (*testcluster.Process).Kill) })
}

func endTailAmidCalls(t *testing.T, end func(*testcluster.Process)) {
	testcluster.Parallel(t)
	testcluster.InjectsFaults(t)
	c := testcluster.New(t, testcluster.Options{Settings: launch.Settings{Nodes: 3, Shards: 1}})
	caller, err := catena.NewClient(c.Address(), &catena.Options{Timeout: time.Minute})
	if err != nil {
		t.Fatal(err)
	}
	defer caller.Close()
	if err := caller.Connect(t.Context()); err != nil {
		t.Fatal(err)
	}
	var done atomic.Int64
	var ending atomic.Bool
	var callers sync.WaitGroup
	defer callers.Wait()
	defer ending.Store(true)
	for range 2 {
		callers.Go(func() {
			for p, want := newPartition(), int64(1); !ending.Load(); want++ {
				result, err := caller.Commit(t.Context(), catena.NewTxn(p).Add("n", 1))
				if err != nil || result.Counters[0] != want {
					t.Errorf("the add that leads to %d gave %+v, %v", want, result, err)
					return
				}
				if v, err := caller.Get(t.Context(), p, "n"); err != nil || v.Counter != want {
					t.Errorf("the get of %d gave %+v, %v", want, v, err)
					return
				}
				done.Add(1)
			}
		})
	}
	var tail *testcluster.Process
	testcluster.Await(t.Context(), t, "the tail sends answers that the head does not", func() bool {
		chain, err := c.Chain(t.Context(), 0)
		if err != nil || len(chain) < 3 {
			return t.Failed()
		}
		tail = chain[2]
		relayed, sent := datagramsOf(t, tail, "relayed"), datagramsOf(t, chain[0], "sent")
		time.Sleep(200 * time.Millisecond)
		relayed, sent = datagramsOf(t, tail, "relayed")-relayed, datagramsOf(t, chain[0], "sent")-sent
		return relayed > 2*sent+4 || t.Failed()
	})
	if t.Failed() {
		return
	}
	end(tail)
	before := done.Load()
	testcluster.Await(t.Context(), t, "the calls go on", func() bool { return done.Load() > before+20 || t.Failed() })
}
