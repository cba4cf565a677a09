package main

import (
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"example.com/catena/internal/check/testcluster"
	"example.com/catena/internal/cli/bench"
)

// smallBench returns the arguments of a short benchmark. Later flags win.
func smallBench(line string) []string {
	words := strings.Fields(line)
	return append([]string{"bench", words[0], "--realms", "8", "--players", "120", "--duration", "500ms", "--warm-up", "0s", "--in-flight", "32", "--json"}, words[1:]...)
}

// benchOfEnoughCalls lengthens a benchmark until it has so many answers that even a rare kind of call is among them.
// No run may have a failed call, or fail its audit.
func (s shell) benchOfEnoughCalls(line string) (out string) {
	s.Helper()
	for duration, answers := 500*time.Millisecond, 0.0; answers < 200; duration *= 2 {
		out, answers = s.ok(smallBench(line+" --duration "+duration.String())...), 0
		for kind, f := range decode[bench.Report](s, out).Calls {
			if answers += (f.AppliedPerS + f.RefusedPerS) * duration.Seconds(); f.Failed != 0 {
				s.Fatalf("the calls of the kind %s are %+v", kind, f)
			}
		}
	}
	return out
}

func TestBench(t *testing.T) {
	testcluster.Long(t)
	c, _ := smallCluster(t, 3)
	for line, kinds := range map[string]string{
		"trade --realm-skew 1 --hot-spot 0.3 --hot-spot-every 50ms --refusals 0.3 --retries 0.3 --named-ids": "trade retry",
		"trade --hot-key --rate 1000":                           "trade",
		"trade --via blocking --clients 4":                      "trade",
		"trade --via update --refusals 0.2 --retries 0.2":       "trade retry",
		"trade --via stream --refusals 0.2 --retries 0.2":       "trade retry",
		"trade --via batch --batch 7 --named-ids":               "trade",
		"trade --via json-batch --refusals 0.2 --in-flight 100": "trade",
		"trade --via grpc --refusals 0.2 --retries 0.2":         "trade retry",
		"trade --via json --named-ids":                          "trade",
		"read --spread --gets 3":                                "read",
		"read --via blocking":                                   "read",
		"mix --scans 0.1 --saves 0.1 --deletes 0.1":             "trade read scan save delete",
	} {
		t.Run(line, func(t *testing.T) {
			s := newShell(t, c.Address())
			r := decode[bench.Report](s, s.benchOfEnoughCalls(line))
			if r.Audit != "ok" || len(r.Calls) != len(strings.Fields(kinds)) {
				t.Errorf("the audit is %q, and the calls are %+v", r.Audit, r.Calls)
			}
			for kind := range strings.FieldsSeq(kinds) {
				if f := r.Calls[kind]; f.P50 == 0 {
					t.Errorf("the calls of the kind %s are %+v", kind, f)
				}
			}
		})
	}
	for name, test := range map[string]func(shell){
		"fields": testBenchFields, "search": testBenchSearch, "failed audit": testFailedAudit, "merge": testBenchMerge, "signal": testBenchSignal,
	} {
		t.Run(name, func(t *testing.T) { test(newShell(t, c.Address())) })
	}
}

func testBenchFields(s shell) {
	out := s.benchOfEnoughCalls("trade --clean")
	fields := decode[map[string]any](s, out)
	for _, name := range []string{"applied_per_s", "p50_ms", "p99_ms", "max_ms", "server_cpu_us_per_trade", "disk_bytes_per_trade", "peer_writes_per_trade"} {
		if n, _ := fields[name].(float64); n <= 0 {
			s.Errorf("%s is %v", name, fields[name])
		}
	}
	if fields["audit"] != "ok" || fields["errors"] != 0.0 {
		s.Errorf("the audit is %v, with %v errors", fields["audit"], fields["errors"])
	}
	s.prints("", "scan", decode[bench.Report](s, out).Measurement.Partitions[0]+"0")
}

func testBenchSearch(s shell) {
	r := decode[bench.Report](s, s.ok(smallBench("trade --p99 20s --duration 300ms")...))
	if last := r.Search.Steps[len(r.Search.Steps)-1]; !r.Search.Held || last.OfferedPerS != r.OfferedPerS || r.OfferedPerS == 0 {
		s.Errorf("the search is %+v, and its result %+v", r.Search, r.Summary)
	}
	s.fails(failure, "no rate", smallBench("trade --p99 1us --duration 100ms")...)
}

// testFailedAudit changes balances behind the benchmark's back. The first change conserves gold.
func testFailedAudit(s shell) {
	for want, ops := range map[string]string{
		"but the acknowledged trades leave": `{"key":"p1/gold","add":-1},{"key":"p2/gold","add":1}`,
		"item3 is not conserved":            `{"key":"p119/item3","add":1}`,
	} {
		run := s.start(s.command(smallBench("trade --rate 500 --duration 2s")...))
		words := strings.Fields(run.await("loading 8 realms"))
		partition := strings.Replace(words[len(words)-1], "*", "7", 1)
		run.await("loaded")
		run.signal(syscall.SIGSTOP)
		s.with(`{"partition":"` + partition + `","ops":[` + ops + `]}`).ok("txn")
		run.signal(syscall.SIGCONT)
		if line := run.await(`  "audit": "failed: in ` + partition); !strings.Contains(line, want) {
			s.Errorf("got %s, want %q in it", line, want)
		}
		run.exits(mismatch)
	}
}

func testBenchMerge(s shell) {
	s.fails(failure, "after --start-at", smallBench("trade --start-at 2001-01-01T00:00:00Z")...)
	s.with("2001-01-01T00:00:00Z\n").fails(failure, "after --start-at", smallBench("trade --ask-start")...)
	s.with("soon").fails(failure, "read the start", smallBench("trade --ask-start")...)
	start := time.Now().Add(5 * time.Second).Format(time.RFC3339Nano)
	var files []string
	var waits []func() error
	for i := range 2 {
		file, err := os.Create(filepath.Join(s.TempDir(), strconv.Itoa(i)+".json"))
		s.must(err)
		defer file.Close()
		cmd := s.command(smallBench("trade --steps 50,200 --duration 3s --warm-up 1s --start-at " + start)...)
		cmd.Stdout = file
		s.must(cmd.Start())
		files, waits = append(files, file.Name()), append(waits, cmd.Wait)
	}
	for _, wait := range waits {
		s.must(wait())
	}
	r := decode[bench.Report](s, s.ok("bench", "merge", files[0], files[1], "--json"))
	if r.Audit != "ok" || r.OfferedPerS != 400 || r.Measurement.Realms != 16 || r.AppliedPerS == 0 {
		s.Errorf("the merged report is %+v, with the audit %q", r.Summary, r.Audit)
	}
	if len(r.Earlier) != 1 || r.Earlier[0].OfferedPerS != 100 || r.Earlier[0].AppliedPerS == 0 {
		s.Errorf("the merged report's earlier steps are %+v", r.Earlier)
	}
	s.fails(failure, "already included", "bench", "merge", files[0], files[0])
	text, err := os.ReadFile(files[1])
	s.must(err)
	s.with(strings.Replace(string(text), `"ok"`, `"failed: gold"`, 1)).fails(mismatch, "the audit failed: gold", "bench", "merge", files[0], "-")
}

func testBenchSignal(s shell) {
	run := s.start(s.command(smallBench("trade --rate 100 --duration 1h")...))
	run.await("running")
	run.signal(syscall.SIGINT)
	run.exits(failure)
}
