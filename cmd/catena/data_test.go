package main

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"example.com/catena"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/check/testcluster"
	"example.com/catena/internal/cli/launch"
)

// The documented exit codes, which scripts rely on.
const (
	failure, usage, refused, missing, unknown      = 1, 2, 3, 4, 5
	retryable, conflict, invalid, tooOld, mismatch = 6, 7, 8, 9, 10
)

func TestDataCommands(t *testing.T) {
	testcluster.Parallel(t)
	c, _ := smallCluster(t, 3)
	for name, test := range map[string]func(shell){
		"values": testValues, "counters": testCounters, "IDs": testIDs, "scans": testScans, "transactions": testTransactions,
	} {
		t.Run(name, func(t *testing.T) { test(newShell(t, c.Nodes()[1].Address)) })
	}
}

func testValues(s shell) {
	s.fails(missing, `no key "name"`, "get", "values", "name")
	for _, value := range []string{"Alice", "", "-1", "two\nlines", "\xff\xfe", "${HOME} %s"} {
		s.prints("", "put", "values", "name", value)
		s.prints(value+"\n", "get", "values", "name")
	}
	for _, value := range []string{"-h", "--help"} {
		s.fails(usage, "nothing was done", "put", "values", "name", value)
		s.prints("", "put", "values", "name", "--", value)
		s.prints(value+"\n", "get", "values", "name")
		s.ok("put", value)
	}
	s.fails(missing, "no key", "get", "another partition", "name")
	s.prints("", "delete", "values", "name")
	s.fails(missing, "no key", "get", "values", "name")

	blob := strings.Repeat("\x00\xff\r\n", catena.MaxValueSize/4)
	s.with(blob).prints("", "put", "values", "blob", "--file", "-")
	if s.ok("get", "values", "blob", "--raw") != blob {
		s.Error("the largest value came back changed")
	}
	s.with(blob+"x").fails(invalid, "limit", "put", "values", "blob", "--file", "-")
	s.fails(invalid, "over the limit", "put", "values", strings.Repeat("k", catena.MaxKeySize+1), "v")
	s.fails(invalid, "the key is empty", "get", "values", "")
	s.fails(refused, "wrong kind", "add", "values", "blob", "1")
}

func testCounters(s shell) {
	s.prints("10\n", "add", "counters", "gold", "010")
	s.prints("3\n", "add", "counters", "gold", "-7", "--min", "0")
	s.fails(refused, "below floor", "add", "counters", "gold", "-4", "--min", "0")
	s.prints("-1\n", "add", "counters", "gold", "--min", "-1", "-4")
	s.fails(refused, "above ceiling", "add", "counters", "gold", "7", "--max", "5")
	s.fails(refused, "overflow", "add", "counters", "gold", "-9223372036854775808")
	s.prints("-1\n", "get", "counters", "gold")
}

func testIDs(s shell) {
	for range 2 {
		s.prints("5\n", "add", "ids", "gold", "5", "--id", "top-up 1")
	}
	s.fails(invalid, "ID", "add", "ids", "gold", "6", "--id", "top-up 1")
	s.fails(invalid, "empty", "add", "ids", "gold", "6", "--id", "")
	if got := s.ok("resolve", "ids", "top-up 1"); !strings.Contains(got, `"outcome":"APPLIED"`) || !strings.Contains(got, `"counters":["5"]`) {
		s.Errorf("resolve printed %s", got)
	}

	order := []string{"add", "ids", "gold", "-8", "--min", "0", "--id", "order-1"}
	s.fails(refused, "below floor", order...)
	s.prints("105\n", "add", "ids", "gold", "100")
	s.fails(refused, "below floor", order...)

	s.fails(refused, "cancelled", "resolve", "ids", "--id", "order-2")
	s.fails(refused, "cancelled", "put", "ids", "sword", "1", "--id", "order-2")

	expiring := catena.NewExpiringID().String()
	for range 2 {
		s.prints("106\n", "add", "ids", "gold", "1", "--expiring-id", expiring)
	}
	s.ok("resolve", "ids", "--expiring-id", expiring)
	s.fails(usage, "either kind", "resolve", "ids", expiring)
	s.fails(tooOld, "too old", "add", "ids", "gold", "1", "--expiring-id", "01000000-0000-7000-8000-000000000000")
	s.prints("106\n", "get", "ids", "gold")
}

func testScans(s shell) {
	s.ok("put", "scans", "a/name", "Al\tice")
	s.ok("add", "scans", "a/gold", "7")
	s.ok("put", "scans", "b/name", "Bob")
	const gold, alice, bob = "a/gold\t7\n", "a/name\t\"Al\\tice\"\n", "b/name\tBob\n"
	s.prints(gold+alice+bob, "scan", "scans")
	s.prints(gold+alice, "scan", "scans", "a/")
	s.prints(alice, "scan", "scans", "a/", "--start", "a/h", "--end", "c")
	s.prints("", "scan", "scans", "a/", "--start", "c")
	s.prints(gold, "scan", "scans", "--limit", "1", "--consistent")
	if got := s.ok("scan", "scans", "b", "--json"); !strings.HasPrefix(got, `{"key":"b/name","value":"Bob","version":`) {
		s.Errorf("scan printed %s", got)
	}
	s.ok("delete", "scans", "a/", "--prefix")
	s.prints(bob, "scan", "scans")

	for batch := range 3 {
		var ops []string
		for i := range 900 {
			ops = append(ops, fmt.Sprintf(`{"key":"many/%d/%d","add":1}`, batch, i))
		}
		s.with(`{"partition":"scans","ops":[` + strings.Join(ops, ",") + `]}`).ok("txn")
	}
	if all := s.ok("scan", "scans", "many/"); strings.Count(all, "\n") != 2700 || all != s.ok("scan", "scans", "many/", "--no-consistent") {
		s.Errorf("a scan of several pages has %d lines, or differs from one that is no snapshot", strings.Count(all, "\n"))
	}
}

