package main

import (
	"fmt"
	"io"
	"net/http"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"example.com/catena"
	"example.com/catena/internal/admin"
	"example.com/catena/internal/base/fault"
	"example.com/catena/internal/check/testcluster"
	"example.com/catena/internal/cli/launch"
)

const smallDisk = 128 << 20

// giveDisk returns a Prepare function that gives each process a small disk, of which so much is taken.
func giveDisk(t *testing.T, taken int64) func(*launch.Command) {
	return func(c *launch.Command) {
		switches := fault.Switches{Self: c.Address, DiskSize: smallDisk, DiskTaken: taken}
		if err := switches.Write(c.Dir + ".faults"); err != nil {
			t.Fatal(err)
		}
		c.Env = append(c.Env, fault.Variable+"="+c.Dir+".faults")
	}
}

// fillUp writes until a write is still refused once the flushes have had time to end.
func (s shell) fillUp(value []byte) {
	client, err := catena.NewClient(s.cluster, &catena.Options{Timeout: patience})
	s.must(err)
	defer client.Close()
	for n, refusals := 0, 0; refusals < 4; n++ {
		_, err := client.Commit(s.ctx, catena.NewTxn(fmt.Sprint("filler", n)).Put("key", value))
		if err == nil {
			refusals = 0
			continue
		}
		if !strings.Contains(err.Error(), "is full") {
			s.Fatal(err)
		}
		refusals++
		time.Sleep(time.Second)
	}
}

func (s shell) postJSON(url, body string) string {
	s.Helper()
	request, err := http.NewRequestWithContext(s.ctx, http.MethodPost, url, strings.NewReader(body))
	s.must(err)
	request.Header.Set("Content-Type", "application/json")
	response, err := http.DefaultClient.Do(request)
	s.must(err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	s.must(err)
	return string(text)
}

func TestAFullClusterSaysSoAndTakesANewNode(t *testing.T) {
	testcluster.Long(t)
	c := testcluster.New(t, testcluster.Options{
		Binary: testcluster.Binary(t, "faults"), Settings: launch.Settings{Nodes: 3, Shards: 8}, Prepare: giveDisk(t, 0),
	})
	s, base := newShell(t, c.Address()), "http://"+c.Nodes()[0].Address
	s.prints("7\n", "add", "realm", "gold", "7", "--id", "first")
	s.fillUp(make([]byte, 256<<10))
	_, err := c.Wait(s.ctx, func(status *admin.Status) error {
		if status.OutOfRoom() < len(status.Shards) {
			return fmt.Errorf("not all shards are out of room: %s", status.Problem)
		}
		return nil
	})
	s.must(err)

	s.fails(retryable, "is full; delete data", "add", "realm", "gold", "1", "--id", "second")
	s.prints("7\n", "add", "realm", "gold", "7", "--id", "first")
	s.ok("backup", filepath.Join(t.TempDir(), "backup"))
	commit := `{"partition": "realm", "id": "second", "ops": [{"key": "gold", "add": 1}]}`
	for text, wanted := range map[string][]string{
		s.postJSON(base+"/v1/commit", commit): {"RETRYABLE", "DISK_FULL", "is full"},
		s.ok("status"):                        {"8 can take no more data", "of 128 MiB, room for 0 B", "its disk is full"},
		s.fetch(base + "/"):                   {"Out of disk space", "of 128 MiB"},
		s.fetch(base + "/metrics"):            {"catena_disk_low 1", "catena_disk_room_bytes"},
	} {
		for _, want := range wanted {
			if !strings.Contains(text, want) {
				t.Errorf("%q is not in:\n%s", want, text)
			}
		}
	}

	_, err = c.AddNode()
	s.must(err)
	_, err = c.Wait(s.ctx, func(status *admin.Status) error {
		if !status.Whole || status.OutOfRoom() > 0 {
			return fmt.Errorf("the shards have not moved: %s", status.Problem)
		}
		return nil
	})
	s.must(err)
	for code := retryable; code == retryable; time.Sleep(50 * time.Millisecond) {
		code, _, _ = s.run("add", "realm", "gold", "1", "--id", "second")
	}
	s.prints("8\n", "add", "realm", "gold", "1", "--id", "second")
}

func TestANewNodeWithoutSpaceWaitsAndCanBeStopped(t *testing.T) {
	testcluster.Parallel(t)
	s, address := newShell(t, ""), launch.Loopback(freePorts(t, 1))
	node := launch.Command{Dir: filepath.Join(t.TempDir(), "node"), Address: address}
	giveDisk(t, smallDisk)(&node)
	cmd := s.command("node", "--name", "n", "--dir", node.Dir, "--listen", address, "--membership", address)
	cmd.Path, cmd.Env = testcluster.Binary(t, "faults"), append(cmd.Env, node.Env...)
	running := s.start(cmd)
	if line := running.await("time="); !strings.Contains(line, "waiting for space") {
		t.Fatalf("the node said %q", line)
	}
	running.signal(syscall.SIGTERM)
	running.exits(0)
}
