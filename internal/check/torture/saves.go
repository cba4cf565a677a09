package torture

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/catena"
	"example.com/catena/internal/base/sleep"
	"example.com/catena/internal/base/text/bytesize"
	"example.com/catena/internal/check/testcluster"
	"example.com/catena/internal/cli/launch"
)

// savesThroughPowerLosses has one replica, so that no other copy can make up for a value that a draft or a reused file has lost.
func savesThroughPowerLosses() trial {
	return trial{
		name: "saves", Settings: launch.Settings{Nodes: 1, Replicas: 1, Shards: 2}, memory: 256 * bytesize.MiB,
		realms: 10, rate: 500, volatile: true, script: saveAndCutPower,
	}
}

func saveAndCutPower(r *rig) {
	const saversInShard, cuts = 4, 4
	var done atomic.Bool
	defer done.Store(true)
	savers, ctx := errgroup.WithContext(r.ctx)
	for _, partition := range testcluster.PartitionsByShard("saves-", r.Shards) {
		for id := range saversInShard {
			s := &saver{client: r.client, partition: partition, id: id}
			savers.Go(func() error { return s.run(ctx, &done) })
		}
	}
	r.until("the node keeps dead files", func() bool {
		_, err := os.Stat(filepath.Join(r.cluster.Nodes()[0].Dir, "spare"))
		return err == nil || ctx.Err() != nil
	})
	for cut := 0; cut < cuts && ctx.Err() == nil; cut++ {
		r.sleep(r.between(time.Second, 2*time.Second))
		r.blackout("power loss among saves", cut%2 == 1, func() {})
	}
	done.Store(true)
	r.must(savers.Wait())
}

// saver overwrites its slots in turn, and first requires of each the last save that was acknowledged.
type saver struct {
	client    *catena.Client
	partition string
	id        int
}

const saveSlots = 100

func (s *saver) key(n int) string { return fmt.Sprint(s.id, "/", n%saveSlots) }

func (s *saver) content(n int) []byte {
	random := rand.NewChaCha8([32]byte{byte(s.id), byte(n), byte(n >> 8), byte(n >> 16)})
	b := make([]byte, 40<<10+random.Uint64()%(100<<10))
	_, _ = random.Read(b) // it never fails
	return b
}

func (s *saver) run(ctx context.Context, done *atomic.Bool) error {
	n := 0
	for ; !done.Load() && sleep.For(ctx, 5*time.Millisecond); n++ {
		if err := s.check(ctx, n-saveSlots); err != nil {
			return err
		}
		txn := catena.NewTxn(s.partition).Put(s.key(n), s.content(n))
		if err := untilDecided(ctx, func() error { _, err := s.client.Commit(ctx, txn); return err }); err != nil {
			return err
		}
	}
	for last := n - saveSlots; last < n; last++ {
		if err := s.check(ctx, last); err != nil {
			return err
		}
	}
	return nil
}

func (s *saver) check(ctx context.Context, n int) error {
	if n < 0 {
		return nil
	}
	return untilDecided(ctx, func() error {
		got, err := s.client.Get(ctx, s.partition, s.key(n))
		if err == nil && !bytes.Equal(got.Bytes, s.content(n)) {
			return fmt.Errorf("%s in %s is not the save that was acknowledged last", s.key(n), s.partition)
		}
		return err
	})
}

func untilDecided(ctx context.Context, call func() error) error {
	for {
		err := call()
		if !errors.Is(err, catena.ErrRetryable) && !errors.Is(err, catena.ErrUnknown) || !sleep.For(ctx, 10*time.Millisecond) {
			return err
		}
	}
}
