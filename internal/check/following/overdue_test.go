package following

import (
	"testing"
	"time"

	"example.com/catena"
	"example.com/catena/internal/check/testcluster"
	"example.com/catena/internal/cli/launch"
)

func TestAKeyThatFellDueInAnOutageIsGoneAtTheFirstRead(t *testing.T) {
	s := start(t, testcluster.Options{Settings: launch.Settings{Nodes: 2, Shards: 1, Replicas: 2}})
	deadline := s.commit(catena.NewTxn("realm").PutFor("session", nil, time.Second).Get("session")).Values[0].ExpiresAt
	s.KillAll()
	// On a crowded machine, the time that a head knows to have come may be seconds behind.
	time.Sleep(time.Until(deadline.Add(8 * time.Second)))
	if err := s.StartAll(); err != nil {
		t.Fatal(err)
	}
	if got := must(s.client.Get(s.ctx, "realm", "session")); got.Kind != catena.Missing {
		t.Errorf("the key is %v late", time.Since(deadline))
	}
}
