package cluster

import (
	"math"
	"math/rand/v2"
	"testing"
)

// Each recovery goes on from any earlier state, of any history.
func TestAnEraResumesAboveEveryEarlierHistory(t *testing.T) {
	type state struct {
		era  Era
		last uint64
	}
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		states := []state{{last: random.Uint64N(2) * random.Uint64N(1<<58)}}
		era, generation, highest := Era(0), Generation(0), states[0].last
		for range 60 {
			if generation < 8 && random.IntN(10) == 0 {
				era, generation = 0, generation+1
			}
			era = era.Next(Binding{Generation: generation, Rebuild: random.Uint32()}.FirstEpoch())
			from := states[random.IntN(len(states))]
			last := Issuer{Era: era}.Resume(Issuer{Era: from.era}, from.last, random.Uint64())
			if last <= highest {
				t.Fatalf("seed %d: era %d resumes %+v at %d, and %d was issued", seed, era, from, last, highest)
			}
			highest = last + random.Uint64N(1<<40)
			states = append(states, state{era, highest})
		}
	}
}

func TestVersionsOutlastAThousandRebuilds(t *testing.T) {
	era, last := Era(5000), uint64(1)
	for generation := Generation(1); generation <= 1000; generation++ {
		next := Era(0).Next(Binding{Generation: generation, Rebuild: math.MaxUint32}.FirstEpoch())
		resumed := Issuer{Era: next}.Resume(Issuer{Era: era}, last, uint64(generation))
		if resumed <= last || resumed > math.MaxInt64 {
			t.Fatalf("generation %d goes from %d to %d", generation, last, resumed)
		}
		era, last = next, resumed
	}
}

// A restore knows only the backup's versions, and the old cluster went on.
func TestALeapPassesThousandsOfRestartsAndRebuilds(t *testing.T) {
	const backup, longestJump = 1 << 40, 1_000_000
	later := Issuer{Era: Era(0).Next(Binding{Generation: 3}.FirstEpoch()), Epoch: 4000 * longestJump}
	issued := later.Resume(Issuer{}, backup, versionScatter-1)
	for _, random := range []uint64{0, versionsLeft(backup) / VersionShare / 2, math.MaxUint64} {
		if restored := Leap(backup, random); restored <= issued {
			t.Errorf("a restore goes on at %d, and the old cluster has come to %d", restored, issued)
		}
	}
}

// Release 0.4.0 stored a rebuilt shard's epoch itself, which is far above any count.
func TestVersionsGoOnFromAnIssuerThatWasStoredWithoutAnOrigin(t *testing.T) {
	epoch := Binding{Generation: 1, Rebuild: math.MaxUint32}.FirstEpoch() + 5
	stored := Issuer{Era: Era(0).Next(epoch), Epoch: epoch}
	head := (&Config{Era: stored.Era, Epoch: epoch + 9, Origin: epoch + 8}).Issuer()
	next := head.Resume(stored, 1<<54, 0)
	if !head.Follows(stored) || next < 1<<54+9*epochGap || next > 1<<54+2*VersionGap {
		t.Errorf("%+v follows %+v at %d", head, stored, next)
	}
	if forced := (Issuer{Era: head.Era.Next(epoch), Epoch: 3}).Resume(stored, 1<<54, 0); forced < next+VersionGap {
		t.Errorf("a forced recovery from the same copy goes on at %d, after %d", forced, next)
	}
}
