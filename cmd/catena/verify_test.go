package main

import (
	"errors"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/catena/internal/admin"
	"example.com/catena/internal/base/cluster"
	"example.com/catena/internal/base/wire"
	"example.com/catena/internal/check/testcluster"
	"example.com/catena/internal/cli/launch"
	"example.com/catena/internal/replication/verify"
	"example.com/catena/internal/storage/store"
)

func TestVerifyHasAReplicaThatDiffersRebuilt(t *testing.T) {
	for name, place := range map[string]int{"head": 0, "tail": 2} {
		t.Run(name, func(t *testing.T) {
			c := testcluster.New(t, testcluster.Options{Settings: launch.Settings{Nodes: 3, Shards: 1}})
			s := newShell(t, c.Address())
			s.ok("add", "realm", "gold", "5")
			chain, err := c.Chain(s.ctx, 0)
			s.must(err)
			victim := chain[place]
			s.must(victim.Stop(time.Minute))
			forgeKey(s, filepath.Join(victim.Dir, "shards", "0"))
			s.must(victim.Start())
			s.must(c.WaitWhole(s.ctx))

			stdout, _ := s.fails(mismatch, "differ in 1 of 1 shards", "verify", "--json")
			verdict := decode[[]verify.Result](s, stdout)[0]
			if !slices.Equal(verdict.Condemned, []cluster.NodeName{cluster.NodeName(victim.Name)}) {
				t.Fatalf("%s differs, and verify printed %s", victim.Name, stdout)
			}
			_, err = c.Wait(s.ctx, func(status *admin.Status) error {
				if !status.Whole || status.Shards[0].Epoch <= verdict.At.Epoch {
					return errors.New("the replica has not been rebuilt")
				}
				return nil
			})
			s.must(err)
			if text := s.ok("verify"); !strings.Contains(text, "3 replicas agree") {
				t.Errorf("verify printed %q", text)
			}
			s.fails(missing, "", "get", "realm", "forged")
			s.prints("6\n", "add", "realm", "gold", "1")
		})
	}
}

// forgeKey gives a stopped replica a key that the others lack. Its files stay
// well-formed and its position stays the same, so only a comparison can tell.
func forgeKey(s shell, dir string) {
	env, err := store.NewEnv(store.Options{Memory: 16 << 20, Fatal: func(err error) { s.Error(err) }})
	s.must(err)
	env.SetShards(1)
	woken := make(chan struct{}, 1000)
	db, err := env.Open(dir, 0, func() { woken <- struct{}{} })
	s.must(err)

	op := wire.Op{Code: wire.OpPut, Key: []byte("forged")}
	request := wire.Request{Kind: wire.KindCommit, Partition: []byte("realm"), Name: []byte("forgery"), Ops: op.Append(nil)}
	var payload []byte
	for calls, answered := []store.Call{{Request: request.Append(nil)}}, false; ; calls = db.Warmed() {
		if len(calls) > 0 {
			payload, _ = db.Execute(calls, store.Clock{Wall: time.Now(), Window: time.Hour}, func(*store.Call, []byte) { answered = true })
		}
		if answered {
			break
		}
		<-woken
	}
	// A flush needs a new position, so the replica steps forward and then back.
	at := db.Applied()
	for _, e := range []cluster.Entry{{Position: cluster.Position{Epoch: at.Epoch, Seq: at.Seq + 1}, Payload: payload}, {Position: at}} {
		if !db.Apply(e) {
			s.Fatal("the forged entry was refused")
		}
		for db.Flush(); db.Durable() != e.Position; db.Poll() {
			<-woken
		}
	}
	s.must(errors.Join(db.Close(), env.Close()))
}
