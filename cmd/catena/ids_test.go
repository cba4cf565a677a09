package main

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"example.com/catena/internal/check/testcluster"
)

func TestNamedIDsEndAndMoveWithTheirRealm(t *testing.T) {
	testcluster.Parallel(t)
	_, s := smallCluster(t, 3)
	pay := func(want, partition, id string, more ...string) {
		t.Helper()
		s.prints(want+"\n", append([]string{"add", partition, "gold", "1", "--id", id}, more...)...)
	}
	pay("1", "old", "ann/1")
	pay("2", "old", "ann/2", "--keep-id", "24h")
	pay("3", "old", "bob/1")
	s.ok("put", "new", "other", "x", "--id", "bob/1")

	file := filepath.Join(t.TempDir(), "old.jsonl")
	s.ok("export", "--partition", "old", file)
	if text := s.contents(file); strings.Count(text, `"id":`) != 3 || strings.Count(text, `"id_bytes":`) != 0 || strings.Count(text, "expires_at_ms") != 1 {
		t.Fatalf("the export is %s", text)
	}
	s.fails(3, `the ID "bob/1"`, "import", "--partition", "new", file)
	if code, _, notes := s.run("import", "--partition", "new", file, "--merge"); code != 0 || !strings.Contains(notes, "imported 2 IDs; 1 more") {
		t.Fatalf("the import exited with %d: %s", code, notes)
	}
	pay("1", "new", "ann/1")
	pay("2", "new", "ann/2")
	s.prints("3\n", "get", "new", "gold")

	s.fails(2, "--all", "forget-ids", "old", "--prefix", "")
	attempt := s.with(fmt.Sprintf(`{"partition":"old","id":"ann/3","began_at_ms":%d,"ops":[{"key":"k","add":1}]}`, time.Now().UnixMilli()))
	attempt.ok("txn")
	s.prints("forgot 3 IDs\n", "forget-ids", "old", "--prefix", "ann/")
	attempt.fails(tooOld, "was forgotten", "txn")
	pay("4", "old", "ann/1")
	pay("3", "old", "bob/1")
	pay("1", "new", "ann/1")

	const brief = `{"partition":"brief","id":"once","keep_id_ms":5000,%s"ops":[{"key":"gold","add":1}]}`
	undated := s.with(fmt.Sprintf(brief, ""))
	for code := 0; code != tooOld; {
		code, _, _ = undated.run("txn", "--id", "once")
		if code == 2 || strings.Contains(s.ok("scan", "brief"), "gold\t2") {
			t.Fatalf("a resend without a time has exited with %d, or applied again", code)
		}
	}
	for !strings.Contains(s.ok("scan", "brief"), "gold\t2") {
		s.with(fmt.Sprintf(brief, fmt.Sprintf(`"began_at_ms":%d,`, time.Now().UnixMilli()))).run("txn")
	}
	s.with(`{"partition":"p","ops":[{"key":"k","add":1}]}`).ok("txn", "--id", "daily", "--keep-id", "1s")
	for !strings.Contains(s.ok("scan", "p"), "again") {
		// One that began just before the end is too old, but never for lack of a beginning.
		if _, out, notes := s.with(`{"partition":"p","ops":[{"key":"again","add":1}]}`).run("txn", "--id", "daily", "--keep-id", "1s"); strings.Contains(out+notes, "needs began_at_ms") {
			t.Fatalf("the command does not apply again: %s%s", out, notes)
		}
	}
	for _, want := range []string{"1\n", "2\n"} {
		// Just after an erasure a new call runs only if it takes the time that the shard offers.
		s.with(`{"partition":"anew","ops":[{"key":"k","add":1}]}`).ok("txn", "--id", "daily", "--keep-id", "1h")
		s.prints(want, "get", "anew", "k")
		s.ok("forget-ids", "anew", "--all")
	}
	s.with(`{"partition":"p","keep_id_ms":60000,"ops":[{"key":"k","add":1}]}`).ok("txn", "--id", "by flag")
	s.with(`{"partition":"p","id":"late","keep_id_ms":5000,"began_at_ms":1700000000000,"ops":[{"key":"k","add":1}]}`).fails(tooOld, "too old", "txn")
	s.with(`{"partition":"p","expiring_id":"0190a1b2-0000-7000-8000-000000000000","keep_id_ms":5,"ops":[{"key":"k","add":1}]}`).fails(invalid, "named", "txn")
}
