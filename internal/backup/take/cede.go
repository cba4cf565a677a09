package take

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"example.com/catena/internal/backup/control"
	"example.com/catena/internal/backup/format"
	"example.com/catena/internal/backup/retry"
	"example.com/catena/internal/base/sleep"
)

var (
	errHasCeded  = errors.New("this cluster has ceded its place, and serves no call; retire it, or if it is to go on, stop the other for good, run `catena thaw --take-back`, and archive it into a new target")
	errTakenBack = errors.New("this cluster has been taken back from that promotion, and needs a new target")
)

// cedeTo is for the command of an archive that a promotion has closed. Nothing else closes a cluster that the promotion
// could not reach, so it goes on until it has an answer or ctx ends. It returns what has come of it, which is never nil.
func cedeTo(ctx context.Context, c *control.Cluster, closed format.ClosedError, notes io.Writer) error {
	trouble := retry.Complainer{Notes: notes}
	for {
		// An interruption lets the attempt end.
		ceded, err := c.Cede(context.WithoutCancel(ctx), closed.Promotion())
		if err == nil && !ceded {
			err = c.ForgetStandbys(ctx, closed.Archive())
		}
		switch {
		case err == nil && ceded:
			return errHasCeded
		case err == nil:
			return errTakenBack
		case retry.IsMarkedFinal(err) || ctx.Err() != nil:
			return fmt.Errorf("this cluster may still take writes, so freeze and retire it, or if it is to go on, stop the other for good and archive this one into a new target: it has not ceded: %w", err)
		default:
			trouble.Say(fmt.Sprintf("%v, and this command goes on until the cluster has ceded its place", closed), err)
			sleep.For(ctx, cedeAgain)
		}
	}
}

const cedeAgain = 100 * time.Millisecond
