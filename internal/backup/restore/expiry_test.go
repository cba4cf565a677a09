package restore_test

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"example.com/catena"
	"example.com/catena/internal/check/testcluster"
	"example.com/catena/internal/cli/launch"
)

// The old cluster has no trace of the ID, like one whose earlier release has answered it as too old.
func TestALongerWindowRunsNoIDThatWasPastTheOldOne(t *testing.T) {
	testcluster.Parallel(t)
	testcluster.InjectsFaults(t)
	grant := func(age time.Duration) *catena.Txn {
		at := time.Now().Add(-age).UnixMilli()
		return catena.NewTxn("p").WithID(must(catena.ParseExpiringID(fmt.Sprintf("%08x-%04x-7000-8000-000000000001", at>>16, at&0xffff)))).Add("gold", 1)
	}
	old := start(t, launch.Settings{Nodes: 3, Shards: 1, IDWindow: time.Hour})
	recorded := grant(50 * time.Minute)
	old.commit(recorded)
	dir := old.backup()
	old.KillAll()

	s := start(t, launch.Settings{Nodes: 3, Shards: 2, IDWindow: 3 * time.Hour})
	s.run("restore", dir)
	if _, err := s.client.Commit(t.Context(), grant(70*time.Minute)); !errors.Is(err, catena.ErrTooOld) {
		t.Errorf("an ID from before the old window: %v", err)
	}
	if !s.commit(recorded).Replay || s.commit(grant(40 * time.Minute)).Counters[0] != 2 {
		t.Error("the IDs within the old window did not take effect once each")
	}

	path := filepath.Join(dir, "manifest.json")
	check(t, os.WriteFile(path, bytes.Replace(must(os.ReadFile(path)), []byte(`"before_ms": `), []byte(`"before_ms": 1`), 1), 0o600))
	s.refuses("checksum does not match", "restore", "--check-only", dir)
}
