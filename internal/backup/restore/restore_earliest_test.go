package restore_test

import (
	"errors"
	"testing"
	"time"

	"example.com/catena"
	"example.com/catena/internal/base/protocol/release"
	"example.com/catena/internal/check/testcluster"
	"example.com/catena/internal/cli/launch"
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
