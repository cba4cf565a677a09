package outside

import (
	"bytes"
	"net"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"example.com/catena/internal/check/testcluster"
	"example.com/catena/internal/cli/launch"
)

// serveDNS says after delay that any name is 127.0.0.1.
func serveDNS(t *testing.T, ip string, delay time.Duration) {
	conn, err := net.ListenPacket("udp", ip+":53")
	must(t, err)
	t.Cleanup(func() { _ = conn.Close() })
	go func() {
		for {
			query := make([]byte, 1500)
			_, from, err := conn.ReadFrom(query)
			if err != nil {
				return
			}
			time.AfterFunc(delay, func() { _, _ = conn.WriteTo(answerDNS(query), from) })
		}
	}()
}

func answerDNS(query []byte) []byte {
	const header, answerCount, typeA = 12, 7, 1
	nameEnd := header + bytes.IndexByte(query[header:], 0) + 1
	answer := slices.Concat(query[:2], []byte{0x81, 0x80, 0, 1, 0, 0, 0, 0, 0, 0}, query[header:nameEnd+4])
	if query[nameEnd+1] == typeA {
		answer[answerCount] = 1
		answer = append(answer, 0xc0, header, 0, typeA, 0, 1, 0, 0, 0, 0, 0, 4, 127, 0, 0, 1)
	}
	return answer
}

// named gives each port a host name of its own, so that no look-up serves two processes.
func named(addresses string) string {
	list := strings.Split(addresses, ",")
	for i, address := range list {
		_, port, _ := net.SplitHostPort(address)
		list[i] = "host" + port + ".catena.test:" + port
	}
	return strings.Join(list, ",")
}

func useNames(c *launch.Command) {
	for i, arg := range c.Args {
		if arg == "--peers" || arg == "--membership" {
			c.Args[i+1] = named(c.Args[i+1])
		}
	}
	c.Args = append(c.Args, "--insecure", "--advertise", named(c.Address))
}

func TestSlowDNSKeepsNobodyOut(t *testing.T) {
	t.Parallel()
	for name, delays := range map[string][2]time.Duration{"slow": {3 * time.Second, 3 * time.Second}, "dead_first_server": {time.Hour, 0}} {
		t.Run(name, func(t *testing.T) {
			if !isolate(t) {
				return
			}
			serveDNS(t, "127.0.0.2", delays[0])
			serveDNS(t, "127.0.0.3", delays[1])
			for file, text := range map[string]string{"resolv.conf": "nameserver 127.0.0.2\nnameserver 127.0.0.3\n", "nsswitch.conf": "hosts: files dns\n"} {
				mock := filepath.Join(t.TempDir(), file)
				write(t, mock, text)
				must(t, syscall.Mount(mock, "/etc/"+file, "", syscall.MS_BIND, ""))
			}
			testWithNames(t)
		})
	}
}

func testWithNames(t *testing.T) {
	began := time.Now()
	step := func(what string) {
		t.Logf("%s took %v", what, time.Since(began).Round(100*time.Millisecond))
		began = time.Now()
	}
	r := start(t, testcluster.Options{Settings: launch.Settings{Nodes: 5}, Prepare: useNames})
	step("the cluster's start")
	node, member := r.Nodes()[1], r.Members()[1]
	testcluster.Kill(node, member)
	must(t, r.StartAll())
	must(t, r.WaitWhole(r.ctx))
	r.await("the member is back", func() bool {
		_, err := r.get(member, "/readyz")
		return err == nil
	})
	step("the return of a node and a member")

	// Each call has the default time-out, and a new process knows no host.
	seed := named(r.Nodes()[0].Address)
	for _, partition := range testcluster.PartitionsByShard("p", 4)[:2] {
		r.run(seed, "put", partition, "key", "value")
	}
	step("two commands that write")
	r.run(seed, "status")
	step("status")
	r.run(seed, "backup", filepath.Join(t.TempDir(), "backup"))
	step("a backup")
	r.writeEveryShard(r.client(seed))
	step("a Go client's writes")
}
