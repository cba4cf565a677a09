package restore_test

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"example.com/catena"
	"example.com/catena/internal/backup/restore"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/check/testcluster"
	"example.com/catena/internal/check/teststore"
	"example.com/catena/internal/cli/launch"
)

// process is a command that runs by itself, with the test store's keys.
type process struct {
	*launch.Process
	t   *testing.T
	log string
}

func (s *site) spawn(args ...string) *process {
	command := launch.Command{
		Args: slices.Concat([]string{testcluster.Binary(s.t)}, args, []string{"--cluster", s.Address(), "--timeout", patience.String()}),
		Env:  []string{"AWS_ACCESS_KEY_ID=" + teststore.AccessKey, "AWS_SECRET_ACCESS_KEY=" + teststore.SecretKey, "AWS_SESSION_TOKEN="},
		Log:  filepath.Join(s.t.TempDir(), "log"),
	}
	p := &process{must(launch.Start(command)), s.t, command.Log}
	s.t.Cleanup(func() { launch.Stop(0, p.Process) })
	return p
}

func (p *process) end(signal syscall.Signal) (notes string) {
	p.Signal(signal)
	<-p.Done()
	return string(must(os.ReadFile(p.log)))
}

// succeeds waits for the end, and wants notes that match a pattern.
func (p *process) succeeds(pattern string) (notes string) {
	p.t.Helper()
	<-p.Done()
	if notes = p.end(0); !p.State().Success() || !regexp.MustCompile(pattern).MatchString(notes) {
		p.t.Fatalf("want %q, and the command ended with %v: %s", pattern, p.State(), notes)
	}
	return notes
}

// cutsOf lists a node's kept cuts whose names end in a copy's.
func cutsOf(node *testcluster.Process, copy string) []string {
	return must(filepath.Glob(filepath.Join(node.Dir, "shards", "cut-*"+copy)))
}

func (s *site) awaitNoCuts() {
	s.t.Helper()
	eventually(s.t, "no node keeps a cut", func() bool {
		return !slices.ContainsFunc(s.Nodes(), func(n *testcluster.Process) bool { return n.Running() && len(cutsOf(n, "")) > 0 })
	})
}

// awaitProgress returns the first group of a pattern, once the progress matches it.
func awaitProgress(t *testing.T, dir, pattern string) string {
	t.Helper()
	var found [][]byte
	eventually(t, "the progress has "+pattern, func() bool {
		progress, _ := os.ReadFile(filepath.Join(dir, "unfinished"))
		found = regexp.MustCompile(pattern).FindSubmatch(progress)
		return found != nil
	})
	return string(found[1])
}

const aPiece = `"name":"([^"]*)"`

func (s *site) restoresTo(want []string) {
	s.t.Helper()
	if got := s.records(); !slices.Equal(got, want) {
		s.t.Errorf("the restored cluster has %d records, which differ from the %d at the cut", len(got), len(want))
	}
}

// gate holds up the requests for pieces from the nth on, until it is opened.
func gate(store *teststore.Store, method string, n int64) (reached <-chan struct{}, open func()) {
	var count atomic.Int64
	at, opened := make(chan struct{}), make(chan struct{})
	store.Filter(func(w http.ResponseWriter, r *http.Request) bool {
		if r.Method != method || !strings.HasSuffix(r.URL.Path, ".zst") {
			return false
		}
		number := count.Add(1)
		if number == n {
			close(at)
		}
		if number >= n {
			select {
			case <-opened:
			case <-time.After(patience):
			}
		}
		if number%5 == 0 {
			w.WriteHeader(http.StatusServiceUnavailable)
		}
		return number%5 == 0
	})
	return at, sync.OnceFunc(func() { close(opened) })
}

