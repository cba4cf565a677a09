//go:build !race

package budget

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"example.com/catena"
	"example.com/catena/internal/admin/monitor"
	"example.com/catena/internal/base/text/bytesize"
	"example.com/catena/internal/check/testcluster"
	"example.com/catena/internal/cli/launch"
)

var (
	full     = flag.Bool("full", false, "run each case at its full size")
	binary   = flag.String("binary", "", "the catena program to test, instead of a fresh build")
	profiles = flag.String("profiles", "", "a folder for heap profiles, taken as the nodes grow")
)

// usualCgo is the setting that `go install` would have.
var usualCgo = os.Getenv("CGO_ENABLED")

func TestMain(m *testing.M) {
	// Releases have no cgo. TestTheBudgetHoldsInTheUsualBuildToo is for the other builds.
	if err := os.Setenv("CGO_ENABLED", "0"); err != nil {
		panic(err)
	}
	defer testcluster.RemoveBuilds()
	m.Run()
}

func sized[T any](quick, whole T) T {
	if *full {
		return whole
	}
	return quick
}

type rig struct {
	*testing.T
	*testcluster.Cluster
	client *catena.Client
}

// start returns a cluster. When the test ends, every node must have kept to its budget, and must empty its ledger.
func start(t *testing.T, memory bytesize.Size, settings launch.Settings) *rig {
	// A test that sets the program does so for the whole package, and so runs alone.
	if *binary == "" {
		testcluster.Long(t)
	}
	r := &rig{T: t, Cluster: testcluster.New(t, testcluster.Options{
		Binary: *binary, Settings: settings, NodeMemory: memory, MemberFlags: testcluster.PatientService,
	})}
	r.client = r.connect()
	var watching sync.WaitGroup
	if *profiles != "" {
		watching.Go(r.keepProfiles)
	}
	t.Cleanup(func() {
		watching.Wait()
		for _, node := range r.Nodes() {
			peak := bytesize.Size(r.status(node).VmHWM)
			if t.Logf("%s had %d MiB of %v", node.Name, peak/bytesize.MiB, memory); peak > memory {
				t.Errorf("%s passed its budget", node.Name)
			}
			r.until(node.Name+" has an empty ledger", func() bool { return r.metric(node, "catena_memory_reserved_bytes") == 0 })
		}
	})
	return r
}

func (r *rig) must(err error) {
	r.Helper()
	if err != nil {
		r.Fatal(err)
	}
}

func (r *rig) until(what string, done func() bool) {
	r.Helper()
	testcluster.AwaitWithin(r.T, time.Minute, what, done)
}

func (r *rig) connect() *catena.Client {
	client, err := catena.NewClient(r.Address(), &catena.Options{Timeout: time.Minute})
	r.must(err)
	r.Cleanup(client.Close)
	return client
}

func (r *rig) status(node *testcluster.Process) procfs.ProcStatus {
	proc, _ := procfs.NewProc(node.PID())
	status, _ := proc.NewStatus()
	return status
}

func fetch(node *testcluster.Process, path string, body []byte) (int, []byte, error) {
	request, _ := http.NewRequestWithContext(context.Background(), http.MethodGet, "http://"+node.Address+path, bytes.NewReader(body))
	if body != nil {
		request.Method = http.MethodPost
		request.Header.Set("Content-Type", "application/json")
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return 0, nil, err
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	return response.StatusCode, text, err
}

// metric sums a metric over its labels.
func (r *rig) metric(node *testcluster.Process, name string) (sum float64) {
	_, text, err := fetch(node, "/metrics", nil)
	r.must(err)
	lines := regexp.MustCompile(`(?m)^`+name+`(?:\{.*\})? (\S+)$`).FindAllSubmatch(text, -1)
	if len(lines) == 0 {
		r.Errorf("%s has no metric %s", node.Name, name)
	}
	for _, line := range lines {
		value, err := strconv.ParseFloat(string(line[1]), 64)
		r.must(err)
		sum += value
	}
	return sum
}

func (r *rig) keepProfiles() {
	peaks := map[string]uint64{}
	for ; r.Context().Err() == nil; time.Sleep(20 * time.Millisecond) {
		for _, node := range r.Nodes() {
			if peak := r.status(node).VmHWM >> 20; peak > peaks[node.Name]+4 {
				peaks[node.Name] = peak
				_, profile, _ := fetch(node, monitor.ProfilePath+"heap", nil)
				_ = os.WriteFile(filepath.Join(*profiles, fmt.Sprintf("%s-%s-%d.pprof", r.Name(), node.Name, peak)), profile, 0o600)
			}
		}
	}
}

// each calls work for 0 up to count, on so many goroutines. The test fails if any call does.
func (r *rig) each(count, workers int, work func(i int) error) {
	r.Helper()
	var (
		next, failed atomic.Int64
		first        error
		running      sync.WaitGroup
	)
	began := time.Now()
	for range workers {
		running.Go(func() {
			for i := next.Add(1) - 1; i < int64(count); i = next.Add(1) - 1 {
				if err := work(int(i)); err != nil && failed.Add(1) == 1 {
					first = err
				}
			}
		})
	}
	if running.Wait(); first != nil {
		r.Errorf("%d of %d calls failed, the first with: %v", failed.Load(), count, first)
	}
	r.Logf("%d calls took %v", count, time.Since(began).Round(time.Millisecond))
}

func (r *rig) commit(txn *catena.Txn) error {
	_, err := r.client.Commit(r.Context(), txn)
	return err
}

func key(i int) string { return fmt.Sprintf("%07d", i) }

// fill gives each of some partitions so many keys with one value.
func (r *rig) fill(partitions, keys int, value []byte) {
	r.Helper()
	step := min(keys, catena.MaxOperations, max(500_000/len(value), 1))
	steps := (keys + step - 1) / step
	r.each(partitions*steps, 8, func(i int) error {
		txn := catena.NewTxn(key(i % partitions))
		for k := i / partitions * step; k < min((i/partitions+1)*step, keys); k++ {
			txn.Put(key(k), value)
		}
		return r.commit(txn)
	})
}

// gaveWay reports whether a write ended because its shard was silent for 2 s, as on a crowded machine.
func gaveWay(answer []byte) bool {
	return bytes.HasPrefix(answer, []byte(`{"outcome":"UNKNOWN","reason":"OVERLOADED","message":"outcome unknown: the shard does not answer`))
}

// post sends JSON, and again for as long as the answer is that nothing happened, or that the call has given way.
func (r *rig) post(node int, path string, body []byte) ([]byte, error) {
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(20 * time.Millisecond) {
		status, text, err := fetch(r.Nodes()[node%len(r.Nodes())], path, body)
		switch {
		case status == http.StatusOK:
			return text, err
		case err == nil && status != http.StatusServiceUnavailable && !gaveWay(text) || time.Now().After(deadline):
			return nil, errors.Join(err, fmt.Errorf("status %d: %.200s", status, text))
		}
	}
}
