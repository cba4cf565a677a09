package main

import (
	"io"
	"net/http"
	"strings"
	"testing"

	"example.com/catena/internal/check/testcluster"
)

func TestANullFloorSpendsNothing(t *testing.T) {
	testcluster.Parallel(t)
	c, s := smallCluster(t, 3)
	s.ok("add", "p", "gold", "10")
	const spend = `{"partition":"p","id":"order","ops":[{"key":"gold","add":-50,"floor":null}]}`
	s.with(spend).fails(invalid, "ops[0].floor", "txn")
	for _, path := range []string{"/v1/commit", "/catena.v1.Catena/Commit"} {
		req, err := http.NewRequestWithContext(s.ctx, http.MethodPost, "http://"+c.Nodes()[0].Address+path, strings.NewReader(spend))
		s.must(err)
		req.Header.Set("Content-Type", "application/json")
		resp, err := http.DefaultClient.Do(req)
		s.must(err)
		answer, _ := io.ReadAll(resp.Body)
		if _ = resp.Body.Close(); resp.StatusCode != http.StatusBadRequest || !strings.Contains(string(answer), "ops[0].floor") {
			t.Errorf("%s answered %d: %s", path, resp.StatusCode, answer)
		}
	}
	for _, bound := range []string{"", "null", "NaN"} {
		s.fails(usage, "--min", "add", "p", "gold", "-50", "--min", bound)
	}
	s.prints("10\n", "get", "p", "gold")
}
