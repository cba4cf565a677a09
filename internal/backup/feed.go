package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"

	"example.com/catena/internal/base/changes"
	"example.com/catena/internal/base/cluster"
	"example.com/catena/internal/base/release"
)

// Feed changes every shard's change feed, unless to is nil, and returns what each has then.
// Zero settings turn it off. Otherwise a Keep or a Size of zero stays as it is.
func (c *Cluster) Feed(ctx context.Context, to *changes.Settings) ([]changes.Reach, error) {
	if err := c.newest().Level.Allows("the change feed", release.Level1); err != nil {
		return nil, err
	}
	if to == nil {
		return c.readFeed(ctx)
	}
	// This takes every shard's answer, so it is asked only where it is needed.
	common := sync.OnceValues(func() (changes.Settings, error) {
		reaches, err := c.readFeed(ctx)
		return widest(reaches), err
	})
	if to.Size > 0 && !to.On() {
		if now, err := common(); err != nil || !now.On() {
			return nil, cmp.Or(err, errors.New("the change feed is off; turn it on with --keep"))
		}
	}
	var reaches []changes.Reach
	// A range that leaves a shard later takes its feed along, so the tables name all shards that could lack one.
	if err := c.untilAllKnown(func() (named int, err error) {
		if reaches, named, err = c.setFeedOfKnown(ctx, *to, common); err != nil {
			return 0, err
		}
		// A shard that was added meanwhile may have been offered a range with the old settings.
		err = c.persist(ctx, func() error {
			status, err := c.operator.Status(ctx)
			if err == nil {
				named = max(named, len(status.Shards))
			}
			return err
		})
		return named, err
	}); err != nil {
		return nil, fmt.Errorf("%w\nSome shards may have the new settings and others not. Run the command again", err)
	}
	return reaches, nil
}

// usualFeedSize is the Size of a feed that has never been given one.
const usualFeedSize = 8 << 30

// widest returns the settings that keep all that any shard keeps.
func widest(reaches []changes.Reach) (s changes.Settings) {
	for _, r := range reaches {
		s = changes.Settings{Keep: max(s.Keep, r.Keep), KeepValues: max(s.KeepValues, r.KeepValues), Size: max(s.Size, r.Size)}
	}
	return s
}

// readFeed shows a shard that has neither a feed nor a range with the others' settings, which come with its first range.
func (c *Cluster) readFeed(ctx context.Context) ([]changes.Reach, error) {
	reaches := make([]changes.Reach, c.Shards)
	err := c.eachShard(ctx, func(ctx context.Context, client *http.Client, shard cluster.ShardID) error {
		return c.postAt(ctx, client, changes.SettingsPath, shard, nil, &reaches[shard])
	})
	common, owners := widest(reaches), c.owners()
	for i := range reaches {
		if !reaches[i].On() && len(owners.RangesOf(cluster.ShardID(i), cluster.AllHashes)) == 0 {
			reaches[i].Settings = common
		}
	}
	return reaches, err
}

// setFeedOfKnown also returns the number of shards, going by their range tables once they have the settings.
// A shard without a feed takes from common what to leaves open.
func (c *Cluster) setFeedOfKnown(ctx context.Context, to changes.Settings, common func() (changes.Settings, error)) ([]changes.Reach, int, error) {
	reaches, named := make([]changes.Reach, c.Shards), make([]int, c.Shards)
	err := c.eachShard(ctx, func(ctx context.Context, client *http.Client, shard cluster.ShardID) error {
		var now changes.Standing
		if err := c.postAt(ctx, client, changes.SettingsPath, shard, nil, &now); err != nil {
			return err
		}
		var next changes.Settings
		if to != next {
			if !now.On() {
				var err error
				if now.Settings, err = common(); err != nil {
					return err
				}
			}
			keep := cmp.Or(to.Keep, now.Keep)
			next = changes.Settings{Keep: keep, KeepValues: keep, Size: cmp.Or(to.Size, now.Size, usualFeedSize)}
		}
		path := fmt.Sprintf("%s?epoch=%d&seq=%d", changes.SettingsPath, now.At.Epoch, now.At.Seq)
		if err := c.postAt(ctx, client, path, shard, next.Append(nil), &reaches[shard]); err != nil {
			return err
		}
		var after restoreAnswer
		err := c.post(ctx, client, shard, nil, &after)
		named[shard] = after.Shards
		return err
	})
	return reaches, slices.Max(named), err
}
