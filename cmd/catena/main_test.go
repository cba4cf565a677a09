package main

import (
	"bufio"
	"context"
	"encoding/json"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"example.com/catena/internal/admin"
	"example.com/catena/internal/base/net/certs"
	"example.com/catena/internal/base/net/transport"
	"example.com/catena/internal/check/testcluster"
	"example.com/catena/internal/cli/launch"
)

// The tests of this package run the real program, as a user's script would.
func TestMain(m *testing.M) {
	defer testcluster.RemoveBuilds()
	m.Run()
}

// patience ends a test that hangs. It is no measure of speed.
const patience = 3 * time.Minute

// shell runs commands against one cluster.
type shell struct {
	*testing.T
	ctx     context.Context
	cluster string
	stdin   string
	// certs and role are set for a cluster with TLS.
	certs certs.Local
	role  transport.Role
}

func newShell(t *testing.T, cluster string) shell {
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	t.Cleanup(cancel)
	return shell{T: t, ctx: ctx, cluster: cluster}
}

// smallCluster starts a cluster with few shards.
func smallCluster(t *testing.T, nodes int) (*testcluster.Cluster, shell) {
	c := testcluster.New(t, testcluster.Options{Settings: launch.Settings{Nodes: nodes, Shards: 4}})
	return c, newShell(t, c.Address())
}

func (s shell) with(stdin string) shell {
	s.stdin = stdin
	return s
}

func (s shell) as(dir certs.Local, role transport.Role) shell {
	s.certs, s.role = dir, role
	return s
}

func (s shell) network() *transport.Network { return s.certs.Network(s.role) }

func (s shell) must(err error) {
	s.Helper()
	if err != nil {
		s.Fatal(err)
	}
}

var commandAttributes *syscall.SysProcAttr

func (s shell) command(args ...string) *exec.Cmd {
	cmd := exec.CommandContext(s.ctx, testcluster.Binary(s.T), args...)
	cmd.SysProcAttr = commandAttributes
	cmd.Env = slices.DeleteFunc(os.Environ(), func(v string) bool { return strings.HasPrefix(v, "CATENA_") })
	cmd.Env, cmd.Stdin = append(cmd.Env, "CATENA_CLUSTER="+s.cluster), strings.NewReader(s.stdin)
	if n := s.network(); n.Secure() {
		cmd.Env = append(cmd.Env, "CATENA_TLS_CA="+n.CA, "CATENA_TLS_CERT="+n.Cert, "CATENA_TLS_KEY="+n.Key)
	}
	return cmd
}

func (s shell) run(args ...string) (code int, stdout, stderr string) {
	s.Helper()
	var out, messages strings.Builder
	cmd := s.command(args...)
	cmd.Stdout, cmd.Stderr = &out, &messages
	if err := cmd.Run(); cmd.ProcessState == nil {
		s.Fatal(err)
	}
	return cmd.ProcessState.ExitCode(), out.String(), messages.String()
}

// ok returns the output of a command that must succeed.
func (s shell) ok(args ...string) string {
	s.Helper()
	code, stdout, stderr := s.run(args...)
	if code != 0 {
		s.Fatalf("%q exited with %d:\n%s%s", args, code, stdout, stderr)
	}
	return stdout
}

func (s shell) prints(want string, args ...string) {
	s.Helper()
	if got := s.ok(args...); got != want {
		s.Errorf("%q printed %q, want %q", args, got, want)
	}
}

// fails checks a command's exit code, and that its message has the given part.
func (s shell) fails(wantCode int, wantMessage string, args ...string) (stdout, stderr string) {
	s.Helper()
	code, stdout, stderr := s.run(args...)
	if code != wantCode || !strings.Contains(stderr, wantMessage) {
		s.Errorf("%q exited with %d and said %q; want %d and %q", args, code, stderr, wantCode, wantMessage)
	}
	return stdout, stderr
}

func decode[T any](s shell, text string) (value T) {
	s.Helper()
	s.must(json.Unmarshal([]byte(text), &value))
	return value
}

func (s shell) status() admin.Status {
	s.Helper()
	return decode[admin.Status](s, s.ok("status", "--json"))
}

// background is a command that is still running, with both of its outputs in lines.
type background struct {
	shell
	cmd   *exec.Cmd
	lines *bufio.Scanner
	seen  strings.Builder
}

func (s shell) start(cmd *exec.Cmd) *background {
	s.Helper()
	out, err := cmd.StdoutPipe()
	s.must(err)
	cmd.Stderr = cmd.Stdout
	s.must(cmd.Start())
	s.Cleanup(func() {
		_ = cmd.Process.Signal(syscall.SIGTERM)
		_ = cmd.Wait()
	})
	return &background{shell: s, cmd: cmd, lines: bufio.NewScanner(out)}
}

// await returns the next line that starts with prefix.
func (b *background) await(prefix string) string {
	b.Helper()
	for b.lines.Scan() {
		if b.seen.WriteString(b.lines.Text() + "\n"); strings.HasPrefix(b.lines.Text(), prefix) {
			return b.lines.Text()
		}
	}
	b.Fatalf("%q printed no line that starts with %q:\n%s", b.cmd.Args, prefix, &b.seen)
	return ""
}

func (b *background) signal(s syscall.Signal) { b.must(b.cmd.Process.Signal(s)) }

// exits waits for the command to end with this code.
func (b *background) exits(want int) {
	b.Helper()
	for b.lines.Scan() {
		b.seen.WriteString(b.lines.Text() + "\n")
	}
	if _ = b.cmd.Wait(); b.cmd.ProcessState.ExitCode() != want {
		b.Fatalf("%q ended with %v, want the code %d:\n%s", b.cmd.Args, b.cmd.ProcessState, want, &b.seen)
	}
}

// freePorts reserves ports on which nothing listens.
func freePorts(t *testing.T, count int) (first int) {
	t.Helper()
	ports, err := testcluster.ReservePorts(testcluster.AnyRange, count)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(ports.Release)
	return ports.First
}
