package restore

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"

	"example.com/catena/internal/backup/protocol"
	"example.com/catena/internal/backup/retry"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/storage/store/record"
)

// cessions returns all that the rivals' shards have shown.
func (q *inquiry) cessions() (all cluster.Cessions) {
	for _, other := range q.rivals {
		for _, answer := range other.frozen {
			all = all.Join(answer.Cessions)
		}
	}
	return all
}

// promotionOf goes on with one that is seen to stand. Any other may have been taken back, so it returns a new one otherwise.
func (q *inquiry) promotionOf(heir cluster.ID) cluster.Promotion {
	if standing, found := promotionIn(q.cessions(), heir); found {
		return standing
	}
	return cluster.NewPromotion(heir)
}

func promotionIn(c cluster.Cessions, heir cluster.ID) (_ cluster.Promotion, found bool) {
	for _, promotion := range c.Standing() {
		if promotion.Heir() == heir {
			return promotion, true
		}
	}
	return "", false
}

// errCededMeanwhile calls for a new inquiry. The shard takes no more writes, but may have taken some.
var errCededMeanwhile = errors.New("it has ceded to this standby, and has had another switch since this command looked")

// checkUnopened looks again at a standby that had yet to open, since its opening is no switch.
func (c rival) checkUnopened(ctx context.Context) error {
	for _, seen := range c.frozen {
		if seen.Stage != record.Restoring {
			continue
		}
		again := rival{Cluster: c.Cluster, frozen: map[cluster.ShardID]protocol.RestoreAnswer{}}
		if err := again.checkFrozen(ctx); errors.Is(err, errWritable) {
			return fmt.Errorf("another standby has opened since this command looked, and %w; stop it first", err)
		}
		break
	}
	return nil
}

// cede makes final the freezes that the inquiry saw. It fails if any shard may have taken a write since, or has ceded to another.
func (c rival) cede(ctx context.Context, to cluster.Promotion, notes io.Writer) error {
	if err := c.checkUnopened(ctx); err != nil {
		return err
	} else if c.MayCede() != nil || len(c.frozen) == 0 && !c.TakesCessions() {
		return nil
	}
	err := c.EachShard(ctx, func(ctx context.Context, client *http.Client, shard cluster.ShardID) error {
		seen, frozen := c.frozen[shard]
		if !frozen || slices.Contains(seen.Cessions.Standing(), to) {
			return nil
		}
		now := seen
		if err := c.SwitchShard(ctx, client, shard, record.Switch{Kind: record.NoteCessions, Cessions: cluster.Cessions{{To: to}}}, &now); err != nil {
			return err
		} else if slices.Contains(now.Cessions.Standing(), to) && now.Switches == seen.Switches+1 {
			return nil
		} else if _, stands := promotionIn(now.Cessions, to.Heir()); stands {
			return retry.Final(errCededMeanwhile)
		}
		return retry.Final(errors.New("it has been thawed, frozen anew or given to another standby since this command looked"))
	})
	if err != nil {
		return fmt.Errorf("cluster %s has not ceded its place: %w\nIt may serve no call all the same. Run this command again, or give the promotion up there with `catena thaw`, which says if it needs --take-back", c.ID, err)
	}
	if err := c.StoreCession(ctx, to); err != nil {
		return fmt.Errorf("%d of the %d shards of cluster %s have ceded their place, but %w", len(c.frozen), c.Shards, c.ID, err)
	}
	fmt.Fprintf(notes, "cluster %s has ceded its place: %d of its %d shards serve no call until `catena thaw --take-back`\n", c.ID, len(c.frozen), c.Shards)
	if len(c.frozen) < c.Shards {
		fmt.Fprintln(notes, "the others close when they hear from its membership service")
	}
	return nil
}
