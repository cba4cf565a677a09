package main

import (
	"strings"
	"testing"

	"example.com/catena/internal/check/testcluster"
)

func TestOrdinaryMistakesChangeNothing(t *testing.T) {
	testcluster.Parallel(t)
	_, s := smallCluster(t, 3)
	s.ok("add", "p", "gold", "10")
	s.fails(invalid, "prefix is empty", "delete", "p", "", "--prefix", "--id", "order")
	s.with(`{"partition":"p","ops":[{"delete_prefix":""}]}`).fails(invalid, "prefix is empty", "txn", "--id", "order")
	s.with(`{"partition":"p","ops":[]}`).fails(invalid, "no operations", "txn", "--id", "order")
	s.fails(invalid, "negative", "spend", "p", "gold", "-1000", "--id", "order")
	s.fails(usage, "not a whole number", "spend", "p", "gold", "")
	s.fails(refused, "below floor", "spend", "p", "gold", "11")
	s.fails(invalid, "partition is empty", "clear", "")
	s.prints("7\n", "spend", "p", "gold", "3", "--id", "order")

	s.ok("put", "q", "k", "v")
	s.ok("clear", "p")
	s.prints("", "scan", "p")
	s.prints("v\n", "get", "q", "k")
}

func TestAnEmptyClusterIDIsRefused(t *testing.T) {
	testcluster.Parallel(t)
	_, s := smallCluster(t, 3)
	for _, pin := range []string{"", " \r\n"} {
		for _, args := range [][]string{{"put", "p", "k", "v"}, {"status"}, {"export"}} {
			s.fails(usage, "CATENA_CLUSTER_ID is empty", append(args, "--cluster-id", pin)...)
			cmd := s.command(args...)
			cmd.Env = append(cmd.Env, "CATENA_CLUSTER_ID="+pin)
			if out, _ := cmd.CombinedOutput(); cmd.ProcessState.ExitCode() != usage || !strings.Contains(string(out), "CATENA_CLUSTER_ID is empty") {
				t.Errorf("%q with the ID %q printed %s", args, pin, out)
			}
		}
	}
	cmd := s.command("scan", "p", "--cluster-id", string(s.status().Cluster))
	cmd.Env = append(cmd.Env, "CATENA_CLUSTER_ID=")
	if out, err := cmd.CombinedOutput(); err != nil || len(out) > 0 {
		t.Errorf("a scan whose flag gives the ID got %v and %s", err, out)
	}
}
