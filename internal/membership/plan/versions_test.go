package plan

import (
	"math/rand/v2"
	"testing"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/membership/state"
)

// versionedShard follows one shard's record, and the versions that its heads issue.
type versionedShard struct {
	*testing.T
	random  *rand.Rand
	binding cluster.Binding
	record  *state.ShardRecord
	// copies has the shard's store after each write, in all its histories.
	copies []versionedCopy
}

type versionedCopy struct {
	issuer cluster.Issuer
	epoch  cluster.Epoch
	last   uint64
}

func newVersionedShard(t *testing.T, seed uint64) *versionedShard {
	return &versionedShard{
		T: t, random: rand.New(rand.NewPCG(seed, 0)), copies: []versionedCopy{{epoch: 1, last: 1}},
		binding: cluster.Binding{Cluster: "old", Settings: cluster.Settings{Shards: 1, Replicas: 1, MinCopies: 1}},
		record:  &state.ShardRecord{Config: cluster.Config{Epoch: 1, Open: true}},
	}
}

func (s *versionedShard) newest() versionedCopy { return s.copies[len(s.copies)-1] }

// recover goes on from a copy, and requires the first write to have the highest version ever.
func (s *versionedShard) recover(from versionedCopy, forced bool) {
	s.Helper()
	assembler := cluster.Peer{Node: "a", Run: cluster.RunID(s.random.Uint64())}
	r := nextEpoch(s.record, nil)
	r.Config.Recovery = &cluster.Recovery{}
	assign(r, &cluster.Assembly{Assembler: assembler, End: entry(r.Config.Follows, 1)}, &tally{forced: forced})
	s.record = nextEpoch(r, []cluster.Member{{Peer: assembler, Role: cluster.Full}})
	s.record.Config.Open, s.record.Rebuilt, s.record.Unsure = true, false, false
	head := s.record.Config.Issuer()
	version := head.Resume(from.issuer, from.last, s.random.Uint64()) + 1
	if !head.Follows(from.issuer) || version <= s.newest().last {
		s.Fatalf("%+v goes on from %+v with version %d, after %d was issued", head, from, version, s.newest().last)
	}
	if heads := uint64(s.record.Config.Epoch - from.epoch); head.Era == from.issuer.Era && version < from.last+heads<<24 {
		s.Fatalf("%+v goes on from %+v with version %d, which a head in between may have issued", head, from, version)
	}
	s.copies = append(s.copies, versionedCopy{head, s.record.Config.Epoch, version + s.random.Uint64N(1<<20)})
}

// rebuildAsRelease4 leaves the shard as release 0.4.0 did: with no origin, 64 gaps and a random part higher, and idle for some epochs.
func (s *versionedShard) rebuildAsRelease4(idle cluster.Epoch) {
	s.binding.Generation, s.binding.Rebuild = s.binding.Generation+1, s.random.Uint32()
	epoch := s.binding.FirstEpoch() + 1
	issuer := cluster.Issuer{Era: cluster.Era(0).Next(epoch), Epoch: epoch}
	gaps := uint64(64)
	if s.binding.Generation == 1 {
		gaps++
	}
	s.copies = append(s.copies, versionedCopy{issuer, epoch, s.newest().last + gaps*cluster.VersionGap + s.random.Uint64N(1<<40)})
	s.record = &state.ShardRecord{Config: cluster.Config{Era: issuer.Era, Epoch: epoch + idle, Open: true}}
}

func (s *versionedShard) rebuild() {
	s.Helper()
	p, r := NewPlanner(state.NewState("empty", s.binding.Settings), Options{}, 0), survivor("a", s.binding, 1)
	r.Memos[0].Highest = s.record.Config.Epoch
	_ = p.Register(0, r)
	change, err := p.Rebuilder.Rebuild(Attestation{Nodes: 1}, s.random.Uint32())
	if err != nil {
		s.Fatal(err)
	}
	s.binding, s.record = *change.Rebuild, change.Shards[0]
}

// Each restart of the chain jumps its epochs, and so its versions. Each forced recovery may go back to any copy that there ever was.
func TestVersionsKeepRisingAfterAnyNumberOfRestarts(t *testing.T) {
	for _, restarts := range []int{0, 17, 40, 500, 5000} {
		s := newVersionedShard(t, uint64(restarts))
		for round := range 4 {
			for range restarts {
				s.recover(s.newest(), false)
			}
			for range 30 {
				s.recover(s.copies[s.random.IntN(len(s.copies))], true)
				s.recover(s.newest(), false)
			}
			s.rebuild()
			s.recover([]versionedCopy{s.newest(), s.copies[0]}[round%2], true)
			s.recover(s.copies[0], true)
		}
	}
}

func TestVersionsKeepRisingAfterTheUpgradeOfARebuiltCluster(t *testing.T) {
	for seed := range uint64(200) {
		s := newVersionedShard(t, seed)
		for range 1 + seed%20 {
			s.rebuildAsRelease4(cluster.Epoch(s.random.IntN(100_000)))
		}
		s.recover(s.newest(), false)
		for range 10 {
			s.recover(s.copies[s.random.IntN(len(s.copies))], true)
			s.recover(s.copies[0], true)
		}
	}
}
