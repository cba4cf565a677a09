package restore_test

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync"
	"testing"

	"example.com/catena"
	"example.com/catena/internal/admin"
	"example.com/catena/internal/backup/restore"
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/check/testcluster"
	"example.com/catena/internal/check/testport"
	"example.com/catena/internal/cli"
	"example.com/catena/internal/cli/launch"
	"example.com/catena/internal/storage/store/record"
)

// heldRestore is a command in a cluster of one node, one of whose steps waits in the network.
type heldRestore struct {
	interrupt context.CancelFunc
	// deliver lets the step pass, and returns once the node has answered it.
	deliver func()
	// result waits for the command's end.
	result func() (notes string, code int)
}

// restoreUpTo returns once the command has sent the first step that is chosen.
func (s *site) restoreUpTo(chosen func(*record.LockStep) bool, args ...string) *heldRestore {
	s.t.Helper()
	node, held, passes, answered := s.Nodes()[0].Address, make(chan struct{}), make(chan struct{}), make(chan struct{})
	front, proxy := testport.Server(s.t, nil), httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: node})
	proxy.ErrorHandler = func(w http.ResponseWriter, _ *http.Request, _ error) { w.WriteHeader(http.StatusServiceUnavailable) }
	// A command that knew a member's address could get the node's own from there, and go round the proxy.
	hidden := []string{node, front.Listener.Addr().String()}
	for _, member := range must(s.Status(s.t.Context())).Membership {
		hidden = append(hidden, member.Address, front.Listener.Addr().String())
	}
	proxy.ModifyResponse = func(r *http.Response) error {
		if r.Request.URL.Path != admin.StatusPath {
			return nil
		}
		defer r.Body.Close()
		status, err := io.ReadAll(r.Body)
		r.Header.Del("Content-Length")
		r.Body = io.NopCloser(strings.NewReader(strings.NewReplacer(hidden...).Replace(string(status))))
		return err
	}
	var first sync.Mutex
	front.Config.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasSuffix(r.URL.Path, "/restore") && r.ContentLength > 0 {
			body, _ := io.ReadAll(r.Body) // the node refuses one that is cut short
			r.Body = io.NopCloser(bytes.NewReader(body))
			rec, _ := record.DecodeStep(body)
			if step, is := rec.(*record.LockStep); is && chosen(step) {
				if first.TryLock() {
					defer close(answered)
					close(held)
				}
				<-passes
				r = r.WithContext(s.t.Context())
			}
		}
		proxy.ServeHTTP(w, r)
	})
	front.Start()
	var (
		notes strings.Builder
		code  int
	)
	ended, pass := make(chan struct{}), sync.OnceFunc(func() { close(passes) })
	ctx, interrupt := context.WithCancel(s.t.Context())
	s.t.Cleanup(func() { pass(); <-ended; front.Close() })
	go func() {
		defer close(ended)
		args = append(args, "--cluster", front.Listener.Addr().String(), "--timeout", patience.String())
		code = cli.Main(ctx, append([]string{"restore"}, args...), &cli.Console{Out: io.Discard, Err: &notes})
	}()
	select {
	case <-held:
	case <-ended:
		s.t.Fatalf("the command ended before that step: %s", &notes)
	}
	return &heldRestore{interrupt, func() { pass(); <-answered }, func() (string, int) { <-ended; return notes.String(), code }}
}

func (h *heldRestore) failsWith(t *testing.T, want ...string) {
	t.Helper()
	notes, code := h.result()
	for _, text := range want {
		if code == 0 || !strings.Contains(notes, text) {
			t.Errorf("exit code %d and %q; want a failure with %q", code, notes, text)
		}
	}
}

func takes(step *record.LockStep) bool { return step.Act == record.TakeLock }
func waits(step *record.LockStep) bool { return step.Act == record.WriteLocked }
func fills(step *record.LockStep) bool { return len(step.Writes) > 0 }
func opens(step *record.LockStep) bool { return step.Act == record.OpenRestored }

func (s *site) isClosed(partition string) bool {
	_, err := s.client.Get(s.t.Context(), partition, "gold")
	return turnedAway(err, catena.ReasonNotRestored)
}

// paid returns the time at which a new partition had 1 gold. It now has 2.
func (s *site) paid(partition string) (at string) {
	s.commit(catena.NewTxn(partition).Add("gold", 1))
	defer s.commit(catena.NewTxn(partition).Add("gold", 1))
	return s.lastChange(partition)
}

func TestACopyErasesNothing(t *testing.T) {
	testcluster.Parallel(t)
	s, dir, _ := archived(t, 1)
	s.paid("source")
	copying := s.restoreUpTo(takes, dir, "--partition", "source", "--as", "new")
	s.commit(catena.NewTxn("new").Add("gold", 7))
	copying.deliver()
	if copying.failsWith(t, "is not empty", "open, and as it was"); s.gold("new") != 7 {
		t.Error("a write that came just before the lock is gone")
	}

	at := s.paid("realm")
	for _, stage := range []func(*record.LockStep) bool{waits, fills} {
		own := s.restoreUpTo(stage, dir, "--partition", "realm", "--at", at)
		s.refuses("is not empty", "restore", dir, "--partition", "source", "--as", "realm")
		own.deliver()
		if notes, code := own.result(); code != 0 || s.gold("realm") != 1 {
			t.Errorf("the partition's own restore ended with %d: %s", code, notes)
		}
	}
}

