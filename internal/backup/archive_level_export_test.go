package backup

import (
	"context"

	"example.com/catena/internal/base/changes"
)

// GatherAsLastRelease asks for what follows an archive of one shard, as the command of release 0.6.0 does.
func (c *Cluster) GatherAsLastRelease(ctx context.Context, a *Archive, head string) error {
	last, err := a.lastEntry(ctx)
	if err == nil {
		_, err = c.runJob(ctx, head, &job{Gather: &gatherJob{Places: []changes.Place{last.Places[0].Place}}}, new([]byte))
	}
	return err
}
