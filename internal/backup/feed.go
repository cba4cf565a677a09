package backup

import (
	"context"
	"fmt"
	"net/http"
	"slices"

	"example.com/catena/internal/base/changes"
	"example.com/catena/internal/base/cluster"
	"example.com/catena/internal/base/release"
)

// Feed gives every shard's change feed new settings, unless those are nil, and returns what each has then.
func (c *Cluster) Feed(ctx context.Context, to *changes.Settings) ([]changes.Reach, error) {
	if err := c.newest().Level.Allows("the change feed", release.Level1); err != nil {
		return nil, err
	}
	var body []byte
	if to != nil {
		body = to.Append(nil)
	}
	var reaches []changes.Reach
	// A range that leaves a shard later takes its feed along, so the tables name all shards that could lack one.
	err := c.untilAllKnown(func() (named int, err error) {
		reaches, named, err = c.feedOfKnown(ctx, body)
		return named, err
	})
	if err != nil && to != nil {
		err = fmt.Errorf("%w\nSome shards may have the new settings and others not. Run the command again", err)
	}
	return reaches, err
}

// feedOfKnown also returns the number of shards, going by their range tables once they have the settings.
func (c *Cluster) feedOfKnown(ctx context.Context, body []byte) ([]changes.Reach, int, error) {
	reaches, named := make([]changes.Reach, c.Shards), make([]int, c.Shards)
	err := c.eachShard(ctx, func(ctx context.Context, client *http.Client, shard cluster.ShardID) error {
		if err := c.postAt(ctx, client, changes.SettingsPath, shard, body, &reaches[shard]); err != nil || body == nil {
			return err
		}
		var after restoreAnswer
		err := c.post(ctx, client, shard, nil, &after)
		named[shard] = after.Shards
		return err
	})
	return reaches, slices.Max(named), err
}
