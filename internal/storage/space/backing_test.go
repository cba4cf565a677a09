package space

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/catena/internal/base/files/diskuse"
	"example.com/catena/internal/base/files/durable"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/storage/background"
	"example.com/catena/internal/storage/spares"
)

func (r *rig) commit(unwritten int64, now time.Time) {
	r.unwritten = unwritten
	r.look()
	r.back(now)
}

func TestTheBackingTakesNoRoomAndGoesWithItsNeed(t *testing.T) {
	r, now := newRig(t), time.Now()
	idle := diskuse.Allocated(r.Dir)
	expectHeld := func(what string, wantMiB int64) {
		t.Helper()
		if held := (diskuse.Allocated(r.Dir) - idle) / mib; held != wantMiB {
			t.Fatalf("%s the folder holds %d MiB more, and should hold %d", what, held, wantMiB)
		}
	}
	r.commit(16*mib, now)
	expectHeld("with entries to flush", 20)
	r.expect("with entries to flush", 40, cluster.DiskOK)
	r.commit(4*mib, now.Add(surplusLasts/2))
	expectHeld("just after a flush", 20)
	r.expect("just after a flush", 52, cluster.DiskOK)
	r.commit(4*mib, now.Add(surplusLasts))
	expectHeld("later", 5)
	r.commit(0, now.Add(2*surplusLasts))
	expectHeld("when idle", 0)
}

func TestAFullDiskKeepsOnlyTheBackingThatItNeeds(t *testing.T) {
	r, now := newRig(t), time.Now()
	r.commit(16*mib, now)
	r.fillToTheLastByte()
	r.survey.Shards = map[cluster.ShardID]int64{0: 32 * mib}
	if r.commit(4*mib, now.Add(time.Second)); r.Disk().State < cluster.DiskFull || r.backing.held.Load()/mib != 5 {
		t.Errorf("a disk that is %v has %d bytes of backing", r.Disk().State, r.backing.held.Load())
	}
}

func TestOnlyAFlushGetsTheBackingThatIsNeededAlsoAfterAStart(t *testing.T) {
	r := newRig(t)
	r.commit(16*mib, time.Now())
	r.fillToTheLastByte()
	r.restart(r.Dir)
	r.commit(16*mib, time.Now())
	if err := r.write("table", 8*mib); !durable.RanOut(err) {
		t.Fatalf("a merge got %v", err)
	}
	if err := r.write("flushed-table", 15*mib); err != nil {
		t.Fatal(err)
	}
}

func TestTheBackingOfTheLastRunStaysUntilItsChangesAreReplayed(t *testing.T) {
	r, now := newRig(t), time.Now()
	r.commit(16*mib, now)
	held := r.backing.held.Load()
	expectKept := func(when string) {
		t.Helper()
		if got := r.backing.held.Load(); got != held {
			t.Fatalf("%s the backing has %d bytes, and had %d", when, got, held)
		}
	}
	r.unreplayed = true
	for range 3 {
		r.restart(r.Dir)
		r.commit(0, now.Add(2*surplusLasts))
		expectKept("after a start and a wait")
	}

	r.fillToTheLastByte()
	r.restart(r.Dir)
	if err := r.write("table", 8*mib); !durable.RanOut(err) {
		t.Fatalf("a merge before the first measurement got %v", err)
	}
	r.unreplayed = false
	if r.commit(0, now.Add(2*surplusLasts)); r.backing.held.Load() > 0 {
		t.Fatal("the backing outlasts the replay")
	}
}

func TestAWritingNodeKeepsSomeSurplusUntilItIsQuiet(t *testing.T) {
	r, now := newRig(t), time.Now()
	r.Spares = spares.New(spares.Options{FS: vfs.Default, Dir: r.Dir, Scheduler: background.NewScheduler()})
	r.commit(16*mib, now)
	for _, c := range []struct{ busy, want int64 }{{8, 12}, {0, 5}} {
		r.Spares.Limit(spares.Limits{Most: 100 * mib, Busy: c.busy * mib})
		if r.commit(4*mib, now.Add(surplusLasts)); r.backing.held.Load()/mib != c.want {
			t.Errorf("with %d MiB to leave unfreed the backing has %d bytes, want %d MiB", c.busy, r.backing.held.Load(), c.want)
		}
		r.expect("with a surplus", 52, cluster.DiskOK)
	}
}
