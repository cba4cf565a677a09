package restore

import (
	"context"
	"errors"
	"sync"

	"example.com/catena/internal/admin"
	"example.com/catena/internal/backup/control"
	"example.com/catena/internal/backup/retry"
	"example.com/catena/internal/base/sleep"
)

// announce keeps the archived cluster aware of its standby, so that it does not serve after a restart before it knows whether it was replaced.
// It does not rest, since a rebuild or an operator may make that cluster forget. The first attempt is over once tried is closed.
func (r *replay) announce(ctx context.Context) (tried <-chan struct{}, stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	first := make(chan struct{})
	var announcing sync.WaitGroup
	announcing.Go(func() {
		trouble, endFirst := retry.Complainer{Notes: r.Progress}, sync.OnceFunc(func() { close(first) })
		for again := true; again; again = sleep.For(ctx, retry.ComplainEvery) {
			if err := r.announceOnce(ctx); err == nil {
				trouble.Over("the old cluster knows of this standby")
			} else if ctx.Err() == nil {
				trouble.Say("the old cluster may not know of this standby, and would then serve at once after a restart", err)
			}
			endFirst()
		}
	})
	return first, func() { cancel(); announcing.Wait() }
}

func (r *replay) announceOnce(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, retry.ComplainEvery)
	defer cancel()
	last, err := r.archive.LastEntry(ctx)
	if err != nil || len(last.Heirs) > 0 {
		return err
	} else if len(last.Servers) == 0 {
		return errors.New("its addresses are not in the archive's last entry")
	}
	operator := admin.NewPinnedClient(r.Network, last.Servers, r.archive.Cluster)
	defer operator.Close()
	old, err := control.Connect(ctx, r.Network, operator, 0)
	if err != nil {
		return err
	}
	return old.NoteStandby(ctx, r.archive.ID)
}
