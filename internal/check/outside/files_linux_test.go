package outside

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"example.com/catena"
	"example.com/catena/internal/admin"
	"example.com/catena/internal/backup/control"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/base/sleep"
	"example.com/catena/internal/check/testcluster"
	"example.com/catena/internal/check/testsize"
	"example.com/catena/internal/cli/launch"
	"example.com/catena/internal/storage/store/engine"
)

const (
	openFiles = 256
	// callers is how many of each kind go to each process.
	callers = openFiles + 50
	// maxThreads is far below one for each caller.
	maxThreads = 100
)

func limitFiles(c *launch.Command) {
	c.Args = append([]string{"sh", "-c", fmt.Sprintf(`ulimit -n %d && exec "$@"`, openFiles), "sh"}, c.Args...)
	c.Env = append(c.Env, "GOMAXPROCS=4")
}

// A greed takes what it can of a process and keeps it until ctx ends. It calls full once it has tried.
type greed func(ctx context.Context, r *rig, p *testcluster.Process, full func())

func silentConnection(ctx context.Context, _ *rig, p *testcluster.Process, full func()) {
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", p.Address)
	if full(); err == nil {
		<-ctx.Done()
		_ = conn.Close()
	}
}

func clientStream(ctx context.Context, r *rig, p *testcluster.Process, full func()) {
	conn, err := r.network().Dial(ctx, p.Address, wire.ClientPath, wire.WithLevel(http.Header{}))
	if full(); err == nil {
		<-ctx.Done()
		_ = conn.Close()
	}
}

func idleHTTPConnection(ctx context.Context, r *rig, p *testcluster.Process, full func()) {
	client := r.network().HTTPClient()
	defer client.CloseIdleConnections()
	_ = call(ctx, client, http.MethodGet, r.network().URL(p.Address, "/healthz"), "")
	full()
	<-ctx.Done()
}

func call(ctx context.Context, client *http.Client, method, url, body string) error {
	req, err := http.NewRequestWithContext(ctx, method, url, strings.NewReader(body))
	if err != nil {
		return err
	}
	req.Header.Set("Content-Type", "application/json")
	resp, err := client.Do(req)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	text, err := io.ReadAll(resp.Body)
	if err == nil && (resp.StatusCode != http.StatusOK || body != "" && !strings.Contains(strings.ToLower(string(text)), "applied")) {
		err = fmt.Errorf("%s: %s", resp.Status, text)
	}
	return err
}

// questions share a few HTTP/2 connections, and each makes the process ask others.
func questions() greed {
	h2 := &http.Transport{Protocols: new(http.Protocols), MaxConnsPerHost: 2}
	h2.Protocols.SetUnencryptedHTTP2(true)
	return func(ctx context.Context, r *rig, p *testcluster.Process, full func()) {
		defer h2.CloseIdleConnections()
		for full = sync.OnceFunc(full); sleep.For(ctx, 200*time.Millisecond); full() {
			for _, path := range []string{admin.StatusPath, "/readyz"} {
				_ = call(ctx, &http.Client{Transport: h2}, http.MethodGet, r.network().URL(p.Address, path), "")
			}
		}
		full()
	}
}

// crowd returns once all callers have tried. release ends them.
func (r *rig) crowd(hold greed, processes []*testcluster.Process) (release func()) {
	ctx, cancel := context.WithCancel(r.ctx)
	var trying, holding sync.WaitGroup
	release = func() { cancel(); holding.Wait() }
	r.Cleanup(release)
	for _, p := range processes {
		for range callers {
			trying.Add(1)
			holding.Go(func() { hold(ctx, r, p, trying.Done) })
		}
	}
	trying.Wait()
	return release
}

func TestClientsCannotUseUpOpenFiles(t *testing.T) {
	testsize.Long(t)
	for name, c := range map[string]struct {
		hold greed
		tls  bool
	}{
		"silent connections": {hold: silentConnection}, "streams": {hold: clientStream, tls: true},
		"idle connections": {hold: idleHTTPConnection}, "questions": {hold: questions()},
	} {
		t.Run(name, func(t *testing.T) {
			r := start(t, testcluster.Options{Settings: launch.Settings{Nodes: 3}, TLS: c.tls, Prepare: limitFiles})
			early := r.client(r.Address())
			r.writeEveryShard(early)
			release := r.crowd(c.hold, r.All())
			r.writeEveryShard(early)
			r.expectService()
			release()
			r.writeEveryShard(r.client(r.Address()))
		})
	}
}

