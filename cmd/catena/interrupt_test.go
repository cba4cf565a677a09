package main

import (
	"fmt"
	"os"
	"strings"
	"syscall"
	"testing"

	"example.com/catena/internal/check/testcluster"
)

func TestASignalEndsACommandThatWaitsForItsPipe(t *testing.T) {
	testcluster.Parallel(t)
	_, s := smallCluster(t, 3)
	// This is more than a pipe holds.
	var lines strings.Builder
	for i := range 2000 {
		fmt.Fprintf(&lines, `{"partition":"realm","key":"k%d","value":"%s"}`+"\n", i, strings.Repeat("v", 1000))
	}
	s.with(lines.String()).ok("import")

	for _, args := range [][]string{{"export"}, {"scan", "realm"}, {"import"}} {
		reading, writing, err := os.Pipe()
		s.must(err)
		cmd := s.command(args...)
		if args[0] == "import" {
			cmd.Stdin = reading
			s.must(cmd.Start())
			_, err = writing.WriteString(lines.String())
		} else {
			cmd.Stdout = writing
			s.must(cmd.Start())
			_, err = reading.Read(make([]byte, 1))
		}
		s.must(err)
		s.must(cmd.Process.Signal(syscall.SIGTERM))
		if _ = cmd.Wait(); cmd.ProcessState.ExitCode() <= 0 {
			t.Errorf("%q ended with %v, and not with an error of its own", args, cmd.ProcessState)
		}
		s.must(reading.Close())
		s.must(writing.Close())
	}
}
