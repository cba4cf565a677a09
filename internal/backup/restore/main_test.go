package restore_test

import (
	"context"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/catena"
	"example.com/catena/internal/backup/control"
	"example.com/catena/internal/backup/format"
	"example.com/catena/internal/backup/target"
	"example.com/catena/internal/base/net/transport"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/check/testcluster"
	"example.com/catena/internal/cli"
	"example.com/catena/internal/cli/launch"
	"example.com/catena/internal/storage/store/engine"
	"example.com/catena/internal/storage/store/record"
)

// patience is how long a test waits before it calls the cluster stuck.
const patience = time.Minute

func TestMain(m *testing.M) {
	defer testcluster.RemoveBuilds()
	m.Run()
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func eventually(t *testing.T, what string, done func() bool) {
	t.Helper()
	testcluster.AwaitWithin(t, patience, what, done)
}

// awaitCount waits for as long as the count grows, so it demands no speed.
func awaitCount(t *testing.T, what string, count *atomic.Int64, over int64) {
	t.Helper()
	for before := count.Load(); before <= over; before = count.Load() {
		eventually(t, what, func() bool { return count.Load() > before })
	}
}

// site is a cluster with a client.
type site struct {
	*testcluster.Cluster
	t      *testing.T
	client *catena.Client
}

func start(t *testing.T, settings launch.Settings) *site {
	return startWith(t, testcluster.Options{Settings: settings})
}

func startWith(t *testing.T, o testcluster.Options) *site {
	s := &site{Cluster: testcluster.New(t, o), t: t}
	s.client = must(catena.NewClient(s.Address(), &catena.Options{Timeout: patience}))
	t.Cleanup(s.client.Close)
	return s
}

// command runs a command of the catena program, with its notes going to notes.
func (s *site) command(in string, notes io.Writer, args ...string) (out string, code int) {
	var result strings.Builder
	args = append(args, "--cluster", s.Address(), "--timeout", patience.String())
	code = cli.Main(s.t.Context(), args, &cli.Console{In: strings.NewReader(in), Out: &result, Err: notes})
	return result.String(), code
}

// impatiently runs a command that is to fail, with a short --timeout.
func (s *site) impatiently(command string) (notes string, code int) {
	ctx, cancel := context.WithTimeout(s.t.Context(), 2*patience)
	defer cancel()
	var all strings.Builder
	code = cli.Main(ctx, []string{command, "--cluster", s.Address(), "--timeout", "2s"}, &cli.Console{Out: io.Discard, Err: &all})
	return all.String(), code
}

func (s *site) run(args ...string) string {
	s.t.Helper()
	var notes strings.Builder
	out, code := s.command("", &notes, args...)
	if code != 0 {
		s.t.Fatalf("%v: exit code %d: %s", args, code, &notes)
	}
	return out
}

func (s *site) refuses(because string, args ...string) {
	s.t.Helper()
	var notes strings.Builder
	if _, code := s.command("", &notes, args...); code == 0 || !strings.Contains(notes.String(), because) {
		s.t.Errorf("%v: exit code %d and %q; want a failure with %q", args, code, &notes, because)
	}
}

func (s *site) backup() (dir string) {
	s.t.Helper()
	dir = filepath.Join(s.t.TempDir(), "backup")
	s.run("backup", dir)
	return dir
}

func readManifest(t *testing.T, dir string) *format.Manifest {
	return must(format.ReadManifest(t.Context(), target.Folder(dir)))
}

func firstPiece(t *testing.T, dir string, shard cluster.ShardID) (name string) {
	return readManifest(t, dir).PiecesOf(shard)[0].Name
}

func (s *site) heads() *control.Cluster {
	operator := s.Admin()
	s.t.Cleanup(operator.Close)
	return must(control.Connect(s.t.Context(), new(transport.Network), operator, patience))
}

func (s *site) commit(txn *catena.Txn) catena.Result {
	s.t.Helper()
	result, err := s.client.Commit(s.t.Context(), txn)
	check(s.t, err)
	return result
}

// eachRecord visits what a cut holds, and closes it.
func eachRecord(ctx context.Context, cut *control.Cut, wanted engine.Selection, visit func(*record.Row, []byte) error) error {
	defer cut.Close()
	for _, part := range cut.Parts {
		if err := part.Scan(ctx, wanted, func(block []byte) error { return format.Records(block, visit) }); err != nil {
			return err
		}
	}
	return nil
}

// records lists all keys and IDs, with any that is there twice listed twice.
func (s *site) records() (all []string) {
	s.t.Helper()
	heads := s.heads()
	cut := must(heads.Cut(s.t.Context(), heads.AllShards()))
	check(s.t, eachRecord(s.t.Context(), cut, engine.Selection{}, func(_ *record.Row, encoded []byte) error {
		all = append(all, string(encoded))
		return nil
	}))
	slices.Sort(all)
	return all
}

// keepRunning calls each of n workers again and again, until stop has waited for them.
func keepRunning(t *testing.T, n int, work func(worker, round int) error) (stop func()) {
	var workers sync.WaitGroup
	ctx, cancel := context.WithCancel(context.Background())
	for worker := range n {
		workers.Go(func() {
			for round := 0; ctx.Err() == nil; round++ {
				if err := work(worker, round); err != nil && t.Context().Err() == nil {
					t.Error(fmt.Errorf("worker %d: %w", worker, err))
					return
				}
			}
		})
	}
	stop = func() {
		cancel()
		workers.Wait()
	}
	t.Cleanup(stop)
	return stop
}
