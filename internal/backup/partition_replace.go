package backup

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/catena/internal/base/cluster"
	"example.com/catena/internal/base/progress"
	"example.com/catena/internal/base/wire"
	"example.com/catena/internal/storage/store"
)

func (r *rewinder) replace(ctx context.Context) error {
	wasLocked := r.lockedNow != 0
	err := r.lock(ctx)
	if err != nil && r.ticket != 0 && r.As == "" && !wasLocked && r.send(context.WithoutCancel(ctx), new(store.Rewrite), true) == nil {
		return fmt.Errorf("%w\nThe partition is open, and as it was", err)
	}
	if err == nil {
		err = r.fill(ctx)
	}
	if err != nil {
		return fmt.Errorf("%w\nThe partition may be closed until the same command has succeeded", err)
	}
	return nil
}

// lock returns once the partition's last change is known.
func (r *rewinder) lock(ctx context.Context) error {
	err := r.persist(ctx, func() error {
		// An attempt that arrives late must not pass for the one that the next steps follow.
		ticket := store.FirstLockTicket + rand.N(store.FirstLockTicket/2)
		err := r.postRewrite(ctx, &store.Rewrite{Ticket: ticket})
		if err == nil {
			r.ticket = ticket
		}
		return err
	})
	if err == nil {
		// The shard takes this once the commits that were under way have settled.
		err = r.send(ctx, new(store.Rewrite), false)
	}
	if err != nil || r.As != "" {
		return err
	}
	// Repeating that step changes nothing, but ends the wait for a lock that is gone.
	last := &store.Rewrite{After: r.ticket - 1, Ticket: r.ticket}
	return r.scanUntil(ctx, func(int) (bool, error) {
		return r.lockedNow == r.ticket, r.persist(ctx, func() error { return r.postRewrite(ctx, last) })
	})
}

func (r *rewinder) fill(ctx context.Context) error {
	var sent atomic.Int64
	total := r.forgotten.size + r.kept.size + r.state.size
	defer progress.Show(r.notes, func() string {
		return fmt.Sprintf("the partition is closed; restored %d%%", min(100*sent.Load()/max(total, 1), 100))
	})()
	// Each step waits for the one before, so the next is made ready meanwhile.
	ready, ticket := make(chan []byte, 1), r.ticket
	sender, sending := errgroup.WithContext(ctx)
	sender.Go(func() error {
		for payload := range ready {
			if err := r.persist(sending, func() error { return r.postEncoded(sending, payload) }); err != nil {
				return err
			}
			r.ticket++
		}
		return nil
	})
	send := func(step *store.Rewrite, size int) error {
		sent.Add(int64(size))
		step.Partition, step.After, step.Ticket, ticket = r.into(), ticket, ticket+1, ticket+1
		select {
		case ready <- store.EncodeStepIn(make([]byte, size+2*wire.MaxPartition), step, time.Now()):
			return nil
		case <-sending.Done():
			return context.Cause(sending)
		}
	}
	err := send(&store.Rewrite{Effects: store.Effects{Prefixes: [][]byte{nil}}}, 0)
	for _, steps := range []*stepSpool{&r.forgotten, &r.kept, &r.state} {
		if err == nil {
			err = steps.eachStep(send)
		}
	}
	close(ready)
	if err := cmp.Or(sender.Wait(), err); err != nil {
		return err
	}
	return r.send(ctx, new(store.Rewrite), true)
}

func (r *rewinder) send(ctx context.Context, step *store.Rewrite, last bool) error {
	if step.After, step.Ticket = r.ticket, r.ticket+1; last {
		step.Ticket = 0
	}
	err := r.persist(ctx, func() error { return r.postRewrite(ctx, step) })
	if err == nil {
		r.ticket = step.Ticket
	}
	return err
}

func (r *rewinder) into() []byte { return []byte(cmp.Or(r.As, r.Partition)) }

func (r *rewinder) postRewrite(ctx context.Context, step *store.Rewrite) error {
	step.Partition = r.into()
	return r.postEncoded(ctx, store.EncodeStep(step, time.Now()))
}

func (r *rewinder) postEncoded(ctx context.Context, step []byte) error {
	shard := r.owners().Locate(cluster.HashOfBytes(r.into()))
	if err := r.post(ctx, r.http, shard, step, new(restoreAnswer)); err != nil {
		return fmt.Errorf("shard %d: %w", shard, err)
	}
	return nil
}
