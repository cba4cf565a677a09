package torture

import (
	"bytes"
	"errors"
	"fmt"
	"strconv"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/catena"
	"example.com/catena/internal/base/fault"
	"example.com/catena/internal/base/files/diskuse"
	"example.com/catena/internal/base/text/bytesize"
	"example.com/catena/internal/cli/launch"
)

func diskFull(o *Options) []trial {
	small := func(name string, nodes int, script func(*rig)) trial {
		return trial{
			name: name, Settings: launch.Settings{Nodes: nodes, Shards: sized(o, 16, 4)}, script: script,
			diskSize: sized(o, 500*bytesize.MiB, 128*bytesize.MiB), rate: sized(o, 2000.0, 200), players: 10,
		}
	}
	return []trial{
		small("own-data", 3, fillAllDisks),
		small("other-program", 4, loseAllFreeSpace),
		small("stand-in", 4, fillBehindAStandIn),
	}
}

// fillAllDisks is the usual case, since replicas fill at the same rate.
func fillAllDisks(r *rig) {
	h := r.fillUp()
	h.worksWhileFull()
	head := r.wholeChain()[0]
	r.during("a failover on full disks", func() {
		r.kill(head)
		r.awaitReplaced(head)
		h.worksWhileFull()
		r.comeBack(head)
	})
	r.during("everything restarts on full disks", func() {
		r.kill(r.cluster.All()...)
		r.comeBack(r.cluster.All()...)
		h.worksWhileFull()
	})
	r.within("from the deletes to the next write", r.during("half of the data is deleted", h.deleteHalf), 2*time.Minute)
}

// loseAllFreeSpace has another program fill one disk to the last byte, and then all of them.
func loseAllFreeSpace(r *rig) {
	h := &hoard{rig: r}
	r.must(h.add(2 * int64(r.Shards)))
	victim := r.wholeChain()[0]
	r.note("one disk is filled", r.during("another program fills one disk", func() {
		r.takeFreeSpace(victim)
		r.awaitReplaced(victim)
		r.must(h.add(int64(r.Shards)))
		r.awaitWhole()
	}))
	r.during("it fills all disks, and the nodes restart", func() {
		nodes := r.cluster.Nodes()
		r.kill(nodes...)
		r.takeFreeSpace(nodes...)
		for _, p := range nodes {
			r.about(p, func(s *supervised) { s.held = false })
		}
		r.awaitWhole()
		h.worksWhileFull()
	})
	r.during("the other program's files are removed", func() {
		r.restore(r.cluster.Nodes()...)
		h.awaitRoom()
	})
}

// fillBehindAStandIn has the room end while a stand-in can flush nothing.
func fillBehindAStandIn(r *rig) {
	victim := r.wholeChain()[0]
	r.kill(victim)
	r.awaitReplaced(victim)
	h := r.fillUp()
	h.worksWhileFull()
	r.during("the missing node returns, and the stand-ins' logs go", func() {
		r.comeBack(victim)
		h.awaitRoom()
	})
}

func (r *rig) takeFreeSpace(nodes ...*process) {
	for _, p := range nodes {
		r.set(func(s *fault.Switches) { s.DiskTaken = s.DiskSize - diskuse.Allocated(p.Dir) }, p)
	}
}

const crateSize = 256 * bytesize.KiB

// hoard is numbered values, each in a partition of its own.
type hoard struct {
	*rig
	// next is the first number that has not been tried. Those below checked have been through worksWhileFull.
	next    atomic.Int64
	checked int64
	// refused is the crate whose write a full disk has turned away.
	refused int64
}

func crate(n int64) string { return "crate-" + strconv.FormatInt(n, 10) }

func putCrate(n int64) *catena.Txn {
	return catena.NewTxn(crate(n)).WithID(catena.NamedID("put")).Put("content", savedGame(crateSize))
}

func isDiskFull(err error) bool {
	e, failed := errors.AsType[*catena.Error](err)
	return failed && e.Reason == catena.ReasonDiskFull
}

