package backup_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"example.com/catena"
	"example.com/catena/internal/cli/launch"
)

func TestNoCopyIsGivenUpWithItsIDsLeftBehind(t *testing.T) {
	t.Parallel()
	alone := launch.Settings{Nodes: 1, Replicas: 1, Shards: 1}
	old, s := start(t, alone), start(t, alone)
	pay := func(s *site, partition string) catena.Result {
		return s.commit(catena.NewTxn(partition).WithID(catena.NamedID("payment")).Add("gold", 100))
	}
	pay(old, "early")
	pay(old, "late")
	dir := old.backup()

	early := s.restoreUpTo(fills, dir, "--partition", "early", "--as", "early")
	early.interrupt()
	if early.failsWith(t, "open, and as it was"); pay(s, "early").Replay {
		t.Error("the ID of a copy that was given up answers for it")
	}
	late := s.restoreUpTo(opens, dir, "--partition", "late", "--as", "late")
	late.interrupt()
	late.failsWith(t, "")
	s.refuses("--empty", "reopen", "late")
	if s.run("restore", dir, "--partition", "late", "--as", "late"); !pay(s, "late").Replay || s.gold("late") != 100 {
		t.Errorf("one payment of 100 has left %d", s.gold("late"))
	}
}

func TestACopyUnderItsOwnNameBringsTheMarks(t *testing.T) {
	t.Parallel()
	alone := launch.Settings{Nodes: 1, Replicas: 1, Shards: 1}
	old, s := start(t, alone), start(t, alone)
	payment := fmt.Sprintf(`{"partition": "realm", "id": "payment", "began_at_ms": %d, "ops": [{"key": "gold", "add": 100}]}`, time.Now().UnixMilli())
	eventually(t, "the payment is applied", func() bool {
		_, answer := postTo(old.Nodes()[0], "/v1/commit", payment)
		return strings.Contains(answer, "APPLIED")
	})
	old.run("forget-ids", "realm", "--all")
	s.run("restore", old.backup(), "--partition", "realm", "--as", "realm")
	if _, answer := postTo(s.Nodes()[0], "/v1/commit", payment); !strings.Contains(answer, "TOO_OLD") || s.gold("realm") != 100 {
		t.Errorf("its retry gets %s, and the gold is %d", answer, s.gold("realm"))
	}
}
