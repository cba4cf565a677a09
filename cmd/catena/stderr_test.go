package main

import (
	"os"
	"syscall"
	"testing"
	"time"

	"example.com/catena/internal/check/testcluster"
	"example.com/catena/internal/cli/launch"
)

func TestServersWorkWhateverTheReaderOfTheirLogDoes(t *testing.T) {
	testcluster.Parallel(t)
	for name, harm := range map[string]func(reader, writer *os.File) error{
		"it has gone": func(reader, _ *os.File) error { return reader.Close() },
		"it is stuck": func(_, writer *os.File) error {
			// The deadline ends the write once the pipe is full.
			err := writer.SetWriteDeadline(time.Now().Add(time.Second))
			_, _ = writer.Write(make([]byte, 4<<20))
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			port := freePorts(t, 2)
			member, node := launch.Loopback(port), launch.Loopback(port+1)
			s := newShell(t, node)
			reader, writer, err := os.Pipe()
			s.must(err)
			defer reader.Close()
			defer writer.Close()
			s.must(harm(reader, writer))
			for _, args := range [][]string{
				{"membership", "--dir", t.TempDir(), "--listen", member, "--peers", member, "--shards", "1", "--replicas", "1", "--min-copies", "1"},
				{"node", "--dir", t.TempDir(), "--listen", node, "--name", "n", "--membership", member, "--memory", "128MiB"},
			} {
				server := s.command(args...)
				server.Stderr = writer
				s.must(server.Start())
				defer func() {
					s.must(server.Process.Signal(syscall.SIGTERM))
					s.must(server.Wait())
				}()
			}
			s.ok("wait", "--for", "1m")
			s.prints("1\n", "add", "realm", "gold", "1")
		})
	}
}
