package main

import (
	"strings"
	"testing"

	"example.com/catena/internal/check/testcluster"
)

func TestReverseScansCountsAndPeeks(t *testing.T) {
	testcluster.Parallel(t)
	_, s := smallCluster(t, 3)
	s.fails(unknown, "no outcome so far", "resolve", "p", "order", "--peek")
	s.with(`{"partition":"p","id":"order","ops":[{"key":"a","add":1},{"key":"b","put":"two"},{"key":"c","add":3},{"key":"b","get":true}]}`).ok("txn")
	if got := s.ok("resolve", "p", "order", "--peek"); !strings.Contains(got, `"items":[{"value":"two"`) {
		t.Errorf("the peek printed %s", got)
	}
	s.prints("c\t3\nb\ttwo\n", "scan", "p", "--reverse", "--limit", "2")
	s.prints("b\ttwo\na\t1\n", "scan", "p", "--reverse", "--end", "c", "--no-consistent")
	s.prints("2\n", "scan", "p", "--count", "--start", "b")
	s.fails(usage, "--limit", "scan", "p", "--count", "--limit", "1")
}