func TestACopyThatFailsLeavesItsPartitionEmptyAndOpen(t *testing.T) {
	testcluster.Parallel(t)
	s, dir, _ := archived(t, 1)
	s.paid("source")
	copying := s.restoreUpTo(opens, dir, "--partition", "source", "--as", "new")
	copying.interrupt()
	copying.failsWith(t, "open, and as it was")
	if copying.deliver(); s.gold("new") != 0 {
		t.Error("the copy is still there")
	}
}

func TestRivalRestoresOpenNoPartOfAPartitionAndClaimNoSuccess(t *testing.T) {
	testcluster.Parallel(t)
	s, dir, _ := archived(t, 1)
	rewind := []string{dir, "--partition", "realm", "--at", s.paid("realm")}
	late := s.restoreUpTo(takes, rewind...)
	late.interrupt()
	late.failsWith(t, "does not keep the partition closed")
	if late.deliver(); s.isClosed("realm") {
		t.Fatal("the lock of a command that has ended has closed the partition")
	}

	overtaken := s.restoreUpTo(opens, rewind...)
	rival := s.restoreUpTo(waits, rewind...)
	rival.interrupt()
	if rival.failsWith(t, "stays closed"); !s.isClosed("realm") {
		t.Fatal("a command has opened what another has left unfinished")
	}
	s.run(append([]string{"restore"}, rewind...)...)
	overtaken.deliver()
	overtaken.failsWith(t, "another command")
}

func TestAClosedPartitionShowsAndCanBeReopened(t *testing.T) {
	testcluster.Parallel(t)
	s, dir, _ := archived(t, 1)
	rewind := []string{dir, "--partition", "realm", "--at", s.paid("realm")}
	unchanged := s.restoreUpTo(waits, rewind...)
	if list := s.run("reopen"); !strings.HasPrefix(list, `"realm" is unchanged`) {
		t.Errorf("the list is %q", list)
	}
	s.run("reopen", "realm")
	unchanged.deliver()
	if unchanged.failsWith(t, "another command"); s.gold("realm") != 2 {
		t.Error("the partition has changed")
	}

	torn := s.restoreUpTo(fills, rewind...)
	torn.interrupt()
	torn.failsWith(t, "stays closed")
	torn.deliver()
	eventually(t, "the status shows the lock", func() bool { return strings.Contains(s.run("status"), "a restore has closed a partition of shard 0") })
	if s.run(append([]string{"restore", "--as", "realm", "--split-commits"}, rewind...)...); s.gold("realm") != 1 {
		t.Error("a copy under its own name has not opened the partition")
	}
	torn = s.restoreUpTo(opens, rewind...)
	defer torn.deliver()
	s.refuses("--empty", "reopen", "realm")
	if s.run("reopen", "realm", "--empty"); s.gold("realm") != 0 || s.run("reopen") != "" {
		t.Error("the partition is not empty and open")
	}
	if s.run(append([]string{"restore"}, rewind...)...); s.gold("realm") != 1 {
		t.Error("it could not be restored afterwards")
	}
}

func TestReopenLeavesANewClusterFitForARestore(t *testing.T) {
	testcluster.Parallel(t)
	s := start(t, launch.Settings{Nodes: 1, Replicas: 1, Shards: 1})
	old := start(t, launch.Settings{Nodes: 1, Replicas: 1, Shards: 1})
	old.commit(catena.NewTxn("realm").Add("gold", 1))
	s.run("reopen", "realm")
	if s.run("restore", old.backup()); s.gold("realm") != 1 {
		t.Error("the partition is not restored")
	}
}

func TestReopenCallsOffALockThatIsOnItsWay(t *testing.T) {
	testcluster.Parallel(t)
	s := start(t, launch.Settings{Nodes: 1, Replicas: 1, Shards: 1})
	seen := s.commit(catena.NewTxn("realm").Add("gold", 1)).Version
	s.run("reopen", "realm")
	take := &record.LockStep{Act: record.TakeLock, Seen: wire.Version(seen)}
	if err := restore.PostLockStep(t.Context(), s.heads(), "realm", take); err == nil || s.isClosed("realm") {
		t.Errorf("the late step gave %v", err)
	}
}

func TestARestoreGoesOnAfterAGapOnlyIfItsLockHasStoodThroughout(t *testing.T) {
	testcluster.Long(t)
	s, dir, archiver := archived(t, 1)
	rewind := map[string][]string{}
	for _, partition := range []string{"closed", "reopened"} {
		rewind[partition] = []string{"restore", dir, "--partition", partition, "--at", s.paid(partition)}
		torn := s.restoreUpTo(fills, rewind[partition][1:]...)
		torn.interrupt()
		torn.failsWith(t, "stays closed")
	}
	archiver.stop()
	s.run("feed", "--off", "--release", restore.IDOfArchive(t, dir))
	s.run("reopen", "reopened", "--empty")
	s.run("feed", "--keep", "1h")
	s.archiveTo(dir)
	if undone := s.run(rewind["closed"]...); strings.Count(undone, "\n") != 1 || s.gold("closed") != 1 {
		t.Errorf("the gold is %d, and undone is %q", s.gold("closed"), undone)
	}
	s.refuses("has a gap", rewind["reopened"]...)
}
