package plan

import (
	"math/rand/v2"
	"testing"

	"example.com/catena/internal/base/cluster"
)

// versionedShard follows one shard's record, and the versions that its heads issue.
type versionedShard struct {
	*testing.T
	random  *rand.Rand
	binding cluster.Binding
	record  *ShardRecord
	// copies has the shard's store after each write, in all its histories.
	copies []versionedCopy
}

type versionedCopy struct {
	issuer cluster.Issuer
	last   uint64
}

func (s *versionedShard) newest() versionedCopy { return s.copies[len(s.copies)-1] }

// recover goes on from a copy, and requires the first write to have the highest version ever.
func (s *versionedShard) recover(from versionedCopy, forced bool) {
	s.Helper()
	assembler := cluster.Peer{Node: "a", Run: cluster.RunID(s.random.Uint64())}
	r := s.record.next(nil)
	r.Config.Recovery = &cluster.Recovery{}
	r.assign(&cluster.Assembly{Assembler: assembler, End: entry(r.Config.Follows, 1)}, &tally{forced: forced})
	s.record = r.next([]cluster.Member{{Peer: assembler, Role: cluster.Full}})
	s.record.Config.Open, s.record.Rebuilt, s.record.Unsure = true, false, false
	head := s.record.Config.Issuer()
	version := head.Resume(from.issuer, from.last, s.random.Uint64()) + 1
	if !head.Follows(from.issuer) || version <= s.newest().last {
		s.Fatalf("%+v goes on from %+v with version %d, after %d was issued", head, from, version, s.newest().last)
	}
	s.copies = append(s.copies, versionedCopy{head, version + s.random.Uint64N(1<<20)})
}

func (s *versionedShard) rebuild() {
	s.Helper()
	p, r := NewPlanner(NewState("empty", s.binding.Settings), Options{}, 0), survivor("a", s.binding, 1)
	r.Memos[0].Highest = s.record.Config.Epoch
	_ = p.Register(0, r)
	change, err := p.Rebuild(Attestation{Nodes: 1}, s.random.Uint32())
	if err != nil {
		s.Fatal(err)
	}
	s.binding, s.record = *change.Rebuild, change.Shards[0]
}

// Each restart of the chain jumps its epochs, and so its versions. Each forced recovery may go back to any copy that there ever was.
func TestVersionsKeepRisingAfterAnyNumberOfRestarts(t *testing.T) {
	for _, restarts := range []int{0, 17, 40, 500, 5000} {
		s := &versionedShard{
			T: t, random: rand.New(rand.NewPCG(uint64(restarts), 0)), copies: []versionedCopy{{last: 1}},
			binding: cluster.Binding{Cluster: "old", Settings: cluster.Settings{Shards: 1, Replicas: 1, MinCopies: 1}},
			record:  &ShardRecord{Config: cluster.Config{Epoch: 1, Open: true}},
		}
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
