package main

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"example.com/catena/internal/base/net/transport"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/check/testcluster"
)

type listedPartition struct {
	Partition string
	Shard     cluster.ShardID
	Bytes     int
	Calls     float64 `json:"calls_per_s"`
}

func TestPartitionsAreListedBySizeAndByCalls(t *testing.T) {
	testcluster.Parallel(t)
	testcluster.InjectsFaults(t)
	c := tlsCluster(t)
	s := asAdmin(t, c)
	const odd = "game-b/<b>\n"
	s.ok("put", "game-a/large", "save", strings.Repeat("x", 50_000))
	s.ok("put", odd, "k", "12345")
	list := func(args ...string) []listedPartition {
		return decode[[]listedPartition](s, s.ok(append([]string{"partitions", "--json"}, args...)...))
	}
	sizes := func(args ...string) (text string) {
		for _, p := range list(args...) {
			if text += fmt.Sprintf("%q %d; ", p.Partition, p.Bytes); p.Shard != cluster.ShardOf(p.Partition, len(s.status().Shards)) {
				t.Errorf("%q is not on shard %d", p.Partition, p.Shard)
			}
		}
		return text
	}
	const want = `"game-a/large" 50004; "game-b/<b>\n" 6; `
	if got := sizes("--largest"); got != want {
		t.Errorf("the largest are %s", got)
	}
	if got := sizes("--largest", "none", odd); got != `"game-b/<b>\n" 6; "none" 0; ` {
		t.Errorf("the named ones are %s", got)
	}
	// Calls are soon forgotten, so they go on until they show.
	page := ""
	for hottest := list("--limit", "1"); len(hottest) != 1 || hottest[0].Partition != odd || hottest[0].Calls == 0 || !strings.Contains(page, "hot&lt;key&gt;"); {
		s.ok("add", odd, "hot<key>", "1")
		hottest = list("--limit", "1")
		_, page = s.request("GET", c.Nodes()[0], "/", http.Header{})
	}
	if _, page = s.limited(transport.Reader, "game-a/").request("GET", c.Nodes()[0], "/", http.Header{}); strings.Contains(page, "game-b") {
		t.Error("one game's page shows another's partition")
	}
	if lines := strings.Split(s.ok("partitions"), "\n"); len(lines) != 4 || !slices.ContainsFunc(lines, func(l string) bool { return strings.HasPrefix(l, `"game-b/<b>\n"`) }) {
		t.Errorf("the table is %q", lines)
	}
	s.fails(2, "1 to 10000", "partitions", "--limit", "0")

	c.Nodes()[0].Kill()
	if got := sizes("--largest", "--limit", "1"); got != `"game-a/large" 50004; ` {
		t.Errorf("with a node down, the largest is %s", got)
	}
}