// add writes so many crates, as fast as it can, and stops at the first error.
func (h *hoard) add(count int64) error {
	writes, failed := errgroup.WithContext(h.ctx)
	writes.SetLimit(32)
	for ; count > 0 && failed.Err() == nil; count-- {
		writes.Go(func() error {
			_, err := h.client.Commit(h.ctx, putCrate(h.next.Add(1)-1))
			return err
		})
	}
	return writes.Wait()
}

// fillUp writes until the disks are full and stay so.
func (r *rig) fillUp() *hoard {
	h := &hoard{rig: r}
	r.during("the disks fill up", func() {
		// A burst may be refused early, so the disks count as full only once they are so after a pause.
		err := h.add(1)
		for err == nil {
			if burst := h.add(2 * int64(r.diskSize/crateSize)); !isDiskFull(burst) {
				r.must(fmt.Errorf("writes of twice the disk's size ended with: %w", burst))
			}
			r.sleep(3 * time.Second)
			err = h.add(1)
		}
		if !isDiskFull(err) {
			r.must(err)
		}
	})
	for _, p := range r.cluster.Nodes() {
		used := diskuse.Allocated(p.Dir)
		r.say("%s uses %d%% of its disk", p.Name, 100*used/int64(r.diskSize))
		if used > int64(r.diskSize-bytesize.MiB) {
			r.must(fmt.Errorf("writes went on until %s had no free space", p.Name))
		}
	}
	return h
}

// worksWhileFull checks a refusal, and then all that a full disk must not stop.
func (h *hoard) worksWhileFull() {
	h.until("a write is refused", func() bool {
		h.refused = h.next.Add(1) - 1
		_, err := h.client.Commit(h.ctx, putCrate(h.refused))
		if !isDiskFull(err) {
			h.must(err)
		}
		return errors.Is(err, catena.ErrRetryable)
	})
	for range h.Shards {
		n := h.checked
		h.checked++
		stored, err := h.client.Get(h.ctx, crate(n), "content")
		h.must(err)
		replay, err := h.client.Commit(h.ctx, putCrate(n))
		h.must(err)
		if !bytes.Equal(stored.Bytes, savedGame(crateSize)) || !replay.Replay {
			h.must(fmt.Errorf("%s has %d bytes, and its write replays as %+v", crate(n), len(stored.Bytes), replay))
		}
		if _, err := h.client.Resolve(h.ctx, crate(n), catena.NamedID("never sent")); !errors.Is(err, catena.ErrRefused) {
			h.must(fmt.Errorf("resolving an unused ID gave: %w", err))
		}
		_, err = h.client.Commit(h.ctx, catena.NewTxn(crate(n)).Delete("nothing"))
		h.must(err)
	}
}

func (h *hoard) deleteHalf() {
	for n := range h.next.Load() / 2 {
		_, err := h.client.Commit(h.ctx, catena.NewTxn(crate(n)).Delete("content"))
		h.must(err)
	}
	h.awaitRoom()
}

// awaitRoom repeats the refused write, which must have had no effect, and whose ID must still be free.
// Its being a replay would not show that, since the client may send the repeat twice.
func (h *hoard) awaitRoom() {
	partition := crate(h.refused)
	contentAfter := func(what string, txn *catena.Txn) []byte {
		h.until(what+" is applied", func() bool {
			_, err := h.client.Commit(h.ctx, txn)
			if !isDiskFull(err) {
				h.must(err)
			}
			return err == nil
		})
		stored, err := h.client.Get(h.ctx, partition, "content")
		h.must(err)
		return stored.Bytes
	}
	if len(contentAfter("a write beside the refused one", catena.NewTxn(partition).Put("label", []byte("new")))) > 0 {
		h.must(errors.New("a write that was turned away had taken effect"))
	}
	if !bytes.Equal(contentAfter("the refused write", putCrate(h.refused)), savedGame(crateSize)) {
		h.must(errors.New("a write that was turned away had used up its ID"))
	}
}
