package restore_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"testing"
	"time"

	"example.com/catena"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/check/testcluster"
	"example.com/catena/internal/cli/launch"
	"example.com/catena/internal/storage/store/record"
)

func TestOnlyAWholeExportGivesItsLossToEveryShard(t *testing.T) {
	testcluster.Parallel(t)
	source, target := start(t, launch.Settings{Nodes: 1, Replicas: 1, Shards: 1}), start(t, launch.Settings{Nodes: 1, Replicas: 1, Shards: 4})
	imports := func(s *site, lines string, flags ...string) {
		t.Helper()
		if _, code := s.command(lines, t.Output(), append([]string{"import"}, flags...)...); code != 0 {
			t.Fatalf("the import exits with %d", code)
		}
	}
	const homes = 32
	stopped := func(name string) (n int) {
		for i := range homes {
			if _, err := target.client.Resolve(t.Context(), fmt.Sprint("home", i), catena.NamedID(name)); errors.Is(err, catena.ErrTooOld) {
				n++
			}
		}
		return n
	}
	// An import is the quickest way to a shard with a gap and no keys.
	loss := record.LossRow([]byte("home0"), record.ClockAt(time.Now()))
	imports(source, string(must(json.Marshal(map[string]any{"partition": "home0", "id_bytes": loss.Name, "outcome_bytes": loss.Value.Bytes}))))
	whole := source.run("export", "-")

	imports(target, source.run("export", "-", "--partition", "home0"))
	imports(target, whole, "--partition", "home0")
	if n := stopped("first"); n == 0 || n == homes {
		t.Errorf("after the imports of one partition, %d of %d homes have the loss", n, homes)
	}
	// No other name leads to the shard of an isolated partition. This one has no loss to take along.
	for i, owners := 0, (cluster.Owners{Founders: 4}); ; i++ {
		if home := fmt.Sprint("home", i); owners.Locate(cluster.HashOf(home)) != owners.Locate(cluster.HashOf("home0")) {
			target.run("isolate", home)
			break
		}
	}
	imports(target, whole)
	if n := stopped("second"); n != homes {
		t.Errorf("after the whole import, %d of %d homes have the loss", n, homes)
	}
}

// The end of an ID frees its guests unless the shard knows of the loss, and an ID can end as it is imported.
func TestAnImportStoresNoIDBeforeItsShardHasTheLoss(t *testing.T) {
	testcluster.Parallel(t)
	alone := launch.Settings{Nodes: 1, Replicas: 1, Shards: 1}
	source, target := start(t, alone), start(t, alone)
	check(t, source.commitOnceOpen(catena.NewTxn("home").WithID(catena.NamedID("order")).Add("gold", 1)))
	// No shard takes a loss from the future.
	loss := record.LossRow([]byte("home"), record.ClockAt(time.Now().Add(time.Hour)))
	line := must(json.Marshal(map[string]any{"partition": "home", "id_bytes": loss.Name, "outcome_bytes": loss.Value.Bytes}))
	if _, code := target.command(string(line)+"\n"+source.run("export", "--partition", "home"), t.Output(), "import"); code == 0 {
		t.Fatal("the import has succeeded")
	}
	if !target.cancels("home", "order") {
		t.Error("the ID has come without its loss")
	}
}
