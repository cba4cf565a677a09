package space

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/catena/internal/base/fault/sized"
	"example.com/catena/internal/base/files/diskuse"
	"example.com/catena/internal/base/files/durable"
	"example.com/catena/internal/base/protocol/cluster"
)

const (
	mib = 1 << 20
	// The reserve and the slack of this disk are 4 MiB each.
	diskSize = 64 * mib
)

// rig measures only when a test says so.
type rig struct {
	*Account
	t          *testing.T
	taken      atomic.Int64
	unwritten  int64
	unreplayed bool
	survey     Survey
}

func newRig(t *testing.T) *rig {
	r := &rig{t: t}
	r.restart(t.TempDir())
	r.look()
	return r
}

func (r *rig) restart(dir string) {
	disk := &sized.Disk{FS: vfs.Default, Dir: dir, Limits: func() (int64, int64) { return diskSize, r.taken.Load() }}
	isTable := func(name string) bool { return strings.HasSuffix(name, "table.tmp") }
	isFlush := func(name string) bool { return strings.HasSuffix(name, "flushed-table.tmp") }
	r.Account = New(r.t.Context(), Options{FS: disk, Dir: dir, IsTable: isTable, IsFlush: isFlush, Logger: slog.New(slog.DiscardHandler)})
}

func (r *rig) look() *cluster.Disk {
	r.t.Helper()
	b := Books{Survey: func() Survey { return r.survey }, Unwritten: func() int64 { return r.unwritten }, Measured: func(*cluster.Disk) {}}
	b.Unreplayed = func() bool { return r.unreplayed }
	r.takeSurvey(b)
	if err := r.measure(b); err != nil {
		r.t.Fatal(err)
	}
	return r.Disk()
}

func (r *rig) expect(what string, roomMiB int64, state cluster.DiskState) {
	r.t.Helper()
	// The folders take a few blocks.
	if d := r.look(); d.Room > roomMiB*mib || d.Room < roomMiB*mib-mib/8 || d.State != state {
		r.t.Fatalf("%s: the disk is %v with room for %.2f MiB, and should be %v with %d", what, d.State, float64(d.Room)/mib, state, roomMiB)
	}
}

func (r *rig) fillToTheLastByte() { r.taken.Store(diskSize - diskuse.Allocated(r.Dir)) }

func (r *rig) write(name string, size int) error {
	return durable.ReplaceFile(r.Files(), filepath.Join(r.Dir, name), make([]byte, size))
}

func TestRoomCountsAllThatIsPromised(t *testing.T) {
	r := newRig(t)
	r.expect("empty", 56, cluster.DiskOK)
	r.unwritten = 6 * mib
	r.expect("with entries to flush", 50, cluster.DiskOK)
	r.taken.Store(30 * mib)
	r.survey.Shards = map[cluster.ShardID]int64{0: 10 * mib, 1: 8 * mib}
	r.expect("with a shard to merge", 10, cluster.DiskOK)
	r.taken.Store(37 * mib)
	r.survey.Passing = 7 * mib
	r.expect("during that merge", 10, cluster.DiskOK)
	r.survey.Passing = 0
	r.expect("nearly full", 3, cluster.DiskLow)
	r.taken.Store(41 * mib)
	r.expect("full", -1, cluster.DiskFull)
	r.taken.Store(39 * mib)
	r.expect("with a little room again", 1, cluster.DiskFull)
	r.taken.Store(30 * mib)
	r.expect("after a delete", 10, cluster.DiskOK)
}

func TestADiskHasJustFilledOnlyForAWhile(t *testing.T) {
	r := newRig(t)
	for range 2 {
		r.taken.Store(0)
		roomy := r.look()
		r.fillToTheLastByte()
		first := r.look()
		r.fullSince = r.fullSince.Add(-reliefWithin)
		if later := r.look(); roomy.JustFilled || !first.JustFilled || later.JustFilled {
			t.Fatalf("with room the disk is %+v, then %+v, and later %+v", roomy, first, later)
		}
	}
}

func TestDeletesLeaveMergesTheirRoom(t *testing.T) {
	r := newRig(t)
	r.survey.Shards = map[cluster.ShardID]int64{0: 10 * mib}
	r.taken.Store(52 * mib)
	r.Logged(20 * mib)
	r.expect("after a burst", -6, cluster.DiskFull)
	r.fullSince = r.fullSince.Add(-2 * inFlightFor)
	r.Logged(mib / 4)
	r.expect("after some deletes", -6, cluster.DiskFull)
	r.Logged(mib)
	r.expect("after many", -6, cluster.DiskOverfull)
	r.taken.Store(48 * mib)
	r.expect("after a merge", -2, cluster.DiskFull)
}

func TestClaimsDoNotPromiseTheSameSpaceTwice(t *testing.T) {
	r := newRig(t)
	impatient, cancel := context.WithCancel(t.Context())
	cancel()
	first, err := r.Claim(impatient, 1, 40*mib)
	if err != nil {
		t.Fatal(err)
	}
	if _, err := r.Claim(impatient, 2, 40*mib); err == nil || !strings.Contains(err.Error(), "needs 40 MiB") {
		t.Fatalf("the second claim got %v", err)
	}
	if d := r.look(); d.Shards[1] != 40*mib || !slices.Equal(d.Refused, []cluster.ShardID{2}) {
		t.Fatalf("the account is %+v", d)
	}
	before := r.look().Room
	r.taken.Add(mib)
	if _, _ = first.Write(make([]byte, mib)); r.look().Room != before {
		t.Fatal("what a copy has written counts twice")
	}
	first.Release()
	if _, err := r.Claim(impatient, 2, 40*mib); err != nil || len(r.look().Refused) > 0 {
		t.Fatalf("after the release, the claim got %v and the account is %+v", err, r.Disk())
	}
}

