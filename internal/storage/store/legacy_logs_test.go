package store

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/release"
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/storage/store/engine"
	"example.com/catena/internal/storage/store/record"
)

// oldLog returns the payloads that a head below release.Lowest made, from startClock on.
func oldLog(name string) (payloads [][]byte) {
	for line := range strings.FieldsSeq(string(must(os.ReadFile("testdata/logs/" + name + ".txt")))) {
		payloads = append(payloads, must(hex.DecodeString(line)))
	}
	return payloads
}

// raiseFrom replays an old log, and goes on at level 2.
func (r *replica) raiseFrom(name string) *replica {
	for _, payload := range oldLog(name) {
		r.commitPayload(payload)
	}
	r.clock.Level = release.Level2
	return r
}

func raisedBranches(t *testing.T, name string) *branches {
	b := newBranches(t)
	b.home.raiseFrom(name + "-home")
	b.guest.raiseFrom(name + "-guest")
	return b
}

// The checksums are those that release 0.5.0 had at the same entries, and cover the stored meta.
func TestALogOfLevel0GivesWhatItGave(t *testing.T) {
	r := openReplica(t, newEnv(t, vfs.NewMem(), 8<<20), "s")
	var sums []string
	for _, payload := range oldLog("level0-every-kind") {
		if r.commitPayload(payload); record.UntaggedKind(payload[record.FlagsAt]) == record.UntaggedChecksum {
			sums = append(sums, fmt.Sprintf("%x", r.awaitChecksum(r.Applied())))
		}
	}
	if want := strings.Fields(string(must(os.ReadFile("testdata/checksums-0.5.0.txt")))); !slices.Equal(sums, want) {
		t.Errorf("got\n%s", strings.Join(sums, "\n"))
	}
}

func TestADatabaseKeepsItsFormatUntilItHasATaggedEntry(t *testing.T) {
	fs := vfs.NewMem()
	replicas := openReplicas(t, newEnv(t, fs, 8<<20), "head", "follower", "copy")
	head, follower, copied := replicas[0].raiseFrom("level0-commit"), replicas[1], replicas[2]
	for i, want := range []string{"format-2", "format-3"} {
		follower.catchUp(head.log)
		copied.install(bytes.NewReader(head.snapshot()))
		for _, r := range replicas {
			r.chill()
			formats := slices.DeleteFunc(must(fs.List(r.Database().Dir)), func(name string) bool { return !strings.HasPrefix(name, engine.FormatPrefix) })
			if !slices.Equal(formats, []string{want}) || r.get("gold").Counter != int64(i+1) {
				t.Errorf("after %d commits, %s has %v and %+v", i+1, r.dir, formats, r.get("gold"))
			}
		}
		head.write(add("gold", 1))
	}
}

func TestALockOfLevel1CanBeEnded(t *testing.T) {
	const voucher = record.FirstLockVoucher + 77
	locked := func() *replica {
		r := expiringReplica(t).raiseFrom("level1-lock")
		r.chill()
		r.wantGold(closed)
		return r
	}
	r, p := locked(), record.Effects{Partition: []byte("p")}
	r.answers(ErrOldRestore, &record.Rewrite{Voucher: voucher, Effects: p}, &record.Rewrite{After: voucher, Effects: p})
	r.answers(nil, (&locker{r, r.Locks().Closed[0].Lock}).step(record.GiveUpLock))
	r.wantGold(0)

	a := &locker{locked(), record.Lock{Owner: 1}}
	a.r.answers(nil, a.take(), a.write(1), a.open())
	a.r.wantGold(1)
}

func TestACommitFromLevel1PaysItsGuestOnceAfterALoss(t *testing.T) {
	for name, keep := range map[string]time.Duration{"level1-unnamed": unnamed, "level1-named": 0} {
		b := raisedBranches(t, name)
		b.recoverHome(t)
		b.ahead = startClock.Wall.Sub(b.home.clock.Wall)
		b.pays(wire.TooOld, "its retry", keep)
	}
}

func TestAPartThatIsHeldAcrossTheUpgradeIsPaidOnceAfterALoss(t *testing.T) {
	b := raisedBranches(t, "level1-held")
	for range 100 {
		b.home.clock.Mono += cluster.Tick
		b.home.work(nil, nil)
		b.exchange()
	}
	b.guest.wantNothingPending()
	b.recoverHome(t)
	if status := b.send(0); status != wire.TooOld {
		t.Errorf("the retry got the status %d", status)
	}
}

func TestARemnantOfLevel1StillHolds(t *testing.T) {
	r := expiringReplica(t).raiseFrom("level1-forgotten")
	first := namedAt(r, 0)
	r.answersWith(wire.TooOld, "a late attempt", first)
	r.wait(2 * time.Minute)
	r.answersWith(wire.Applied, "a new call", namedAt(r, 0))
	first.Began--
	r.answersWith(wire.TooOld, "a call from before the erasure", first)
}

func TestTheRemnantsInAnExportOfLevel1AreAdopted(t *testing.T) {
	from := expiringReplica(t).raiseFrom("level1-forgotten")
	late := namedAt(from, 0)
	export := record.EarliestCallRow(late.Partition, from.applied.Earliest).Append(encodeCapture(t, from.Capture()))
	for _, late.Partition = range [][]byte{late.Partition, []byte("renamed")} {
		r := expiringReplica(t)
		check(t, record.EachRow(export, func(row *record.Row) {
			if row.IsRemnant() {
				r.answersWith(wire.Applied, "a remnant", &wire.Request{Kind: wire.KindAdoptID, Partition: late.Partition, Name: row.Name, Verdict: &row.Value})
			}
		}))
		r.answersWith(wire.TooOld, "a late attempt", late)
	}
}

func TestALateErasureFromLevel1LeavesALaterCancellation(t *testing.T) {
	r := expiringReplica(t).raiseFrom("level1-cancelled")
	first := namedAt(r, 0)
	forget := r.forgetting(first.Partition, first.Name)
	r.answersWith(wire.Applied, "the erasure", forget)
	r.wait(2 * time.Minute)
	second := namedAt(r, 0)
	r.answersWith(wire.Refused, "a resolve", &wire.Request{Kind: wire.KindResolve, Partition: second.Partition, Name: second.Name, Began: second.Began})
	r.answersWith(wire.Conflict, "a late attempt of the erasure", forget)
	r.answersWith(wire.Refused|wire.ReplayBit, "the call that was cancelled since", second)
}

func TestNoCallFromBeforeLevel3OutlastsAnIDThatLeftNoRemnant(t *testing.T) {
	r := expiringReplica(t).raiseFrom("level1-ended")
	repeat := namedAt(r, 0)
	r.wait(2*time.Minute + 2*time.Hour)
	r.clock.Level = release.Level3
	r.answersWith(wire.TooOld, "a repeat, before any entry of level 3", repeat)
	r.write(put("k", nil))
	r.flush()
	r.reopen()
	r.answersWith(wire.TooOld, "a repeat, after one", repeat)
	r.answersWith(wire.Applied, "a new call", namedAt(r, 0))
}

func TestAnIDFromLevel1IsFencedForGood(t *testing.T) {
	r := expiringReplica(t).raiseFrom("level1-undated")
	for range 2 {
		r.wait(1000 * time.Hour)
		r.sweepAll()
	}
	r.answersWith(wire.TooOld, "a retry", undatedAt(r, time.Minute))
	r.answersWith(wire.Applied, "a new call", namedAt(r, time.Minute))
	r.answersWith(wire.TooOld, "a retry after that", undatedAt(r, time.Minute))
}
