package main

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"

	"example.com/catena"
	"example.com/catena/api"
	"example.com/catena/internal/base/net/seeds"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/check/testcluster"
	"example.com/catena/internal/check/testport"
	"example.com/catena/internal/cli/launch"
)

func serve(t *testing.T, h http.HandlerFunc) (address string) { return testport.Serve(t, h) }

// slowSeed leads to a node, a little later than the rival answers.
func slowSeed(t *testing.T, node, rival string) string {
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: node})
	proxy.ErrorHandler = func(w http.ResponseWriter, _ *http.Request, _ error) { w.WriteHeader(http.StatusBadGateway) }
	return serve(t, func(w http.ResponseWriter, r *http.Request) {
		if answer, err := http.Get("http://" + rival + seeds.Path); err == nil {
			_ = answer.Body.Close()
		}
		time.Sleep(100 * time.Millisecond)
		proxy.ServeHTTP(w, r)
	})
}

func TestNothingGoesToAnotherCluster(t *testing.T) {
	testcluster.Parallel(t)
	ours, right := smallCluster(t, 3)
	theirs, wrong := smallCluster(t, 3)
	id, stranger := string(right.status().Cluster), theirs.Nodes()[0].Address
	seeds := []string{stranger, slowSeed(t, ours.Nodes()[0].Address, stranger), slowSeed(t, ours.Nodes()[1].Address, stranger)}
	mixed := newShell(t, strings.Join(seeds, ",")).with(`{"partition":"p","key":"imported","value":"v"}`)
	right.ok("put", "p", "saved", "v")
	saved := filepath.Join(t.TempDir(), "saved")
	right.ok("backup", saved)

	commands := [][]string{
		{"put", "p", "k", "v"}, {"get", "p", "k"}, {"import"}, {"export"}, {"status"}, {"verify"}, {"wait"}, {"undrain", "node1"},
		{"backup", filepath.Join(t.TempDir(), "new")}, {"bench", "trade", "--realms", "1", "--rate", "10", "--duration", "100ms", "--warm-up", "0s"},
	}
	for _, command := range append(commands, []string{"restore", saved}) {
		_, message := mixed.fails(invalid, "different clusters", command...)
		if slices.ContainsFunc(append(seeds, id), func(part string) bool { return !strings.Contains(message, part) }) {
			t.Errorf("%q does not name every seed, and the clusters: %s", command, message)
		}
		wrong.with(mixed.stdin).fails(invalid, "no address leads to cluster", append(command, "--cluster-id", id)...)
	}
	for _, command := range commands {
		mixed.ok(append(command, "--cluster-id", id)...)
	}
	mixed.fails(failure, "not empty", "restore", saved, "--cluster-id", id)
	cmd := mixed.command("get", "p", "imported")
	cmd.Env = append(cmd.Env, "CATENA_CLUSTER_ID="+id+"\r\n")
	mixed.must(cmd.Run())
	wrong.prints("", "export")
	if text := right.ok("status"); !strings.Contains(text, id) {
		t.Errorf("the status does not give the cluster's ID:\n%s", text)
	}

	for _, protocol := range []connect.ClientOption{connect.WithProtoJSON(), connect.WithGRPCWeb()} {
		commit := func(node, pin string) (named string, _ error) {
			ctx, call := connect.NewClientContext(right.ctx)
			call.RequestHeader().Set("Catena-Cluster", pin)
			check := &api.Operation{Subject: &api.Operation_Key{Key: "k"}, Action: &api.Operation_Exists{Exists: true}}
			_, err := api.NewCatenaClient(http.DefaultClient, "http://"+node, protocol).
				Commit(ctx, &api.CommitRequest{Partition: "p", RequestId: &api.CommitRequest_Id{Id: "pinned"}, Ops: []*api.Operation{check}})
			return call.ResponseHeader().Get("Catena-Cluster"), err
		}
		if named, err := commit(ours.Nodes()[0].Address, id); err != nil || named != id {
			t.Errorf("a call to the right cluster got %v, from %q", err, named)
		}
		for _, pin := range []string{id, ""} {
			if _, err := commit(stranger, pin); connect.CodeOf(err) != connect.CodeFailedPrecondition {
				t.Errorf("a call for cluster %q to another got %v", pin, err)
			}
		}
	}
}

