package restore_test

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"testing"

	"example.com/catena"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/check/testcluster"
	"example.com/catena/internal/cli/launch"
)

func TestAFreezeOutlastsTheLossOfItsEntry(t *testing.T) {
	testcluster.Parallel(t)
	testcluster.InjectsFaults(t)
	s := start(t, launch.Settings{Nodes: 1, Replicas: 1, Shards: 1})
	s.run("wait")
	node, empty, thawed := s.Nodes()[0], t.TempDir(), filepath.Join(t.TempDir(), "thawed")
	s.run("freeze")
	s.run("thaw")
	node.Kill()
	check(t, errors.Join(os.CopyFS(thawed, os.DirFS(node.Dir)), node.Start()))
	s.run("wait")
	for _, folder := range []string{thawed, empty} {
		s.run("freeze")
		eventually(t, "the service has heard of the freeze", func() bool {
			status, err := s.Status(t.Context())
			return err == nil && status.Shards[0].LastFrozen
		})
		node.Kill()
		check(t, errors.Join(os.RemoveAll(node.Dir), os.CopyFS(node.Dir, os.DirFS(folder)), node.Start(), s.WaitUp(t.Context())))
		eventually(t, "the loss is accepted", func() bool {
			_, code := s.command("", io.Discard, "accept-loss", "0")
			return code == 0
		})
		s.run("wait")
		if notes, code := s.command("", io.Discard, "put", "p", "k", "v"); code == 0 {
			t.Fatalf("with no thaw, a write is applied: %s", notes)
		}
		if got := must(s.heads().Probe(t.Context()))[0]; got != cluster.Frozen {
			t.Fatalf("the access is %q", got)
		}
		s.run("thaw")
		s.commit(catena.NewTxn("p").Add("gold", 1))
		eventually(t, "the service has heard of the thaw", func() bool {
			status, err := s.Status(t.Context())
			return err == nil && !status.Shards[0].LastFrozen
		})
	}
}
