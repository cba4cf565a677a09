package main

import (
	"strings"
	"testing"

	"example.com/catena/internal/check/testcluster"
	"example.com/catena/internal/cli/bench"
)

func TestBenchKestrel(t *testing.T) {
	testcluster.Parallel(t)
	c, _ := smallCluster(t, 3)
	s := newShell(t, c.Address())
	small := func(flags string) []string {
		return smallBench("kestrel --realms 3 --players 40 --trades-per-login 20 " + flags)
	}

	first := decode[bench.Report](s, s.ok(small("--dataset k --age 2 --rate 300 --duration 2s --retries 0.1")...))
	for _, kind := range []string{"trade", "retry", "read", "save", "login"} {
		if f := first.Calls[kind]; f.P50 == 0 || f.Failed != 0 {
			t.Errorf("the calls of the kind %s are %+v", kind, f)
		}
	}
	trades := first.Calls["trade"]
	trades.Verdict = "" // the headline's verdict is about all kinds of call
	if first.OfferedPerS != 300 || first.Figures != trades || first.GetsPerS < first.AppliedPerS {
		t.Errorf("the headline is not that of the trades: %+v", first.Summary)
	}
	const live = 3 * 120 * 73_400
	if d := first.Storage.Disk; first.Storage.FewestOverwrites < 2 || d == nil || d.LiveBytes < live*0.99 || d.LiveBytes > live*1.01 || d.LogBytes == 0 {
		t.Errorf("the storage is %+v, with the disk %+v", first.Storage, d)
	}

	second := decode[bench.Report](s, s.ok(small("--dataset k --via blocking --trades-per-save 0")...))
	if second.Storage.FewestOverwrites < 2 || second.Storage.OverwritesPerSave > first.Storage.OverwritesPerSave {
		t.Errorf("the first run left %+v, and the second found %+v", first.Storage, second.Storage)
	}
	waves := decode[bench.Report](s, s.ok(small("--dataset k --lasting-saves --rate 300 --duration 2s --wave-every 1s --wave-length 200ms --wave-rate 200")...))
	if f := waves.Calls["wave"]; f.P50 == 0 || f.Failed != 0 || waves.WaveP99 == 0 || waves.Verdict == "" {
		t.Errorf("the waves' saves are %+v, in %+v", f, waves.Summary)
	}
	if w := waves.Work; w == nil || w.BytesPerTrade["log"] == 0 || w.BytesPerTrade["log_padding"] == 0 || w.LogSync.P99 == 0 {
		t.Errorf("the work is %+v", w)
	}
	s.fails(usage, "must be more than --wave-length", small("--wave-every 1s")...)
	s.fails(failure, `has "--realms 3 --players 40 --inventory 100 --save-size 52000"`, small("--dataset k --inventory 5")...)
	s.ok("put", "bench-k-2", "p7/inv/042", strings.Repeat("x", 200))
	s.fails(failure, "p7/inv/042 holds a value that was never written", small("--dataset k")...)

	search := decode[bench.Report](s, s.ok(small("--p99 20s --bulk-p99 20s --most-growth 1000 --duration 200ms --save-size 100")...))
	if !search.Search.Held || search.OfferedPerS == 0 {
		t.Errorf("the search is %+v", search.Search)
	}
	s.fails(usage, "at least two must be", small("--online 0.01")...)
	s.fails(usage, "--dataset is", small("--dataset a/b")...)
}

func TestALoadThatWasCutShortIsFinished(t *testing.T) {
	testcluster.Parallel(t)
	_, s := smallCluster(t, 3)
	command := smallBench("kestrel --realms 3 --players 40 --dataset k --rate 100")
	s.ok(command...)
	s.ok("put", "bench-k-0", "shape", "loading "+s.ok("get", "--raw", "bench-k-0", "shape"))
	s.ok("clear", "bench-k-1")
	s.fails(failure, "choose another --dataset", append(command, "--inventory", "5")...)
	s.ok(command...)
	s.ok("get", "bench-k-1", "p7/inv/042")
}
