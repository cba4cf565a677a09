package main

import (
	"strconv"
	"syscall"
	"testing"

	"example.com/catena/internal/check/testcluster"
	"example.com/catena/internal/cli/launch"
)

func TestDemoTradesAndStaysUp(t *testing.T) {
	testcluster.Parallel(t)
	port := freePorts(t, 8)
	s := newShell(t, launch.Loopback(port))
	demo := s.start(s.command("demo", "--dir", t.TempDir(), "--port", strconv.Itoa(port), "--memory", "1GiB"))
	demo.await("The cluster stays up")
	s.prints("7\n", "add", "realm", "gold", "7")
	demo.signal(syscall.SIGINT)
	demo.exits(0)
}
