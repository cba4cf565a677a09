package following

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"example.com/catena"
	"example.com/catena/internal/base/fault"
	"example.com/catena/internal/base/net/transport"
	"example.com/catena/internal/check/testcluster"
	"example.com/catena/internal/cli"
	"example.com/catena/internal/cli/launch"
)

// patience is how long a test waits for what must come.
const patience = 2 * time.Minute

func TestMain(m *testing.M) {
	code := m.Run()
	testcluster.RemoveBuilds()
	os.Exit(code)
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// site is a cluster with a client that may do anything.
type site struct {
	*testcluster.Cluster
	t      *testing.T
	ctx    context.Context
	client *catena.Client
	flags  []string
}

func start(t *testing.T, o testcluster.Options) *site {
	testcluster.Parallel(t)
	if o.Binary = testcluster.Binary(t, "faults"); o.Shards == 0 {
		o.Settings = launch.Settings{Nodes: 4, Shards: 4}
	}
	ctx, cancel := context.WithTimeout(t.Context(), 2*patience)
	t.Cleanup(cancel)
	s := &site{Cluster: testcluster.New(t, o), t: t, ctx: ctx}
	options := &catena.Options{Timeout: patience}
	if s.flags = []string{"--cluster", s.Address(), "--timeout", patience.String()}; o.TLS {
		options.Network, s.flags = s.Certs().Network(transport.Admin), append(s.flags, s.Certs().Flags(transport.Admin)...)
	}
	s.client = must(catena.NewClient(s.Address(), options))
	t.Cleanup(s.client.Close)
	return s
}

// withSwitches gives each process a file of faults, which begins with these.
func withSwitches(t *testing.T, first fault.Switches) func(*launch.Command) {
	return func(c *launch.Command) {
		first.Self = c.Address
		if err := first.Write(c.Dir + ".faults"); err != nil {
			t.Error(err)
		}
		c.Env = append(c.Env, fault.Variable+"="+c.Dir+".faults")
	}
}

func (s *site) setSwitches(p *testcluster.Process, switches fault.Switches) {
	switches.Self = p.Address
	if err := errors.Join(switches.Write(p.Dir+".faults"), syscall.Kill(p.PID(), fault.Signal)); err != nil {
		s.t.Fatal(err)
	}
}

func (s *site) try(args ...string) (int, string) { return runAlone(s.ctx, append(args, s.flags...)...) }

// runAlone runs a command, and returns its exit code with all that it has printed.
func runAlone(ctx context.Context, args ...string) (int, string) {
	var out, notes bytes.Buffer
	code := cli.Main(ctx, args, &cli.Console{Out: &out, Err: &notes})
	return code, out.String() + notes.String()
}

func (s *site) run(args ...string) string {
	s.t.Helper()
	code, out := s.try(args...)
	if code != 0 {
		s.t.Fatalf("catena %v ends with %d: %s", args, code, out)
	}
	return out
}

func (s *site) commit(t *catena.Txn) catena.Result { return must(s.client.Commit(s.ctx, t)) }

func (s *site) open(from catena.Start, options *catena.FeedOptions) *catena.Feed {
	feed := must(s.client.Changes(s.ctx, from, options))
	s.t.Cleanup(feed.Close)
	return feed
}

// read returns all that a new feed has until it has caught up, and its cursor then.
func (s *site) read(from catena.Start, options *catena.FeedOptions) (all []catena.Transaction, cursor string, _ error) {
	feed, err := s.client.Changes(s.ctx, from, options)
	if err != nil {
		return nil, "", err
	}
	defer feed.Close()
	for err == nil && !feed.CaughtUp() {
		var more []catena.Transaction
		more, err = feed.Next(s.ctx)
		all = append(all, more...)
	}
	return all, feed.Cursor(), err
}

func (s *site) eventually(what string, done func() bool) {
	s.t.Helper()
	testcluster.AwaitWithin(s.t, patience, what, done)
}

// market has writers who trade in some realms, and knows every trade that was applied.
type market struct {
	realms []string
	stop   func()

	mu     sync.Mutex
	trades map[string]catena.Version
}

func (s *site) trade(realms ...string) *market {
	m := &market{realms: realms, trades: map[string]catena.Version{}}
	ctx, cancel := context.WithCancel(s.ctx)
	var writers sync.WaitGroup
	for w := range 6 {
		writers.Go(func() {
			for i := 0; ctx.Err() == nil; i++ {
				t := catena.NewTxn(realms[(w+i)%len(realms)]).Add(fmt.Sprint("gold/", i%50), 3).Spend(fmt.Sprint("gold/", i%7), 2)
				if i%40 == 0 {
					t.Put(fmt.Sprint("save/", w), bytes.Repeat([]byte{byte(i)}, 40<<10)).DeletePrefix("gold/4")
				}
				result, err := s.client.Commit(s.ctx, t)
				if err != nil && !errors.Is(err, catena.ErrRefused) {
					s.t.Error(err)
					return
				}
				if m.mu.Lock(); err == nil {
					m.trades[result.ID.String()] = result.Version
				}
				m.mu.Unlock()
				time.Sleep(time.Millisecond)
			}
		})
	}
	m.stop = func() { cancel(); writers.Wait() }
	s.t.Cleanup(m.stop)
	return m
}

func (m *market) count() int {
	m.mu.Lock()
	defer m.mu.Unlock()
	return len(m.trades)
}

func (s *site) goesOn(m *market) {
	before := m.count()
	s.eventually("trades go on", func() bool { return m.count() > before+200 })
}

// mirror is what a consumer has made of its feed.
type mirror struct {
	t        *testing.T
	values   map[[2]string]catena.Value
	versions map[string]catena.Version
	trades   map[string]catena.Version
}

func newMirror(t *testing.T) *mirror {
	return &mirror{t, map[[2]string]catena.Value{}, map[string]catena.Version{}, map[string]catena.Version{}}
}

func (m *mirror) apply(transactions []catena.Transaction) {
	for _, t := range transactions {
		if last := m.versions[t.Partition]; t.Version < last || t.Version == last && !t.Snapshot {
			m.t.Errorf("%s has version %d after %d", t.Partition, t.Version, last)
		}
		if m.versions[t.Partition] = t.Version; !t.Snapshot {
			m.trades[t.ID.String()] = t.Version
		}
		for _, c := range t.Changes {
			switch key := [2]string{t.Partition, c.Key}; {
			case c.Prefix:
				maps.DeleteFunc(m.values, func(k [2]string, _ catena.Value) bool { return k[0] == key[0] && strings.HasPrefix(k[1], c.Key) })
			case c.Exists():
				m.values[key] = c.Value
			default:
				delete(m.values, key)
			}
		}
	}
}

func (s *site) mustMatch(m *mirror, realms []string) {
	s.t.Helper()
	stored := 0
	for _, realm := range realms {
		for item, err := range s.client.Scan(s.ctx, realm, catena.Range{}) {
			stored++
			if got := m.values[[2]string{realm, item.Key}]; err != nil || got.Version != item.Version || got.Counter != item.Counter || !bytes.Equal(got.Bytes, item.Bytes) {
				s.t.Fatalf("%s %s has version %d and %d, and in the feed %d and %d: %v", realm, item.Key, item.Version, item.Counter, got.Version, got.Counter, err)
			}
		}
	}
	if stored != len(m.values) {
		s.t.Fatalf("%d keys are stored, and the feed gives %d", stored, len(m.values))
	}
}

// follow applies a feed until the function that it returns is called, and then all that is left. It begins anew from its cursor now and then.
func (s *site) follow(m *mirror, from catena.Start, options *catena.FeedOptions) (finish func()) {
	feed := s.open(from, options)
	ctx, cancel := context.WithCancel(s.ctx)
	var running sync.WaitGroup
	running.Go(func() {
		for i := 1; ctx.Err() == nil; i++ {
			transactions, err := feed.Next(ctx)
			if m.apply(transactions); err != nil && !errors.Is(err, catena.ErrRetryable) {
				s.t.Error(err)
				return
			}
			if i%25 == 0 {
				feed.Close()
				feed = s.open(catena.FromCursor(feed.Cursor()), options)
			}
		}
	})
	s.t.Cleanup(func() { cancel(); running.Wait() })
	return func() {
		cancel()
		running.Wait()
		rest, _, err := s.read(catena.FromCursor(feed.Cursor()), options)
		if m.apply(rest); err != nil {
			s.t.Error(err)
		}
	}
}
