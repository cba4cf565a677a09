package sim

import (
	"fmt"
	"maps"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/release"
	"example.com/catena/internal/storage/store/record"
)

// freeze makes some of an operator's freezes final, as a promotion does. The service tells the other shards.
func (op *operator) freeze(s *shard, to *node) {
	in := s.newest()
	if in.level < release.Level3 || in.switches%4 != 0 {
		op.sendSwitch(s, to, record.Freeze)
		return
	}
	// Names recur among the shards, as when an archiver repeats a promotion that has been taken back.
	promotion := cluster.Promotion(fmt.Sprint("heir/", in.switches))
	op.sendRecord(s, to, &record.Switch{Kind: record.NoteCessions, After: in.switches, Cessions: cluster.Cessions{{To: promotion}}})
}

// takeBack tries a plain thaw half of the time, which must change nothing but the count.
func (op *operator) takeBack(s *shard) {
	in, head := s.newest(), s.heads[len(s.heads)-1]
	if op.nemesis.active && in.switches%2 == 0 {
		op.sendSwitch(s, head, record.Thaw)
		return
	}
	step := &record.Switch{Kind: record.NoteCessions, After: in.switches}
	for promotion := range in.promotions {
		step.Cessions = step.Cessions.Join(cluster.Cessions{{To: promotion, TakenBack: true}})
	}
	op.sendRecord(s, head, step)
}

func (d *database) followSwitch(in *modelState, step *record.Switch) {
	if step.After != in.switches {
		return
	}
	in.switches++
	d.counts[Switches]++
	if step.Kind != record.NoteCessions {
		in.frozen = in.ceded || step.Kind == record.Freeze
		return
	}
	takenBack := map[cluster.Promotion]bool{}
	maps.Copy(takenBack, in.promotions)
	for _, one := range step.Cessions {
		takenBack[one.To] = takenBack[one.To] || one.TakenBack
	}
	in.promotions, in.ceded = takenBack, false
	for _, back := range takenBack {
		in.ceded = in.ceded || !back
	}
	if in.ceded {
		in.frozen = true
		d.counts[Cessions]++
	}
}
