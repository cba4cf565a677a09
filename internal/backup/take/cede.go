package take

import (
	"context"
	"errors"
	"fmt"

	"example.com/catena/internal/backup/control"
	"example.com/catena/internal/base/protocol/cluster"
)

var (
	errHasCeded  = errors.New("this cluster has ceded its place, and serves no call; retire it, or if it is to go on, stop the other for good, run `catena thaw --take-back`, and archive it into a new target")
	errTakenBack = errors.New("this cluster has been taken back from that promotion, and needs a new target")
)

// cedeTo is for the command of an archive that a promotion has closed. It returns what has come of it, which is never nil.
func cedeTo(ctx context.Context, c *control.Cluster, promotion cluster.Promotion) error {
	switch ceded, err := c.Cede(ctx, promotion); {
	case err != nil:
		return fmt.Errorf("this cluster may still take writes, so freeze and retire it, or if it is to go on, stop the other for good and archive this one into a new target: it has not ceded: %w", err)
	case ceded:
		return errHasCeded
	}
	return errTakenBack
}
