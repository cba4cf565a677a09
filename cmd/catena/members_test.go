package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"example.com/catena/internal/admin"
	"example.com/catena/internal/check/testcluster"
	"example.com/catena/internal/cli/launch"
)

// handmade is a cluster of two nodes and one shard, with any number of members.
type handmade struct {
	shell
	dir            string
	nodes, members []*testcluster.Process
}

func startHandmade(t *testing.T, members int) *handmade {
	first := freePorts(t, 2+members)
	var addresses []string
	for i := range 2 + members {
		addresses = append(addresses, launch.Loopback(first+i))
	}
	h := &handmade{shell: newShell(t, strings.Join(addresses[:2], ",")), dir: t.TempDir()}
	for _, address := range addresses[2:] {
		h.members = append(h.members, h.startMember(address, addresses[2:]))
	}
	for i, address := range addresses[:2] {
		h.nodes = append(h.nodes, h.startProcess("node", fmt.Sprint("node", i+1), address, "--memory", "256MiB", "--membership", strings.Join(addresses[2:], ",")))
	}
	h.awaitWhole()
	return h
}

func (h *handmade) startMember(address string, peers []string) *testcluster.Process {
	return h.startProcess("membership", address, address, "--peers", strings.Join(peers, ","), "--shards", "1", "--replicas", "2", "--nodes", "2")
}

func (h *handmade) startProcess(role, name, address string, flags ...string) *testcluster.Process {
	dir := filepath.Join(h.dir, name)
	p := &testcluster.Process{Command: launch.Command{
		Name: name, Address: address, Dir: dir, Log: dir + ".log",
		Args: append([]string{testcluster.Binary(h.T), role, "--name", name, "--dir", dir, "--listen", address}, flags...),
	}}
	h.must(p.Start())
	h.Cleanup(func() {
		if err := p.Crashed(); err != nil {
			h.Error(err)
		}
		p.Kill()
	})
	return p
}

// Wait is testcluster.Cluster.Wait.
func (h *handmade) Wait(ctx context.Context, check func(*admin.Status) error) (*admin.Status, error) {
	return launch.Await(ctx, h.network(), strings.Split(h.cluster, ","), check)
}

func (h *handmade) awaitWhole() {
	h.Helper()
	_, err := h.Wait(h.ctx, func(s *admin.Status) error {
		if !s.Whole || s.Problem != "" {
			return fmt.Errorf("the cluster is not whole: %s", s.Problem)
		}
		return nil
	})
	h.must(err)
}

// restartWithout kills everything, and starts all but the dark members.
func (h *handmade) restartWithout(dark []*testcluster.Process) {
	all := slices.Concat(h.members, h.nodes)
	testcluster.Kill(all...)
	for _, p := range all {
		if !slices.Contains(dark, p) {
			h.must(p.Start())
		}
	}
}

// offerWithout waits until the status offers to go on without exactly the dark members.
func (h *handmade) offerWithout(dark []*testcluster.Process) []string {
	h.Helper()
	words := "recover"
	for _, p := range dark {
		words += " --without " + p.Address
	}
	return h.offer(h, words)
}

func TestTheServiceGoesOnWithoutDarkMembersAndTakesThemBack(t *testing.T) {
	t.Parallel()
	for _, test := range []struct{ members, dark int }{{3, 1}, {5, 1}, {5, 2}} {
		t.Run(fmt.Sprintf("%d of %d", test.dark, test.members), func(t *testing.T) {
			testcluster.Parallel(t)
			h := startHandmade(t, test.members)
			h.ok("add", "realm", "gold", "5")
			dark := h.members[test.members-test.dark:]
			h.restartWithout(dark)
			h.ok(h.offerWithout(dark)...)
			h.prints("6\n", "add", "realm", "gold", "1", "--timeout", "1m")
			for _, p := range dark {
				h.must(p.Start())
			}
			h.awaitWhole()

			// The quorum now needs the members that came back.
			testcluster.Kill(append(h.members[:test.members/2:test.members/2], h.nodes...)...)
			for _, p := range h.nodes {
				h.must(p.Start())
			}
			h.prints("7\n", "add", "realm", "gold", "1", "--timeout", "1m")
		})
	}
}

func TestReplacingOneOfTwoDarkMembersSaysWhatComesFirst(t *testing.T) {
	testcluster.Parallel(t)
	h := startHandmade(t, 5)
	h.ok("add", "realm", "gold", "5")
	dark, first := h.members[3:], freePorts(t, 2)
	h.restartWithout(dark)
	command := h.offerWithout(dark)
	peers := []string{h.members[0].Address, h.members[1].Address, h.members[2].Address, launch.Loopback(first), launch.Loopback(first + 1)}
	for _, address := range peers[3:] {
		h.startMember(address, peers)
		_, err := launch.Await(h.ctx, h.network(), []string{address}, func(*admin.Status) error { return nil })
		h.must(err)
	}
	h.fails(failure, "catena "+strings.Join(command, " "), "replace-member", dark[0].Address, peers[3])
	h.ok(command...)
	for i, p := range dark {
		h.ok("replace-member", p.Address, peers[3+i])
	}
	h.awaitWhole()
	h.prints("6\n", "add", "realm", "gold", "1")
}

// Only the harmed member and a late one know of the shard's newest epochs.
func TestHarmToAMembersFolderGivesNoOlderAnswer(t *testing.T) {
	t.Parallel()
	for name, harm := range map[string]func(content, older []byte) []byte{
		"bit flipped in the snapshot": func(content, _ []byte) []byte { content[40] ^= 4; return content },
		"bit flipped in the entries":  func(content, older []byte) []byte { content[len(older)+9] ^= 4; return content },
		"cut":                         func(content, older []byte) []byte { return content[:len(older)+9] },
		"older copy":                  func(_, older []byte) []byte { return older },
		"removed":                     nil,
	} {
		t.Run(name, func(t *testing.T) {
			testcluster.Parallel(t)
			h := startHandmade(t, 3)
			harmed, late, log := h.members[0], h.members[1], filepath.Join(h.members[0].Dir, "raft.log")
			h.ok("put", "realm", "key", "old")
			h.members[2].Kill()
			older, err := os.ReadFile(log)
			h.must(err)
			h.nodes[0].Kill()
			h.must(h.nodes[0].Start())
			h.ok("put", "realm", "key", "new", "--timeout", "1m")
			before := h.status()
			testcluster.Kill(slices.Concat(h.members, h.nodes)...)

			content, err := os.ReadFile(log)
			if h.must(errors.Join(err, os.Remove(log))); harm != nil {
				h.must(os.WriteFile(log, harm(content, older), 0o600))
			}
			if strings.Contains(name, "snapshot") {
				h.fails(failure, "with an empty folder", harmed.Args[1:]...)
				h.must(os.RemoveAll(harmed.Dir))
			}
			h.restartWithout([]*testcluster.Process{late})
			h.offerWithout([]*testcluster.Process{late})
			h.must(late.Start())
			h.awaitWhole()
			if after := h.status(); after.Cluster != before.Cluster || after.Shards[0].Epoch <= before.Shards[0].Epoch {
				t.Errorf("the status went from %+v to %+v", before, after)
			}
			h.prints("new\n", "get", "realm", "key")
		})
	}
}