func TestTheReserveServesAStartOnAFullDisk(t *testing.T) {
	r := newRig(t)
	r.fillToTheLastByte()
	r.restart(r.Dir)
	if err := r.write("identity", mib); err != nil {
		t.Fatal(err)
	}
	if d := r.look(); d.State != cluster.DiskFull {
		t.Fatalf("the account is %+v", d)
	}
	r.taken.Store(0)
	r.expect("with the reserve made up again", 55, cluster.DiskOK)
}

func TestTablesLeaveHalfOfTheReserveAndOtherFilesWaitForSpace(t *testing.T) {
	r := newRig(t)
	r.fillToTheLastByte()
	if err := r.write("table", 3*mib); !durable.RanOut(err) {
		t.Fatalf("a table got %v", err)
	}
	if held, wanted := r.reserve.sizes(); held != wanted/2 {
		t.Fatalf("%d of %d bytes are left", held, wanted)
	}
	written := make(chan error)
	go func() { written <- r.write("log", 5*mib) }()
	for r.look().State != cluster.DiskExhausted {
		select {
		case err := <-written:
			t.Fatalf("a write without space ended with %v", err)
		case <-time.After(time.Millisecond):
		}
	}
	r.taken.Store(0)
	if err := <-written; err != nil {
		t.Fatal(err)
	}
}

func TestARefusalStandsWhileTheDiskIsFullAndTheCopyWouldNotFit(t *testing.T) {
	r := newRig(t)
	r.survey.Shards = map[cluster.ShardID]int64{0: 30 * mib}
	for _, c := range []struct {
		claimMiB, takenMiB int64
		stands             bool
	}{{20, 50, true}, {20, 30, false}, {60, 0, false}} {
		r.fillToTheLastByte()
		r.look()
		if _, granted := r.grant(&Claim{shard: 1, bytes: c.claimMiB * mib}); granted {
			t.Fatal("a full disk took a copy")
		}
		r.taken.Store(c.takenMiB * mib)
		r.look()
		r.refused[1] = refusal{r.refused[1].bytes, time.Now().Add(-time.Hour)}
		if d := r.look(); len(d.Refused) > 0 != c.stands {
			t.Errorf("for %+v the account is %+v", c, d)
		}
	}
}

func TestRoomIsKeptForAMergeOfAnySize(t *testing.T) {
	r := newRig(t)
	r.survey.Shards = map[cluster.ShardID]int64{0: 5 * deepMerge}
	usual := r.look().Room
	r.survey.Merge = deepMerge + 100*mib
	if less := usual - r.look().Room; less != 100*mib {
		t.Fatalf("a merge that is larger by 100 MiB takes %d bytes more", less)
	}
}

func TestFilesThatWereRemovedFromUnderTheNodeAreMadeAgain(t *testing.T) {
	r := newRig(t)
	r.commit(16*mib, time.Now())
	whole := diskuse.Allocated(r.Dir)
	for _, path := range []string{r.reserve.dir, r.reserve.path(5), r.backing.dir} {
		if err := os.RemoveAll(path); err != nil {
			t.Fatal(err)
		}
		r.commit(16*mib, time.Now())
		if got := diskuse.Allocated(r.Dir); got < whole-mib/16 {
			t.Fatalf("after the loss of %s the folder has %d of its %d bytes", path, got, whole)
		}
		r.expect("after the loss of "+path, 40, cluster.DiskOK)
	}
}

func TestARefusedClaimFitsOnceWhatItLacksIsFreed(t *testing.T) {
	r := newRig(t)
	r.fillToTheLastByte()
	if err := r.write("table", mib); err != nil {
		t.Fatal(err)
	}
	r.look()
	claim := &Claim{shard: 1, bytes: 20 * mib}
	noRoom, _ := r.grant(claim)
	r.taken.Add(mib/4 - noRoom.Lacking)
	r.look()
	if _, granted := r.grant(claim); granted {
		t.Fatalf("less than %d bytes were enough", noRoom.Lacking)
	}
	r.taken.Add(-mib / 2)
	r.look()
	if _, granted := r.grant(claim); !granted {
		t.Fatalf("%d bytes were not enough", noRoom.Lacking)
	}
}

func TestSpaceThatIsFreedJustAfterAFailedWriteCountsAtOnce(t *testing.T) {
	r := newRig(t)
	r.fillToTheLastByte()
	if err := r.write("table", 3*mib); !durable.RanOut(err) || r.look().Free > 0 {
		t.Fatalf("the table got %v, and %d bytes count as free", err, r.Disk().Free)
	}
	r.taken.Store(0)
	if d := r.look(); d.State != cluster.DiskOK {
		t.Fatalf("the disk is %v", d.State)
	}
}
