package sim

import (
	"math/rand/v2"
	"slices"
	"testing"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/release"
	"example.com/catena/internal/membership/plan"
	"example.com/catena/internal/membership/state"
)

// follower plays a standby's command and its archiver, whose words come late.
type follower struct {
	*world
	// sealedAt is the version of each shard's last seal, and seen the highest that a word has named.
	sealedAt map[cluster.ShardID]cluster.MapVersion
	seen     cluster.MapVersion
	waits    int
}

func (f *follower) speak() {
	f.after(2*tick, f.speak)
	sv := &f.service
	if sv.leader == nil || sv.state.Level() < release.Level4 {
		return
	}
	if len(sv.state.Standbys()) == 0 {
		sv.order(func(p *plan.Planner) (*state.Change, error) {
			return unlessRefused(p.Commands.NoteStandby("live")), nil
		})
	} else if len(sv.leader.planner.Status.AwaitedArchives()) > 0 {
		seen := sv.state.Version()
		f.after(f.upTo(4*tick), func() {
			sv.order(func(p *plan.Planner) (*state.Change, error) {
				f.seen = max(f.seen, seen)
				p.Commands.NoteOpen("live", seen)
				return nil, nil
			})
		})
	}
}

func (f *follower) check(change *state.Change) {
	before := f.service.state
	hasNotRestarted := func(m cluster.Member) bool { return before.Node(m.Node).Run == m.Run }
	for _, r := range change.Shards {
		id, old := r.Config.Shard, before.Shard(r.Config.Shard)
		switch {
		case r.Config.Recovery == nil || old == nil:
		case old.Config.Epoch != r.Config.Epoch:
			f.sealedAt[id] = before.Version() + 1
		case r.Config.Recovery.Assembly == nil || old.Config.Recovery.Assembly != nil:
		case len(before.Standbys()) > 0 && !r.Config.Cessions.Ceded() && !slices.ContainsFunc(r.LastOpen, hasNotRestarted):
			if f.waits++; f.seen < f.sealedAt[id] {
				f.failf("shard %d goes on from folders alone, and no archiver has looked since its seal", id)
			}
		}
	}
}

func TestNoShardGoesOnFromFoldersBeforeAnArchiverHasLooked(t *testing.T) {
	t.Parallel()
	waits := 0
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 0))
		s := drawSettings(random, Options{Seed: seed})
		s.drawMixes(seed)
		f := &follower{world: newWorld(s, random, nil), sealedAt: map[cluster.ShardID]cluster.MapVersion{}}
		f.service.beforeChange = f.check
		f.after(0, f.speak)
		if err := f.runToEnd().Err; err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
		waits += f.waits
	}
	if t.Logf("%d shards have waited", waits); waits == 0 {
		t.Error("no run had a shard that waited")
	}
}
