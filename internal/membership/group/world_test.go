package group

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/catena/internal/base/net/transport"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/release"
)

// world is a group on simulated disks and a simulated network. It runs inside a
// synctest bubble, so its waits take no real time. It checks all along that
// every member applies the same entries, and that no term has two leaders.
type world struct {
	*testing.T
	members []*member

	mu        sync.Mutex
	committed []string
	leaders   map[uint64]string
	proposals int
	// blocked says which requests the network loses.
	blocked func(from, to, path string) bool
}

type member struct {
	world   *world
	address string
	peers   []string
	disk    *vfs.MemFS
	stop    func()

	// The world's mutex guards the rest.
	group   *Group
	mux     *http.ServeMux
	applied []string
	leading uint64
	failure error
	// deaf refuses Raft's messages at once, so that the sender's next batch does not wait.
	deaf bool
}

func newWorld(t *testing.T, size int) *world {
	w := &world{T: t, leaders: map[uint64]string{}}
	w.heal()
	var peers []string
	for i := range size {
		peers = append(peers, fmt.Sprintf("m%d:1", i))
	}
	for _, address := range peers {
		w.members = append(w.members, &member{world: w, address: address, peers: peers, disk: vfs.NewCrashableMem(), stop: func() {}})
	}
	t.Cleanup(w.stopAll)
	return w
}

func startWorld(t *testing.T, size int) *world {
	w := newWorld(t, size)
	w.startAll()
	w.mustCommit()
	w.awaitLevel()
	return w
}

func (w *world) startAll() {
	for _, m := range w.members {
		m.start()
	}
}

func (w *world) stopAll() {
	for _, m := range w.members {
		m.stop()
	}
}

func (w *world) block(blocked func(from, to, path string) bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.blocked = blocked
}

func (w *world) heal() { w.block(func(_, _, _ string) bool { return false }) }

func (w *world) isolate(members ...*member) {
	w.block(func(from, to, _ string) bool {
		return slices.ContainsFunc(members, func(m *member) bool { return m.address == from || m.address == to })
	})
}

func (m *member) deafen(deaf bool) {
	m.world.mu.Lock()
	defer m.world.mu.Unlock()
	m.deaf = deaf
}

func (m *member) RoundTrip(r *http.Request) (*http.Response, error) {
	w := m.world
	time.Sleep(time.Millisecond)
	path := strings.Replace(r.URL.Path, fmt.Sprintf("/%d/", release.Protocol), "/", 1)
	w.mu.Lock()
	lost := w.blocked(m.address, r.URL.Host, path)
	var mux *http.ServeMux
	var refusal error = syscall.ECONNREFUSED
	if i := slices.IndexFunc(w.members, func(m *member) bool { return m.address == r.URL.Host }); i >= 0 {
		if to := w.members[i]; !to.deaf || path != messagesPath {
			mux = to.mux
		} else {
			refusal = syscall.ECONNRESET
		}
	}
	w.mu.Unlock()
	if lost {
		<-r.Context().Done()
		return nil, r.Context().Err()
	}
	if mux == nil {
		return nil, refusal
	}
	answer := httptest.NewRecorder()
	(&transport.Network{Insecure: true}).Server(mux).Handler.ServeHTTP(answer, r)
	time.Sleep(time.Millisecond)
	return answer.Result(), nil
}

func (m *member) open() (*Group, error) {
	return Open(Options{
		Dir: "data", Address: m.address, Peers: m.peers, Settings: cluster.Settings{Shards: 1}, SnapshotAfter: 20 * entryOverhead,
		FS: m.disk, Network: new(transport.Network), Logger: slog.New(slog.DiscardHandler),
	})
}

// start runs the member, if it is stopped. Stopping it drops what it has not synced.
func (m *member) start() {
	w := m.world
	if m.running() != nil {
		return
	}
	g, err := m.open()
	if err != nil {
		w.Fatal(err)
	}
	g.client = &http.Client{Transport: m}
	mux := http.NewServeMux()
	g.Routes(mux)
	w.mu.Lock()
	m.group, m.mux, m.applied, m.failure = g, mux, nil, nil
	w.mu.Unlock()

	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() {
		if err := g.Run(ctx); ctx.Err() == nil {
			w.mu.Lock()
			defer w.mu.Unlock()
			m.failure = err
		}
	})
	running.Go(func() {
		for {
			select {
			case u := <-g.Updates():
				m.apply(u)
			case <-ctx.Done():
				return
			}
		}
	})
	m.stop = sync.OnceFunc(func() {
		cancel()
		running.Wait()
		w.mu.Lock()
		m.group, m.mux, m.leading = nil, nil, 0
		w.mu.Unlock()
		g.Close()
		m.disk = m.backup()
	})
}