func testTransactions(s shell) {
	const trade = `{"partition": "txns", "ops": [
		{"key": "bob/gold", "add": 60},
		{"key": "alice/gold", "spend": 60}]}`
	file := filepath.Join(s.TempDir(), "trade.json")
	s.must(os.WriteFile(file, []byte("\ufeff\r\n"+strings.ReplaceAll(trade, "\n", "\r\n")), 0o600))
	s.ok("add", "txns", "alice/gold", "100")
	if got := s.ok("txn", file, "--id", "trade-1"); !strings.Contains(got, `"counters":["60","40"]`) {
		s.Errorf("txn printed %s", got)
	}
	if got := s.with(trade).ok("txn", "--id", "trade-1"); !strings.Contains(got, `"replay":true`) {
		s.Errorf("the same txn again printed %s", got)
	}
	if got, _ := s.with(trade).fails(refused, `operation 1 on "alice/gold"`, "txn", "-"); !strings.Contains(got, `"reason":"BELOW_FLOOR","op":1`) {
		s.Errorf("a refused txn printed %s", got)
	}
	s.prints("alice/gold\t40\nbob/gold\t60\n", "scan", "txns")

	s.with(`{"partition":"txns","guards":[{"key":"bob/gold","exists":false}]}`).fails(conflict, "guard 0", "txn")
	s.with(`{"partition":"txns","id":"a"}`).fails(usage, `gives "a"`, "txn", "--id", "b")
	s.with(`{"partition":"txns","ops":[{"key":"k","ad":1}]}`).fails(invalid, `"ad"`, "txn")
	s.fails(invalid, "empty", "txn")
	s.fails(failure, "no such file", "txn", file+".missing")
}

func TestAnUnknownOutcomeCanBeResolved(t *testing.T) {
	testcluster.Parallel(t)
	testcluster.InjectsFaults(t)
	c, s := smallCluster(t, 3)
	chain, err := c.Chain(s.ctx, cluster.ShardOf("realm", c.Settings().Shards))
	s.must(err)
	s.cluster = chain[0].Address
	s.prints("1\n", "add", "realm", "gold", "1")

	// The head takes the write, the tail cannot confirm it, and nobody can replace the tail.
	frozen := append(c.Members(), chain[2])
	for _, p := range frozen {
		p.Pause()
	}
	s.fails(unknown, `--id 'order-$1'`, "add", "realm", "silver", "1", "--id", "order-$1", "--timeout", "2s")
	_, message := s.fails(unknown, "catena resolve", "add", "realm", "gold", "1", "--timeout", "2s")
	for _, p := range frozen {
		p.Resume()
	}
	flag := strings.Fields(regexp.MustCompile(`--expiring-id \S+`).FindString(message))
	s.prints("2\n", append([]string{"add", "realm", "gold", "1"}, flag...)...)
	s.ok(append([]string{"resolve", "realm"}, flag...)...)
	s.prints("2\n", "get", "realm", "gold")
}

func TestWithoutACluster(t *testing.T) {
	testcluster.Parallel(t)
	s := newShell(t, launch.Loopback(freePorts(t, 1)))
	s.fails(retryable, s.cluster, "put", "p", "k", "v", "--timeout", "300ms")
	s.fails(retryable, s.cluster, "get", "p", "k", "--timeout", "300ms")
	s.fails(unknown, "unknown", "resolve", "p", "id", "--timeout", "300ms")
	s.fails(failure, s.cluster, "status")
	s.fails(failure, s.cluster, "bench", "trade")
	for want, args := range map[string][]string{
		"unexpected argument":    {"frobnicate"},
		"<key>":                  {"get", "p"},
		"a value or --file":      {"put", "p", "k"},
		"not a whole number":     {"add", "p", "k", "1.5"},
		"HOST:PORT":              {"status", "--cluster", "nowhere"},
		"not a UUID":             {"delete", "p", "k", "--expiring-id", "x"},
		"exactly one":            {"resolve", "p"},
		"can't be used together": {"bench", "trade", "--rate", "5", "--p99", "1ms"},
		"--players is 1":         {"bench", "trade", "--players", "1"},
		"--rate is -1":           {"bench", "read", "--rate", "-1"},
		"more than 1":            {"bench", "mix", "--reads", "0.99"},
		"--nodes must be more":   {"up", "--dir", t.TempDir(), "--port", "1", "--replicas", "9", "--nodes", "0"},
		"--p99 must be more":     {"bench", "trade", "--p99", "0s"},
		"is not a size":          {"up", "--memory", "lots"},
	} {
		s.fails(usage, want, args...)
	}
	for part, args := range map[string][]string{"catena ": {"version"}, "Usage: catena <command>": {}} {
		if got := s.ok(args...); !strings.HasPrefix(got, part) {
			s.Errorf("%q printed %q", args, got)
		}
	}
}
