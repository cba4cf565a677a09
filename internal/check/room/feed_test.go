package room

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"example.com/catena"
	"example.com/catena/internal/admin"
	"example.com/catena/internal/cli/launch"
)

const feedDisk, feedSave = 300 * mib, mib / 2

func startWithFeed(t *testing.T) *rig {
	r := start(t, launch.Settings{Nodes: 3, Shards: 1}, feedDisk)
	r.command(patience, "feed", "--keep", "1h")
	return r
}

func numberedSave(n int) []byte {
	save := make([]byte, feedSave)
	_, _ = rand.NewChaCha8([32]byte{byte(n), byte(n >> 8)}).Read(save)
	return save
}

func (r *rig) replaceSave(n int) error {
	_, err := r.client.Commit(r.Context(), catena.NewTxn("p").Put("save", numberedSave(n)))
	return err
}

// One save is replaced until its history would have filled the disks, in bursts that the feed has time to make room for.
func TestTheChangeFeedGivesWayBeforeAnyWriteIsRefused(t *testing.T) {
	const saves, burst = feedDisk / feedSave, 30
	r := startWithFeed(t)
	for n := range saves {
		if r.must(r.replaceSave(n)); n%burst == 0 {
			time.Sleep(time.Second)
			r.eventually("the feed has made room", func() bool {
				return !slices.ContainsFunc(r.status().Nodes, func(n admin.Node) bool { return n.Disk.Room < feedDisk/4 })
			})
		}
	}
	// Only the large values had to go.
	if changes, err := r.changesOfSave(); err != nil || len(changes) != saves {
		t.Errorf("the feed has %d of %d saves: %v", len(changes), saves, err)
	}
}

// Its history would fill the disks twice over, and comes so fast that a disk may be full for a moment.
func TestTheChangeFeedGivesWayToWrites(t *testing.T) {
	const saves = 2 * feedDisk / feedSave
	r := startWithFeed(t)
	replace := func(n int) {
		r.eventually("the save is taken", func() bool {
			err := r.replaceSave(n)
			if e, failed := errors.AsType[*catena.Error](err); !failed || e.Reason != catena.ReasonDiskFull {
				r.must(err)
			}
			return err == nil
		})
	}
	for n := range saves {
		replace(n)
	}
	r.eventually("the feed keeps a save again", func() bool {
		replace(saves)
		changes, err := r.changesOfSave()
		if errors.Is(err, catena.ErrTooOld) {
			return false
		}
		r.must(err)
		if len(changes) == 0 || len(changes[len(changes)-1].Bytes) == 0 {
			return false
		}
		if !bytes.Equal(changes[len(changes)-1].Bytes, numberedSave(saves)) {
			t.Error("the feed ends with another save")
		}
		return true
	})
}

func (r *rig) changesOfSave() (changes []catena.Change, _ error) {
	feed, err := r.client.Changes(r.Context(), catena.FromOldest(), nil)
	r.must(err)
	defer feed.Close()
	for err == nil && !feed.CaughtUp() {
		var transactions []catena.Transaction
		transactions, err = feed.Next(r.Context())
		for _, transaction := range transactions {
			changes = append(changes, transaction.Changes...)
		}
	}
	return changes, err
}