func TestNodesUseAStoreThemselvesThroughEveryInterruption(t *testing.T) {
	testcluster.Long(t)
	testcluster.InjectsFaults(t)
	store, old := teststore.Start(t), start(t, launch.Settings{Nodes: 4, Shards: 6})
	fill(old, 12)
	want, flags := old.records(), []string{"s3://backups/friday", "--s3-endpoint", store.Endpoint}
	backUp := slices.Concat([]string{"backup", "--rate", "2MiB"}, flags)

	reached, open := gate(store, http.MethodPut, 10)
	first := old.spawn(backUp...)
	<-reached
	old.commit(catena.NewTxn("p1").Add("after the cut", 1))
	old.KillAll()
	check(t, old.StartAll())
	open()
	reached, open = gate(store, http.MethodPut, 6)
	<-reached
	notes := first.end(syscall.SIGKILL)
	check(t, old.WaitWhole(t.Context()))
	old.Nodes()[0].Kill()
	open()
	notes += old.spawn(backUp...).succeeds("carrying on")
	if strings.Count(notes, "cut 6 shards") != 1 {
		t.Errorf("the backup took another cut: %s", notes)
	}
	old.awaitNoCuts()
	old.KillAll()

	s := startWith(t, testcluster.Options{Settings: launch.Settings{Nodes: 4, Shards: 9, AwaitRestore: true}, MemberFlags: testcluster.PatientService})
	// Each old shard is read by the head of the new one in the middle of its range. A node may head none of those.
	var readers []*testcluster.Process
	for _, middle := range []cluster.ShardID{0, 2, 3, 5, 6, 8} {
		readers = append(readers, must(s.Chain(t.Context(), middle))[0])
	}
	restoreArgs := slices.Concat([]string{"restore", "--parallel", "1"}, flags)
	var pieces atomic.Int64
	var paths sync.Map
	store.Filter(func(_ http.ResponseWriter, r *http.Request) bool {
		if strings.HasSuffix(r.URL.Path, ".zst") {
			pieces.Add(1)
			paths.Store(r.URL.Path, nil)
		}
		return false
	})
	s.spawn(append(restoreArgs, "--check-only")...).succeeds("checked 12288 keys")
	// Each piece is read twice, and a fifth of the reads fail. So this is half way through the loading.
	reached, open = gate(store, http.MethodGet, pieces.Load()*15/8)
	first = s.spawn(restoreArgs...)
	<-reached
	notes += first.end(syscall.SIGKILL)
	open()
	if loaded := must(restore.Loaded(t.Context(), s.heads())); loaded == 0 || loaded >= int64(len(want)) {
		t.Fatalf("%d of %d records were loaded; want only some", loaded, len(want))
	}
	reached, open = gate(store, http.MethodGet, 3)
	second := s.spawn(restoreArgs...)
	<-reached
	s.Nodes()[1].Kill()
	open()
	notes += second.succeeds("carrying on")
	s.restoresTo(want)

	for call, nodes := range map[string][]*testcluster.Process{"backup": old.Nodes(), "read-backup": readers} {
		var logs string
		has := func(log, path string) bool { return regexp.MustCompile(`msg=` + call + ` .*` + path).MatchString(log) }
		for _, node := range nodes {
			log := string(must(os.ReadFile(node.Log)))
			if logs += log; !has(log, "/backups/friday/shard-") {
				t.Errorf("the log of %s has no %s", node.Name, call)
			}
		}
		for path := range paths.Range {
			if !has(logs, path.(string)) {
				t.Errorf("no node has logged a %s of %s", call, path)
			}
		}
	}
	for _, node := range slices.Concat(old.Nodes(), s.Nodes()) {
		notes += string(must(os.ReadFile(node.Log)))
	}
	if leak := regexp.MustCompile(`.*(made-up|X-Amz).*`).FindString(notes + s.run("status", "--json")); leak != "" {
		t.Errorf("a secret is out: %s", leak)
	}
}

// Replicas that have flushed at different times order their expiring IDs differently.
func TestAnotherReplicaTakesOverAmongTheExpiringIDs(t *testing.T) {
	testcluster.Parallel(t)
	testcluster.InjectsFaults(t)
	old := start(t, launch.Settings{Nodes: 3, Shards: 1})
	var commits atomic.Int64
	stop := keepRunning(t, 32, func(worker, _ int) error {
		commits.Add(1)
		_, err := old.client.Commit(t.Context(), catena.NewTxn(fmt.Sprint(worker, strings.Repeat("p", 200))).Add("gold", 1))
		return err
	})
	for i, node := range old.Nodes()[:2] {
		awaitCount(t, "there are more IDs", &commits, int64(i+1)*3000)
		check(t, errors.Join(node.Stop(patience), node.Start(), old.WaitWhole(t.Context())))
	}
	stop()
	want, dir := old.records(), filepath.Join(t.TempDir(), "backup")
	first := old.spawn("backup", dir, "--rate", "50KiB")
	copy := awaitProgress(t, dir, `"copy":"(\w+)"`)
	first.end(syscall.SIGINT)
	for _, node := range old.Nodes() {
		if len(cutsOf(node, copy)) > 0 {
			node.Kill()
		}
	}
	old.spawn("backup", dir).succeeds(`^carrying on`)
	if files, listed := len(must(os.ReadDir(dir))), len(readManifest(t, dir).PiecesOf(0)); files != listed+1 {
		t.Errorf("the folder has %d files for %d pieces", files, listed)
	}
	s := start(t, launch.Settings{Nodes: 1, Replicas: 1, Shards: 2})
	s.run("restore", dir)
	s.restoresTo(want)
}

func TestABackupStartsAgainOnlyIfItsCutIsOfNoUse(t *testing.T) {
	testcluster.Parallel(t)
	testcluster.InjectsFaults(t)
	old := start(t, launch.Settings{Nodes: 1, Replicas: 1, Shards: 1})
	fill(old, 2)
	node := old.Nodes()[0]
	for _, c := range []struct {
		because string
		spoil   func(piece string)
	}{
		{"was removed or changed", func(piece string) { check(t, os.Remove(piece)) }},
		{"no node that answers has its part", func(string) {
			node.Kill()
			check(t, errors.Join(os.RemoveAll(cutsOf(node, "")[0]), node.Start(), old.WaitWhole(t.Context())))
		}},
		{"has been frozen since", func(string) { old.run("freeze") }},
	} {
		dir := filepath.Join(t.TempDir(), "backup")
		first := old.spawn("backup", dir, "--rate", "20KiB")
		piece := awaitProgress(t, dir, aPiece)
		if notes := first.end(syscall.SIGINT); !strings.Contains(notes, "Run the same command") {
			t.Errorf("an interrupted backup said %s", notes)
		}
		old.commit(catena.NewTxn("p1").Add("after the first cut", 1))
		c.spoil(filepath.Join(dir, piece))
		old.spawn("backup", dir).succeeds("starting again from a new cut, because .*" + c.because)
		old.awaitNoCuts()
		s := start(t, launch.Settings{Nodes: 1, Replicas: 1, Shards: 1})
		s.run("restore", dir)
		s.restoresTo(old.records())
		s.KillAll()
	}
}
