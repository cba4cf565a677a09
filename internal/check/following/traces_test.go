package following

import (
	"context"
	"errors"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/catena"
	"example.com/catena/internal/admin"
	"example.com/catena/internal/check/testcluster"
	"example.com/catena/internal/cli/launch"
)

func TestARecoveredHomeWaitsForItsGuestAndLearnsWhatThatHasApplied(t *testing.T) {
	s := start(t, testcluster.Options{Settings: launch.Settings{Nodes: 3, Shards: 3, Replicas: 1, MinCopies: 1}})
	realms := testcluster.PartitionsByShard("realm-", 3)
	home, winner, other := realms[0], realms[1], realms[2]
	expiring := catena.NewTxn(home).Add("gold", -1).In(winner).Add("gold", 1)
	s.commit(expiring)
	s.pay("prize", home, winner)

	lost, absent := must(s.Chain(s.ctx, 0))[0], must(s.Chain(s.ctx, 1))[0]
	lost.Kill()
	absent.Kill()
	if err := errors.Join(os.RemoveAll(lost.Dir), lost.Start()); err != nil {
		t.Fatal(err)
	}
	s.eventually("the node is back", func() bool {
		status, err := s.Status(s.ctx)
		return err == nil && slices.ContainsFunc(status.Nodes, func(n admin.Node) bool { return n.PID == lost.PID() })
	})
	s.eventually("the loss is accepted", func() bool { code, _ := s.try("accept-loss", "0"); return code == 0 })
	s.commit(catena.NewTxn(home).Add("silver", 1))
	s.eventually("the status names the guest", func() bool {
		_, out := s.try("status")
		return strings.Contains(out, "shard 0: it waits, since shard 1 ")
	})
	brief, cancel := context.WithTimeout(s.ctx, 300*time.Millisecond)
	defer cancel()
	if _, err := s.client.Resolve(brief, home, catena.NamedID("prize")); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("before the check a resolve gave %v", err)
	}

	if err := absent.Start(); err != nil {
		t.Fatal(err)
	}
	s.eventually("the check has ended", func() bool {
		status, err := s.Status(s.ctx)
		return err == nil && status.Ready && status.Shards[0].Unchecked == ""
	})
	if _, err := s.client.Commit(s.ctx, payment("prize", home, other)); !errors.Is(err, catena.ErrTooOld) {
		t.Errorf("a second delivery with another guest gave %v", err)
	}
	if _, err := s.client.Resolve(s.ctx, home, expiring.ID()); !errors.Is(err, catena.ErrTooOld) {
		t.Errorf("the resolve of an expiring ID whose guest is paid gave %v", err)
	}
	if code, out := s.try("resolve", home, "unused"); !strings.Contains(out, "CANCELLED") {
		t.Errorf("the resolve of a new name ends with %d: %s", code, out)
	}
	s.pay("later", home, other)
}
