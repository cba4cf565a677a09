package space

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/catena/internal/base/files/owned"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/sleep"
)

// A database changes only in order, so a delete frees nothing until all changes before it are
// written. Their space must therefore be the node's own before another program fills the disk.

// BackingFolder is where the backing is, in the data folder.
const BackingFolder = "backing"

const (
	// sharesInReserve sets the size of the backing's files. The reserve covers what is left over.
	sharesInReserve = 8
	// The backing exceeds its need by this part, for the changes that come before it has grown again.
	marginInNeed = 4
	// surplusLasts is longer than a round of flushes, so a steady load makes and removes no files.
	// A full disk has no such load, and its surplus may be all of its free space.
	surplusLasts, surplusLastsIfFull = 15 * time.Second, measureEvery
	// freedInSecond paces the surplus on a disk that has room, since the log's syncs wait while blocks are discarded.
	freedInSecond = 40 << 20
)

// backing is empty files with blocks for the changes that are committed and not yet in a database.
type backing struct {
	fs  vfs.FS
	dir string
	// need is the bytes of those changes, and held the sum of the files' blocks.
	need, held atomic.Int64
	// inherited is the need that the files of the last run were made for.
	inherited int64

	// mu guards the files.
	mu    sync.Mutex
	files []share
}

// shareNames are random numbers, with more digits than a date and a time have.
var shareNames = owned.Matching(`[1-9][0-9]{14,19}`)

type share struct {
	path string
	size int64
	// wantedAt is when the need last reached up to this file.
	wantedAt time.Time
}

// find takes over the files of an earlier run, whose changes this one will apply again.
func (b *backing) find(fs vfs.FS, dataDir string) {
	b.fs, b.dir = fs, fs.PathJoin(dataDir, BackingFolder)
	names, _ := shareNames.List(fs, b.dir) // without the folder there are none
	for _, name := range names {
		b.enterLocked(fs.PathJoin(b.dir, name), time.Now())
	}
	held := b.held.Load()
	b.inherited = held - held/(marginInNeed+1)
	// Merges begin before the first measurement.
	b.need.Store(b.inherited)
}

// forgetRemoved notices files that another program has removed, whose space would otherwise count twice.
func (b *backing) forgetRemoved() {
	recount(b.fs, b.dir, shareNames, &b.mu, func() int { return len(b.files) }, func(names []string) {
		b.files = slices.DeleteFunc(b.files, func(s share) bool {
			gone := !slices.Contains(names, b.fs.PathBase(s.path))
			if gone {
				b.held.Add(-s.size)
			}
			return gone
		})
	})
}

// setNeed takes the bytes that this run knows of. It knows nothing of the last run's changes until it has replayed them.
func (b *backing) setNeed(unwritten int64, unreplayed bool) {
	if unreplayed {
		unwritten = max(unwritten, b.inherited)
	}
	b.need.Store(unwritten)
}

func (b *backing) enterLocked(path string, now time.Time) {
	size := blocksOf(b.fs.Stat(path))
	b.files = append(b.files, share{path, size, now})
	b.held.Add(size)
}

// adjust adds or removes one file of about that size, and reports whether it has. It leaves a surplus of up to kept.
func (b *backing) adjust(size, kept int64, now time.Time, lasts time.Duration) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	need := b.need.Load()
	lacking := need + need/marginInNeed
	for i := 0; i < len(b.files) && lacking >= size; i++ {
		b.files[i].wantedAt, lacking = now, lacking-b.files[i].size
	}
	if lacking >= size {
		return b.addLocked(size, now)
	}
	if len(b.files) == 0 || kept > 0 && b.held.Load()-need <= kept || now.Sub(b.files[len(b.files)-1].wantedAt) < lasts {
		return false
	}
	b.removeLastLocked()
	return true
}

func (b *backing) addLocked(size int64, now time.Time) bool {
	// What a write has just been given must not be taken back from it.
	if usage, err := usageOf(b.fs, b.fs.PathDir(b.dir)); err != nil || int64(usage.AvailBytes) < 2*size {
		return false
	}
	path := b.fs.PathJoin(b.dir, fmt.Sprint(rand.Uint64()|1<<63))
	if allocate(b.fs, path, size) != nil || blocksOf(b.fs.Stat(path)) == 0 {
		_ = b.fs.Remove(path) // the next measurement tries again
		return false
	}
	b.enterLocked(path, now)
	return true
}

func (b *backing) takeLastLocked() (path string) {
	last := b.files[len(b.files)-1]
	b.files = b.files[:len(b.files)-1]
	b.held.Add(-last.size)
	return last.path
}

func (b *backing) removeLastLocked() {
	// If this frees nothing, a write that needs the space fails again and takes the next.
	_ = b.fs.Remove(b.takeLastLocked())
}

// giveUp frees a file for a write that has found no space, and reports whether it has.
// A write that is not entitled to the backing gets only its surplus.
func (b *backing) giveUp(entitled bool) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	if len(b.files) == 0 || !entitled && b.held.Load()-b.files[len(b.files)-1].size < b.need.Load() {
		return false
	}
	b.removeLastLocked()
	return true
}

// keepBacking is apart from the measurements, which must not wait for the disk.
func (a *Account) keepBacking() {
	for {
		select {
		case <-a.measured:
			a.back(time.Now())
		case <-a.ctx.Done():
			return
		}
	}
}

func (a *Account) back(now time.Time) {
	_, reserve := a.reserve.sizes()
	lasts := surplusLasts
	if a.Disk().State >= cluster.DiskFull {
		lasts = surplusLastsIfFull
	}
	for changed := reserve > 0; changed && a.ctx.Err() == nil; {
		before := a.backing.held.Load()
		changed = a.backing.adjust(reserve/sharesInReserve, a.Spares.Unfreed(), now, lasts)
		if freed := before - a.backing.held.Load(); freed > 0 && a.Disk().State == cluster.DiskOK {
			sleep.For(a.ctx, min(time.Duration(freed)*time.Second/freedInSecond, measureEvery))
		}
	}
}
