package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"example.com/catena"
	"example.com/catena/internal/check/testcluster"
)

func TestCommandsSayWhatHappened(t *testing.T) {
	testcluster.Parallel(t)
	_, s := smallCluster(t, 3)
	for name, test := range map[string]func(shell){
		"completion variables": testInheritedCompletionVariables, "lost output": testLostOutput, "URLs": testURLsAreNoPaths,
		"scan": testAScanIsOneSnapshot,
	} {
		t.Run(name, func(t *testing.T) { test(newShell(t, s.cluster)) })
	}
	s.ok("freeze")
	s.with(`{"partition":"p","key":"k","value":"v"}`).fails(unknown, "not finished", "import", "--timeout", "2s")
}

func testInheritedCompletionVariables(s shell) {
	for _, args := range [][]string{{"put", "completion", "k", "v"}, {"add", "completion", "n", "1"}, {"delete", "completion", "k"}} {
		cmd := s.command(args...)
		cmd.Env = append(cmd.Env, "COMP_LINE=make deploy", "COMP_POINT=11")
		s.must(cmd.Run())
	}
	s.prints("n\t1\n", "scan", "completion")
	asBash := s.command("catena", "dra", "catena")
	asBash.Env = append(asBash.Env, "COMP_LINE=catena dra")
	if out, err := asBash.Output(); string(out) != "drain\n" {
		s.Errorf("bash is offered %q, %v", out, err)
	}
}

func testLostOutput(s shell) {
	full, err := os.OpenFile("/dev/full", os.O_WRONLY, 0)
	s.must(err)
	defer full.Close()
	reader, unread, err := os.Pipe()
	s.must(errors.Join(err, reader.Close()))
	defer unread.Close()
	for _, out := range []*os.File{full, unread} {
		exit := func(args ...string) int {
			cmd := s.with(`{"partition":"output","ops":[{"key":"n","add":1}]}`).command(args...)
			cmd.Stdout, cmd.Stderr = out, out
			_ = cmd.Run()
			return cmd.ProcessState.ExitCode()
		}
		if add, txn := exit("add", "output", "n", "1"), exit("txn"); add != 0 || txn != 0 {
			s.Errorf("applied writes to %s exit with %d and %d", out.Name(), add, txn)
		}
		if code := exit("upgrade"); code != 0 {
			s.Errorf("a finished upgrade to %s exits with %d", out.Name(), code)
		}
		for _, read := range [][]string{{"get", "output", "n"}, {"scan", "output"}, {"export"}, {"verify"}} {
			if exit(read...) == 0 {
				s.Errorf("%q to %s exits with 0", read, out.Name())
			}
		}
	}
	s.prints("4\n", "get", "output", "n")
}

func testURLsAreNoPaths(s shell) {
	here := s.TempDir()
	refused := func(args ...string) {
		cmd := s.command(args...)
		cmd.Dir = here
		if out, _ := cmd.CombinedOutput(); cmd.ProcessState.ExitCode() != usage || !strings.Contains(string(out), "this takes a") {
			s.Errorf("%q ended with %v: %s", args, cmd.ProcessState, out)
		}
	}
	for _, command := range [][]string{
		{"export"}, {"import"}, {"txn"}, {"put", "p", "k", "--file"},
		{"certs", "ca", "--dir"}, {"node", "--dir"}, {"membership", "--dir"}, {"status", "--tls-ca"},
	} {
		refused(append(command, "s3://backups/friday")...)
	}
	for _, folder := range []string{"me@vault:/backups", "me@vault:backups", "vault:", "s3:backups/friday", "[::1]:/backups", "-", "gs://backups/friday", "S3://backups"} {
		refused("backup", folder)
		refused("restore", folder)
	}
	if made, err := os.ReadDir(here); len(made) > 0 || err != nil {
		s.Errorf("the commands made %v, %v", made, err)
	}
	s.ok("backup", filepath.Join(here, "s3:", "2027-01-08T09:00"))
	timed := s.command("backup", "friday-09:00")
	timed.Dir = here
	s.must(timed.Run())
}

func testAScanIsOneSnapshot(s shell) {
	var rows strings.Builder
	for i := range 2500 {
		fmt.Fprintf(&rows, `{"partition":"snapshot","key":"m%04d","counter":1}`+"\n", i)
	}
	s.with(rows.String()).ok("import")
	s.ok("put", "snapshot", "alice/sword", "steel")
	client, err := catena.NewClient(s.cluster, nil)
	s.must(err)
	defer client.Close()
	trading, stop := context.WithCancel(s.ctx)
	var trader sync.WaitGroup
	defer trader.Wait()
	defer stop()
	trader.Go(func() {
		for from, to := "alice/sword", "zoe/sword"; trading.Err() == nil; from, to = to, from {
			_, _ = client.Commit(trading, catena.NewTxn("snapshot").Move(from, to))
		}
	})
	for range 30 {
		if swords := strings.Count(s.ok("scan", "snapshot"), "sword"); swords != 1 {
			s.Fatalf("a scan shows %d swords", swords)
		}
	}
}