func TestSilentAndDeadSeedsAreNotWaitedFor(t *testing.T) {
	testcluster.Parallel(t)
	c, _ := smallCluster(t, 3)
	var mu sync.Mutex
	var asked []string
	silence := func(_ http.ResponseWriter, r *http.Request) {
		mu.Lock()
		asked = append(asked, r.URL.Path)
		mu.Unlock()
		_, _ = io.Copy(io.Discard, r.Body)
		<-r.Context().Done()
	}
	s := newShell(t, strings.Join([]string{serve(t, silence), testport.Dead(t), serve(t, silence)}, ","))
	for _, p := range c.All() {
		s.cluster += "," + p.Address
	}
	s.ok("put", "p", "k", "v")
	s.ok("status")
	s.ok("undrain", "node1")
	mu.Lock()
	defer mu.Unlock()
	if slices.Contains(asked, "/v1/status") || slices.Contains(asked, "/admin/undrain") {
		t.Errorf("a command staked its time-out on a silent seed: %q", asked)
	}
}

func TestOneLiveServerVouchesForTheDead(t *testing.T) {
	testcluster.Parallel(t)
	testcluster.InjectsFaults(t)
	c, _ := smallCluster(t, 3)
	var dead []string
	for _, p := range c.Nodes()[1:] {
		p.Pause()
		dead = append(dead, strings.Replace(p.Address, "127.0.0.1", "localhost", 1))
	}
	hung := newShell(t, strings.Join(append(dead, c.Nodes()[0].Address), ","))
	hung.ok("status")
	hung.ok("undrain", "node1")
	for _, p := range c.Nodes()[1:] {
		p.Kill()
	}
	for _, live := range []string{c.Nodes()[0].Address, c.Members()[0].Address} {
		newShell(t, live+","+strings.Join(dead, ",")).ok("status")
		port := freePorts(t, 2)
		strange := newShell(t, strings.Join([]string{live, launch.Loopback(port), launch.Loopback(port + 1)}, ","))
		strange.fails(failure, "does not list as its own", "undrain", "node1")
	}

	survivor := c.Nodes()[0]
	s := newShell(t, survivor.Address)
	for stored := []byte{}; !bytes.Contains(stored, []byte(c.Nodes()[2].Address)); time.Sleep(50 * time.Millisecond) {
		stored, _ = os.ReadFile(filepath.Join(survivor.Dir, "identity"))
		s.must(s.ctx.Err())
	}
	c.KillAll()
	s.must(survivor.Start())
	for id := cluster.ID(""); id == ""; time.Sleep(50 * time.Millisecond) {
		survey := seeds.Ask(s.ctx, http.DefaultClient, s.network(), append(dead, survivor.Address), "")
		id, _ = survey.Verdict()
		survey.Close()
		s.must(s.ctx.Err())
	}
}

func TestAClientThatOutlivesARestoreIsToldWhy(t *testing.T) {
	testcluster.Parallel(t)
	testcluster.InjectsFaults(t)
	c, s := smallCluster(t, 3)
	client, err := catena.NewClient(s.cluster, &catena.Options{Timeout: time.Second})
	s.must(err)
	defer client.Close()
	_, err = client.Commit(s.ctx, catena.NewTxn("p").Add("gold", 1))
	s.must(err)
	saved, oldID := filepath.Join(t.TempDir(), "saved"), string(s.status().Cluster)
	s.ok("backup", saved)
	c.KillAll()
	for _, p := range c.All() {
		s.must(os.RemoveAll(p.Dir))
	}
	s.must(c.StartAll())
	s.must(c.WaitWhole(s.ctx))
	s.ok("restore", saved)

	// A call may end before the seeds have answered.
	for range 20 {
		if _, err = client.Commit(t.Context(), catena.NewTxn("p").Add("gold", 1)); !errors.Is(err, catena.ErrRetryable) {
			break
		}
	}
	if !errors.Is(err, catena.ErrInvalid) || !strings.Contains(err.Error(), oldID) || !strings.Contains(err.Error(), string(s.status().Cluster)) {
		t.Errorf("got %v", err)
	}
	s.prints("1\n", "get", "p", "gold")
}
