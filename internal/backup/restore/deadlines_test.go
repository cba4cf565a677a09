package restore_test

import (
	"fmt"
	"io"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"example.com/catena"
	"example.com/catena/internal/base/fault"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/check/testcluster"
	"example.com/catena/internal/cli/launch"
)

func TestAnExportShowsNoOverdueKey(t *testing.T) {
	testcluster.Parallel(t)
	s := startWith(t, testcluster.Options{
		Settings: launch.Settings{Nodes: 1, Replicas: 1, Shards: 1}, Binary: testcluster.Binary(t, "faults"),
		// The sweep waits for a sync with each page, and so takes seconds.
		Prepare: func(c *launch.Command) {
			check(t, (&fault.Switches{Self: c.Address, SyncDelay: 30 * time.Millisecond}).Write(c.Dir+".faults"))
			c.Env = append(c.Env, fault.Variable+"="+c.Dir+".faults")
		},
	})
	const lifetime = 2 * time.Second
	var writers sync.WaitGroup
	for i := range 40 {
		txn := catena.NewTxn(fmt.Sprint("realm-", i))
		for j := range 1000 {
			txn.PutFor(fmt.Sprint(j), nil, lifetime)
		}
		writers.Go(func() { must(s.client.Commit(t.Context(), txn)) })
	}
	writers.Wait()
	// The others are overdue once this has gone.
	s.commit(catena.NewTxn("clock").PutFor("k", nil, lifetime+600*time.Millisecond))
	eventually(t, "the time has come", func() bool { return must(s.client.Get(t.Context(), "clock", "k")).Kind == catena.Missing })
	if lines := strings.Count(s.run("export", "-", "--no-ids"), "\n"); lines > 0 {
		t.Errorf("the export has %d keys", lines)
	}
}

func TestCopiesKeepDeadlines(t *testing.T) {
	testcluster.Parallel(t)
	from, to := start(t, launch.Settings{Nodes: 3, Shards: 3}), start(t, launch.Settings{Nodes: 1, Replicas: 1, Shards: 2})
	run := func(s *site, in string, args ...string) string {
		t.Helper()
		var notes strings.Builder
		out, code := s.command(in, &notes, args...)
		if code != 0 {
			t.Fatalf("%v exits with %d: %s", args, code, &notes)
		}
		return out
	}
	// The keys come by commits over two shards, and are more than one commit of an import can take.
	far, guest := time.Date(2100, 1, 1, 0, 0, 0, 0, time.UTC), "guest"
	for cluster.ShardOf(guest, 3) == cluster.ShardOf("p", 3) {
		guest += "+"
	}
	for i := range 400 {
		key := fmt.Sprint("k", i)
		txn := catena.NewTxn(guest).Put(key, make([]byte, i%2*5000)).ExpireAt(key, far).MoveTo(key, "p", key)
		txn.In("p").Credit("fees", 1)
		if must(from.client.Commit(t.Context(), txn)); i == 0 {
			run(from, "", "expire", "p", "fees", "--at", far.Format(time.RFC3339))
		}
	}
	run(from, "", "put", "p", "kept", "v", "--ttl", "1h")
	run(from, "", "expire", "p", "kept", "--never")
	run(from, "", "put", "soon", "k", "v", "--ttl", "1h")
	run(from, "", "expire", "soon", "k", "--ttl", "3s")
	folder, file := filepath.Join(t.TempDir(), "backup"), filepath.Join(t.TempDir(), "p.jsonl")
	run(from, "", "backup", folder)
	run(from, "", "export", file, "--partition", "p")
	run(to, "", "restore", folder)
	run(to, "", "import", file, "--partition", "imported")
	run(to, "", "import", file, "--partition", "imported")

	for _, partition := range []string{"p", "imported"} {
		items := must(to.client.ScanAll(t.Context(), partition, catena.Range{}))
		for _, item := range items {
			if item.ExpiresAt.Equal(far) == (item.Key == "kept") || item.Key == "kept" && !item.ExpiresAt.IsZero() {
				t.Fatalf("%s of %s expires at %v", item.Key, partition, item.ExpiresAt)
			}
		}
		if len(items) != 402 {
			t.Errorf("%s has %d keys", partition, len(items))
		}
	}
	if got := run(to, "", "get", "p", "fees", "--json"); !strings.Contains(got, `"counter":"400"`) || !strings.Contains(got, `"expires_at_ms":"4102444800000"`) {
		t.Errorf("get prints %s", got)
	}
	eventually(t, "the restored key has expired", func() bool { return must(to.client.Count(t.Context(), "soon", catena.Range{})) == 0 })
	for line, want := range map[string]string{
		`{"partition":"p","key":"fees","counter":400}`:                         "another value",
		`{"partition":"p","key":"new","counter":1,"expires_at_ms":4102444800}`: "in milliseconds",
	} {
		var notes strings.Builder
		if _, code := to.command(line+"\n", &notes, "import"); code == 0 || !strings.Contains(notes.String(), want) {
			t.Errorf("an import of %s exits with %d: %s", line, code, &notes)
		}
	}
	if _, code := to.command("", io.Discard, "put", "p", "k", "v", "--ttl", "0s"); code == 0 {
		t.Error("a put takes a lifetime of zero")
	}
}