func (m *member) backup() *vfs.MemFS {
	return m.disk.CrashClone(vfs.CrashCloneCfg{RNG: rand.New(rand.NewPCG(0, 0))})
}

// restartWith starts the member again on another disk.
func (m *member) restartWith(disk *vfs.MemFS) {
	m.stop()
	m.disk = disk
	m.start()
}

func (m *member) running() *Group {
	m.world.mu.Lock()
	defer m.world.mu.Unlock()
	return m.group
}

func (m *member) apply(u Update) {
	w := m.world
	w.mu.Lock()
	if u.Roster.id(m.address) == 0 {
		w.Errorf("%s would send nodes to %v, which it is not one of", m.address, u.Roster)
	}
	if u.Restore {
		m.applied = strings.Fields(string(u.Snapshot))
	}
	for _, e := range u.Entries {
		m.applied = append(m.applied, string(e))
	}
	common := min(len(m.applied), len(w.committed))
	if !slices.Equal(m.applied[:common], w.committed[:common]) {
		w.Errorf("%s applied %v, but %v was committed", m.address, m.applied, w.committed)
	}
	if m.leading = u.Leading; m.leading != 0 {
		if other := w.leaders[m.leading]; other != "" && other != m.address {
			w.Errorf("%s and %s both lead term %d", other, m.address, m.leading)
		}
		w.leaders[m.leading] = m.address
	}
	w.committed = append(w.committed, m.applied[common:]...)
	state := strings.Join(m.applied, " ")
	w.mu.Unlock()
	if u.Compact != nil {
		u.Compact([]byte(state))
	}
}

// within reports whether holds, which runs under the mutex, comes true in that much simulated time.
func (w *world) within(limit time.Duration, holds func() bool) bool {
	for deadline := time.Now().Add(limit); time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
		w.mu.Lock()
		ok := holds()
		w.mu.Unlock()
		if ok {
			return true
		}
	}
	return false
}

func (w *world) await(what string, holds func() bool) {
	w.Helper()
	if !w.within(time.Minute, holds) {
		w.mu.Lock()
		defer w.mu.Unlock()
		for _, m := range w.members {
			if m.group != nil {
				w.Logf("%s applied %d of %d; failure %v; %s", m.address, len(m.applied), len(w.committed), m.failure, mustJSON(m.group.answer()))
			}
		}
		w.Fatalf("gave up waiting until %s", what)
	}
}

// leaderLocked returns the leader of the highest term, or nil.
func (w *world) leaderLocked() (leader *member) {
	for _, m := range w.members {
		if m.leading > 0 && (leader == nil || m.leading > leader.leading) {
			leader = m
		}
	}
	return leader
}

// roles returns the leader and the other members.
func (w *world) roles() (leader *member, followers []*member) {
	w.Helper()
	w.await("there is a leader", func() bool { leader = w.leaderLocked(); return leader != nil })
	return leader, slices.DeleteFunc(slices.Clone(w.members), func(m *member) bool { return m == leader })
}

// commit reports whether a new entry commits within limit.
func (w *world) commit(limit time.Duration) bool {
	before := w.proposals
	return w.within(limit, func() bool {
		for i := before; i < w.proposals; i++ {
			if slices.Contains(w.committed, fmt.Sprint("e", i)) {
				return true
			}
		}
		if leader := w.leaderLocked(); leader != nil && leader.group.Propose(leader.leading, fmt.Append(nil, "e", w.proposals)) == nil {
			w.proposals++
		}
		return false
	})
}

func (w *world) mustCommit() {
	w.Helper()
	if !w.commit(time.Minute) {
		w.Fatal("nothing commits")
	}
}

// awaitLevel waits until every running member has applied all that is committed.
func (w *world) awaitLevel() {
	w.Helper()
	w.await("the members are level", func() bool {
		return !slices.ContainsFunc(w.members, func(m *member) bool { return m.group != nil && len(m.applied) < len(w.committed) })
	})
}

func (w *world) awaitFailure(m *member, text string) {
	w.Helper()
	w.await(m.address+" stops with "+text, func() bool { return m.failure != nil && strings.Contains(m.failure.Error(), text) })
}
