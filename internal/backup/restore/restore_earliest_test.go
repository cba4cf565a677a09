package restore_test

import (
	"encoding/json"
	"errors"
	"testing"
	"time"

	"example.com/catena"
	"example.com/catena/internal/base/protocol/release"
	"example.com/catena/internal/check/testcluster"
	"example.com/catena/internal/cli/launch"
	"example.com/catena/internal/storage/store/record"
)

func TestABackupFromBelowLevel3StopsTheCallsWhoseRemnantsMayHaveGone(t *testing.T) {
	testcluster.Parallel(t)
	alone := launch.Settings{Nodes: 1, Replicas: 1, Shards: 1}
	old, restored := startWith(t, testcluster.Options{Settings: alone, Prepare: atLevel(release.Level2)}), start(t, alone)
	pay := func(id string, began time.Time) *catena.Txn {
		return catena.NewTxn("realm").WithID(catena.NamedID(id)).BegunAt(began).Add("gold", 1)
	}
	began := time.Now()
	old.commit(pay("order", began))
	restored.run("restore", old.backup())
	if _, err := restored.client.Commit(t.Context(), pay("older", began.Add(-2*time.Hour))); !errors.Is(err, catena.ErrTooOld) {
		t.Errorf("a call from hours before the backup gives %v", err)
	}
	restored.commit(pay("next", began))
}

func TestAWholeImportStopsTheOldCallsOfPartitionsWithoutRows(t *testing.T) {
	testcluster.Parallel(t)
	source, target := start(t, launch.Settings{Nodes: 1, Replicas: 1, Shards: 1}), start(t, launch.Settings{Nodes: 1, Replicas: 1, Shards: 4})
	// An import is the quickest way to a shard whose remnants have gone.
	erased := time.Now().Add(-2 * time.Hour)
	row := record.BareEarliestCallRow([]byte("other"), record.ClockAt(erased))
	source.importText(string(must(json.Marshal(map[string]any{"partition": "other", "id_bytes": row.Name, "outcome_bytes": row.Value.Bytes, "expires_at_ms": row.Value.Deadline}))))
	target.importText(source.run("export"))
	for _, realm := range testcluster.PartitionsByShard("realm-", 4) {
		pay := func(began time.Time) *catena.Txn {
			return catena.NewTxn(realm).WithID(catena.NamedID("order")).BegunAt(began).Add("gold", 1)
		}
		if _, err := target.client.Commit(t.Context(), pay(erased.Add(-time.Minute))); !errors.Is(err, catena.ErrTooOld) {
			t.Errorf("in %s a call from before the erasure gives %v", realm, err)
		}
		target.commit(pay(time.Now()))
	}
}
