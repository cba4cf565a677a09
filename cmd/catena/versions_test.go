package main

import (
	"errors"
	"os"
	"slices"
	"strings"
	"testing"

	"example.com/catena"
	"example.com/catena/internal/admin"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/check/testcluster"
	"example.com/catena/internal/cli/launch"
)

// Each round puts the same old folders back, so the second also loses the jump of the first.
func TestNoGuardFromALostHistoryHolds(t *testing.T) {
	t.Parallel()
	testcluster.InjectsFaults(t)
	acceptLoss := func(s *site) {
		s.awaitStatus("the shard waits for an operator", func(status *admin.Status) bool {
			return status.Current && slices.ContainsFunc(status.Shards, func(shard admin.Shard) bool { return strings.Contains(shard.Problem, "accept the loss") })
		})
		s.ok("accept-loss", "0", "--timeout", patience.String())
	}
	for name, goOn := range map[string]func(s *site){
		"recover": func(s *site) { s.ok(s.offer(s.Cluster, "recover --without node3")...) },
		"accept-loss": func(s *site) {
			s.offer(s.Cluster, "recover --without node3")
			s.ok("accept-loss", "0", "--timeout", patience.String())
		},
		"destroyed": func(s *site) {
			s.offer(s.Cluster, "recover --without node3")
			s.awaitStatus("node3 is down", func(status *admin.Status) bool {
				return slices.ContainsFunc(status.Nodes, func(n admin.Node) bool { return n.Name == "node3" && n.State == cluster.NodeDown })
			})
			s.ok("destroyed", "node3")
		},
		"rebuild": func(s *site) {
			s.wipe(s.Members()...)
			s.startEach(s.Members()...)
			s.awaitStatus("both nodes have reported", func(status *admin.Status) bool { return status.Rebuild != nil && len(status.Rebuild.Reported) == 2 })
			s.ok("rebuild-membership", "--nodes", "3", "--destroyed", "node3")
		},
	} {
		t.Run(name, func(t *testing.T) {
			testcluster.Parallel(t)
			c := testcluster.New(t, testcluster.Options{Settings: launch.Settings{Nodes: 3, Shards: 1}})
			s := &site{shell: newShell(t, c.Address()), Cluster: c}
			client, err := catena.NewClient(c.Address(), nil)
			s.must(err)
			defer client.Close()
			setGold := func(n int64, guards ...catena.Condition) (catena.Version, error) {
				result, err := client.Commit(s.ctx, catena.NewTxn("realm").Guard(guards...).SetCounter("gold", n))
				return result.Version, err
			}
			_, err = setGold(1)
			s.must(err)
			copied := c.Nodes()[:2]
			for _, p := range copied {
				s.must(copyRunning(p))
			}
			_, err = setGold(1000)
			s.must(err)

			for _, goOn := range []func(*site){goOn, acceptLoss} {
				lost, err := client.Read(s.ctx, catena.NewQuery("realm").Get("gold").Scan(catena.Range{}, 0))
				s.must(err)
				c.KillAll()
				for _, p := range copied {
					s.must(os.RemoveAll(p.Dir))
					s.must(os.CopyFS(p.Dir, os.DirFS(p.Dir+".old")))
				}
				s.startEach(append(c.Members(), copied...)...)
				goOn(s)

				version, err := setGold(5)
				s.must(err)
				if version <= lost.Version {
					t.Errorf("version %d comes after the lost version %d", version, lost.Version)
				}
				for kind, guard := range map[string]catena.Condition{
					"version": catena.VersionIs("gold", lost.Values[0].Version), "range": lost.Pages[0].Unchanged(),
				} {
					_, err := setGold(900, guard)
					// A conflict is reported as unknown if the call had to be sent again. It must still not have applied.
					for errors.Is(err, catena.ErrUnknown) {
						doubt, _ := errors.AsType[*catena.Error](err)
						_, err = client.Resolve(s.ctx, "realm", doubt.ID)
						if errors.Is(err, catena.ErrTooOld) {
							// After an accepted loss the resolve only stops the attempt, and the key tells the rest.
							_, err = client.Read(s.ctx, catena.NewQuery("realm").Guard(catena.VersionIs("gold", version)).Get("gold"))
							s.must(err)
						} else if settled, ok := errors.AsType[*catena.Error](err); !ok || settled.Reason != catena.ReasonCancelled {
							t.Fatalf("a %s guard from the lost history resolves to %v", kind, err)
						}
						_, err = setGold(900, guard)
					}
					if !errors.Is(err, catena.ErrConflict) {
						t.Fatalf("a %s guard from the lost history ends with %v", kind, err)
					}
				}
			}
		})
	}
}
