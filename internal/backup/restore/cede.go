package restore

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"

	"example.com/catena/internal/backup/retry"
	"example.com/catena/internal/base/cluster"
	"example.com/catena/internal/storage/store"
)

// cede makes final the freezes that the inquiry saw. It fails if any shard may have taken a write since.
func (c rival) cede(ctx context.Context, notes io.Writer) error {
	if c.MayCede() != nil || len(c.frozen) == 0 {
		return nil
	}
	err := c.EachShard(ctx, func(ctx context.Context, client *http.Client, shard cluster.ShardID) error {
		seen, frozen := c.frozen[shard]
		if !frozen || seen.Ceded {
			return nil
		}
		now := seen
		if err := c.SwitchShard(ctx, client, shard, store.Cede, &now); err != nil {
			return err
		} else if !now.Ceded || now.Switches != seen.Switches+1 {
			return retry.Final(errors.New("it has been thawed or frozen anew since this command looked"))
		}
		return nil
	})
	if err != nil {
		return fmt.Errorf("cluster %s has not ceded its place: %w\nSome of its shards may serve no call. Run this command again, or give the promotion up with `catena thaw --take-back` there", c.ID, err)
	}
	fmt.Fprintf(notes, "cluster %s has ceded its place: %d of its %d shards serve no call until `catena thaw --take-back`\n", c.ID, len(c.frozen), c.Shards)
	return nil
}
