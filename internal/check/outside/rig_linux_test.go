package outside

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"example.com/catena"
	"example.com/catena/internal/base/net/transport"
	"example.com/catena/internal/check/testcluster"
)

func TestMain(m *testing.M) {
	defer testcluster.RemoveBuilds()
	m.Run()
}

// patience ends a test that hangs. It is no measure of speed.
const patience = 2 * time.Minute

type rig struct {
	*testing.T
	*testcluster.Cluster
	ctx context.Context
}

func start(t *testing.T, o testcluster.Options) *rig {
	o.Binary, o.Shards = binary(t), cmp.Or(o.Shards, 4)
	c := testcluster.New(t, o)
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	t.Cleanup(cancel)
	return &rig{t, c, ctx}
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func (r *rig) network() *transport.Network { return r.Certs().Network(transport.Admin) }

func (r *rig) client(address string) *catena.Client {
	client, err := catena.NewClient(address, &catena.Options{Network: r.network()})
	must(r.T, err)
	r.Cleanup(client.Close)
	return client
}

func (r *rig) writeEveryShard(client *catena.Client) {
	r.Helper()
	for _, partition := range testcluster.PartitionsByShard("p", r.Settings().Shards) {
		_, err := client.Commit(r.ctx, catena.NewTxn(partition).Add("gold", 1))
		must(r.T, err)
	}
}

// get uses a new connection. Any status but 200 is an error.
func (r *rig) get(p *testcluster.Process, path string) (string, error) {
	client := r.network().HTTPClient()
	defer client.CloseIdleConnections()
	req, err := http.NewRequestWithContext(r.ctx, http.MethodGet, r.network().URL(p.Address, path), nil)
	must(r.T, err)
	body, err := transport.Fetch(client, req)
	if err != nil {
		return "", err
	}
	defer body.Close()
	text, err := io.ReadAll(body)
	return string(text), err
}

func (r *rig) await(what string, done func() bool) {
	r.Helper()
	testcluster.Await(r.ctx, r.T, what, done)
}

// run returns the output of a command that must succeed.
func (r *rig) run(address string, args ...string) string {
	r.Helper()
	args = append(append(args, "--cluster", address), r.Certs().Flags(transport.Admin)...)
	out, err := exec.CommandContext(r.ctx, binary(r.T), args...).CombinedOutput()
	if err != nil {
		r.Fatalf("%q: %v\n%s", args, err, out)
	}
	return string(out)
}

// count returns how many files or threads a process has: kind is "fd" or "task".
func count(p *testcluster.Process, kind string) int {
	entries, _ := os.ReadDir(fmt.Sprintf("/proc/%d/%s", p.PID(), kind))
	return len(entries)
}

// isolatedBinary is set for a test that runs in namespaces of its own, to the program under test.
const isolatedBinary = "ISOLATED_BINARY"

func binary(t *testing.T) string {
	if built := os.Getenv(isolatedBinary); built != "" {
		return built
	}
	return testcluster.Binary(t)
}

// isolate runs the test again with mounts and a network of its own, which has only
// loopback. It returns true in that run, and false in this one once the other has ended.
func isolate(t *testing.T) bool {
	if os.Getenv(isolatedBinary) != "" {
		must(t, syscall.Mount("", "/", "", syscall.MS_REC|syscall.MS_PRIVATE, ""))
		raiseLoopback(t)
		return true
	}
	testcluster.Long(t)
	inside := func(args ...string) *exec.Cmd {
		cmd := exec.CommandContext(t.Context(), args[0], args[1:]...)
		cmd.SysProcAttr = &syscall.SysProcAttr{
			Cloneflags: syscall.CLONE_NEWUSER | syscall.CLONE_NEWNS | syscall.CLONE_NEWNET, Pdeathsig: syscall.SIGKILL,
			UidMappings: []syscall.SysProcIDMap{{HostID: os.Getuid(), Size: 1}}, GidMappings: []syscall.SysProcIDMap{{HostID: os.Getgid(), Size: 1}},
		}
		return cmd
	}
	if err := inside("mount", "--make-rprivate", "/").Run(); err != nil {
		t.Skip("this system allows no user namespaces:", err)
	}
	cmd := inside(os.Args[0], "-test.v", "-test.run", "^"+strings.ReplaceAll(t.Name(), "/", "$/^")+"$")
	// Turns go by the temporary folder. In this run's, the other could wait for ever for the turn that this one holds.
	cmd.Env = append(os.Environ(), isolatedBinary+"="+binary(t), "TMPDIR="+t.TempDir())
	out, err := cmd.CombinedOutput()
	if t.Logf("%s", out); err != nil || !strings.Contains(string(out), "--- PASS: "+t.Name()) {
		t.Fatal("the isolated run did not pass:", err)
	}
	return false
}

func raiseLoopback(t *testing.T) {
	socket, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM, 0)
	must(t, err)
	defer unix.Close(socket)
	request, err := unix.NewIfreq("lo")
	must(t, err)
	request.SetUint16(unix.IFF_UP)
	must(t, unix.IoctlIfreq(socket, unix.SIOCSIFFLAGS, request))
}

// write makes a file and its folder.
func write(t *testing.T, path, text string) {
	must(t, os.MkdirAll(filepath.Dir(path), 0o700))
	must(t, os.WriteFile(path, []byte(text), 0o600))
}
