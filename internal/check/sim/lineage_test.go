package sim

import (
	"testing"
	"time"
)

// One copy has a write that the last epoch dropped. The other two have databases from before the table of that epoch.
func TestARebuildJudgesADatabaseByTheTablesOfAllCopies(t *testing.T) {
	short := calmSettings(3, 3, 1)
	short.replicaSizes.Chain.Epochs = 1
	playWith(t, short, func(s script) {
		s.writeAbsorbed(2)
		for _, n := range s.nodes {
			n.image = n.disk.clone()
		}
		old, first := s.position(s.committed()), s.config.Epoch
		s.nemesis.outage(s.members()[2], false, tick)
		s.await("a new chain", func() bool { return s.config.Epoch > first && s.unsettled() == nil })
		s.writeAbsorbed(2)
		s.write()
		s.runFor(tick)
		stranded := s.members()[0]
		s.nemesis.isolate(stranded, time.Second)
		s.propose(stranded)
		s.evicted(stranded)
		s.runFor(tick)
		full, behind := s.members()[0], s.members()[1]
		s.loseEverything(false)
		s.disaster.forgetMemos()
		s.nemesis.replaceDisk(full, full.image)
		s.losses = s.with(full)
		// It is as a joiner that has yet to fill its gap.
		stored := behind.disk.copyOf(s.shard)
		stored.database, stored.content = old, behind.image.copyOf(s.shard).content
		s.require(!stored.history.Table.Has(old) && stranded.disk.copyOf(s.shard).history.Table.Has(old), "the tables are not as the script needs")
		for _, n := range s.nodes {
			s.start(n)
		}
		s.runFor(2 * time.Second)
		s.disaster.operate()
		s.settle()
	})
}
