package restore_test

import (
	"io"
	"strings"
	"sync"
	"testing"
	"time"

	"example.com/catena"
	"example.com/catena/internal/backup/control"
	"example.com/catena/internal/backup/jsonl"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/check/testcluster"
	"example.com/catena/internal/cli/launch"
)

// All shards are cut for a partition that has a hold.
func TestAPartitionsExportHasTheBoundsOfItsOwnShardInACutOfAll(t *testing.T) {
	testcluster.Parallel(t)
	s := start(t, launch.Settings{Nodes: 1, Replicas: 1, Shards: 2, IDWindow: time.Hour})
	s.run("wait")
	heads := s.heads()
	realm := "realm"
	for heads.Owners().Locate(cluster.HashOf(realm)) == 0 {
		realm += "+"
	}
	s.commit(catena.NewTxn(realm).Add("gold", 100))
	export := func(cut *control.Cut) string {
		// The owner has forgotten IDs, and shard 0 none.
		cut.Parts[0].Edge = 0
		cut.Parts[len(cut.Parts)-1].Edge = 1_700_000_000_000
		var out strings.Builder
		must(jsonl.ExportCut(t.Context(), heads, cut, &out, jsonl.ExportOptions{Partition: realm, IDs: true, Progress: io.Discard}))
		return out.String()
	}
	if got, want := export(must(heads.CutAll(t.Context()))), export(must(heads.CutOwner(t.Context(), realm))); got != want {
		t.Errorf("the export is\n%s\nand should be\n%s", got, want)
	}
}

// interrupted calls first before its first write.
type interrupted struct {
	strings.Builder
	first func()
}

func (w *interrupted) Write(lines []byte) (int, error) {
	w.first()
	return w.Builder.Write(lines)
}

func TestAnExportToAFileStartsAgainWhenItLosesAConnection(t *testing.T) {
	testcluster.Parallel(t)
	testcluster.InjectsFaults(t)
	s := start(t, launch.Settings{Nodes: 1, Replicas: 1, Shards: 2})
	for _, partition := range testcluster.PartitionsByShard("realm-", 2) {
		s.commit(catena.NewTxn(partition).Add("gold", 1))
	}
	out := &interrupted{first: sync.OnceFunc(func() { s.KillAll(); s.restart(t) })}
	must(jsonl.Export(t.Context(), s.heads(), out, jsonl.ExportOptions{Progress: io.Discard, Empty: func() error { out.Reset(); return nil }}))
	if keys := strings.Count(out.String(), "gold"); keys != 2 {
		t.Errorf("the export has %d keys of 2:\n%s", keys, out)
	}
}
