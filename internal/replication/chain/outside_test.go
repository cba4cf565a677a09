package chain

import (
	"testing"

	"example.com/catena/internal/base/protocol/cluster"
)

func TestOnlyADamagedCopyOnTheChainsHistoryMakesWayFromOutside(t *testing.T) {
	for name, c := range map[string]struct {
		change func(holder *testHost, disk *Disk, config *cluster.Config)
		want   bool
	}{
		"on the history":       {func(*testHost, *Disk, *cluster.Config) {}, true},
		"an uncommitted tail":  {func(_ *testHost, d *Disk, _ *cluster.Config) { d.Log[0].Last = 9 }, true},
		"other commits":        {func(_ *testHost, d *Disk, _ *cluster.Config) { d.Log[0].Last, d.Proven = 3, 3 }, false},
		"other absorbed ones":  {func(_ *testHost, d *Disk, _ *cluster.Config) { d.Log, d.Floor = nil, 3 }, false},
		"no history":           {func(_ *testHost, d *Disk, _ *cluster.Config) { *d = Disk{Damaged: true} }, false},
		"sound":                {func(_ *testHost, d *Disk, _ *cluster.Config) { d.Damaged = false }, false},
		"asked by the service": {func(_ *testHost, _ *Disk, c *cluster.Config) { c.Late = []cluster.NodeName{"n1"} }, false},
		"an unopened epoch":    {func(_ *testHost, _ *Disk, c *cluster.Config) { c.Open = false }, false},
		"no sound full copy":   {func(h *testHost, _ *Disk, _ *cluster.Config) { h.Damaged() }, false},
	} {
		t.Run(name, func(t *testing.T) {
			// Epoch 1 has two entries, and the third opens epoch 2.
			chain := newTestChain(full)
			holder := chain.hosts[0]
			holder.Propose([]byte("x"))
			chain.run()
			disk := Disk{History: holder.log.history, Log: []cluster.Span{{First: 1, Last: 2}}, Proven: 2, Damaged: true}
			chain.configure(full)
			config := *holder.config
			c.change(holder, &disk, &config)
			outsider := chain.add(disk)
			outsider.Configure(&config)
			if outsider.MayMakeWay() {
				t.Fatal("it makes way before any answer")
			}
			if chain.run(); outsider.MayMakeWay() != c.want {
				t.Fatalf("it makes way: %v", !c.want)
			}
		})
	}
}