// expectService checks what needs new files and new connections: a backup, and the
// return of a node and a member. Then each process must give a current status.
func (r *rig) expectService() {
	r.run(r.Address(), "backup", filepath.Join(r.TempDir(), "backup"))
	for _, p := range r.All() {
		r.Logf("%s has %d files and %d threads", p.Name, count(p, "fd"), count(p, "task"))
		if threads := count(p, "task"); threads > maxThreads {
			r.Errorf("%s has %d threads", p.Name, threads)
		}
	}
	must(r.T, r.Crashed())
	testcluster.Kill(r.Nodes()[0], r.Members()[0])
	must(r.T, r.StartAll())
	must(r.T, r.WaitWhole(r.ctx))
	r.run(r.Address(), "verify")
	for _, p := range r.All() {
		operator := admin.NewClient(r.network(), []string{p.Address})
		r.await(p.Name+" gives a current status", func() bool {
			status, err := operator.Status(r.ctx)
			return err == nil && status.Current
		})
		operator.Close()
		if strings.Contains(p.LogTail(1000), "too many open files") {
			r.Errorf("%s ran out of files", p.Name)
		}
	}
}

func TestCallersOfTheGatewayLeaveItRoomToServeThem(t *testing.T) {
	r := start(t, testcluster.Options{Settings: launch.Settings{Nodes: 3}, Prepare: limitFiles})
	node, early := r.Nodes()[0], r.network().HTTPClient()
	defer early.CloseIdleConnections()
	must(t, call(r.ctx, early, http.MethodGet, r.network().URL(node.Address, "/healthz"), ""))
	r.crowd(idleHTTPConnection, r.Nodes())
	commit, url := `{"partition": "p", "id": "once", "ops": [{"key": "gold", "add": 1}]}`, r.network().URL(node.Address, "/v1/commit")
	must(t, call(r.ctx, early, http.MethodPost, url, commit))
	if err := call(r.ctx, r.network().HTTPClient(), http.MethodPost, url, commit); err == nil || !strings.Contains(err.Error(), "open files") {
		t.Errorf("one caller too many got %v, want to hear of the limit", err)
	}
}

// heads tries each step for patience after its first failure.
func (r *rig) heads(patience time.Duration) *control.Cluster {
	operator := r.Admin()
	r.Cleanup(operator.Close)
	heads, err := control.Connect(r.ctx, r.network(), operator, patience)
	must(r.T, err)
	return heads
}

func TestBackupsCannotUseUpOpenFiles(t *testing.T) {
	r := start(t, testcluster.Options{Settings: launch.Settings{Nodes: 3}, Prepare: limitFiles})
	client := r.client(r.Address())
	// A shard is larger than a connection's buffers, so a scan that nobody reads stays open.
	for _, partition := range testcluster.PartitionsByShard("p", 4) {
		for i := range 16 {
			_, err := client.Commit(r.ctx, catena.NewTxn(partition).Put(fmt.Sprint(i), make([]byte, 1<<20)))
			must(t, err)
		}
	}
	heads := r.heads(0)
	stalled, release := context.WithCancel(r.ctx)
	var scans sync.WaitGroup
	defer scans.Wait()
	defer release()
	refusals := 0
	for i := range callers {
		cut, err := heads.Cut(r.ctx, []cluster.ShardID{cluster.ShardID(i % 4)})
		if err != nil {
			if strings.Contains(err.Error(), "which is the limit") {
				refusals++
			}
			continue
		}
		scans.Go(func() {
			_ = cut.Parts[0].Scan(stalled, engine.Selection{}, func([]byte) error { <-stalled.Done(); return stalled.Err() })
		})
	}
	must(t, r.Crashed())
	if refusals == 0 {
		t.Error("no backup heard of a limit")
	}
	r.writeEveryShard(r.client(r.Address()))
	r.run(r.Address(), "verify")
	release()
	r.expectService()
}
