package main

import (
	"path/filepath"
	"strconv"
	"syscall"
	"testing"

	"example.com/catena/internal/base/net/certs"
	"example.com/catena/internal/base/net/transport"
	"example.com/catena/internal/check/testcluster"
	"example.com/catena/internal/cli/launch"
)

func TestABackupFillsASecureClusterFromUp(t *testing.T) {
	testcluster.Parallel(t)
	_, old := smallCluster(t, 3)
	old.prints("7\n", "add", "realm", "gold", "7", "--id", "first")
	backup := filepath.Join(t.TempDir(), "backup")
	old.ok("backup", backup)

	port, dir := freePorts(t, 6), t.TempDir()
	s := newShell(t, launch.Loopback(port))
	up := s.start(s.command("up", "--tls", "--dir", dir, "--port", strconv.Itoa(port), "--nodes", "3", "--shards", "5", "--memory", "1GiB"))
	up.await("ready")
	issued := certs.Local(filepath.Join(dir, "certs"))
	s.as(issued, transport.Writer).fails(failure, "role admin", "restore", backup)
	s = s.as(issued, transport.Admin)
	s.ok("restore", backup)
	s.prints("7\n", "add", "realm", "gold", "7", "--id", "first")
	s.prints(`{"partition":"realm","key":"gold","counter":"7"}`+"\n", "export", "--no-ids")
	up.signal(syscall.SIGTERM)
	up.exits(0)
}
