package control

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/catena/internal/backup/format"
	"example.com/catena/internal/backup/protocol"
	"example.com/catena/internal/backup/retry"
	"example.com/catena/internal/base/protocol/changes"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/release"
	"example.com/catena/internal/storage/store/record"
)

// Feed changes every shard's change feed, unless to is nil, and returns what each has then.
// Zero settings turn it off. Otherwise a Keep or a Size of zero stays as it is. It refuses settings that would drop what an archive lacks.
func (c *Cluster) Feed(ctx context.Context, to *changes.Settings) ([]changes.Reach, error) {
	if to == nil {
		now, err := c.surveyFeed(ctx)
		return now.reaches, err
	}
	// This takes every shard's answer, so it is asked only where it is needed.
	common := sync.OnceValues(func() (changes.Settings, error) {
		all, err := c.surveyFeed(ctx)
		return Widest(all.reaches), err
	})
	// A slot speaks for the whole cluster, so a shard that is down need not keep the others from freeing their disks.
	most := sync.OnceValue(func() feedSurvey {
		ctx, cancel := context.WithTimeout(ctx, glanceFor)
		defer cancel()
		answered, _ := c.surveyFeed(ctx)
		return answered
	})
	if to.Size > 0 && !to.On() {
		if now, err := common(); err != nil || !now.On() {
			return nil, cmp.Or(err, errors.New("the change feed is off; turn it on with --keep"))
		}
	}
	var reaches []changes.Reach
	// A range that leaves a shard later takes its feed along, so the tables name all shards that could lack one.
	if err := c.UntilAllKnown(func() (named int, err error) {
		if reaches, named, err = c.setFeedOfKnown(ctx, *to, common, most); err != nil {
			return 0, err
		}
		// A shard that was added meanwhile may have been offered a range with the old settings.
		err = c.Persist(ctx, func() error {
			status, err := c.Operator.Status(ctx)
			if err == nil {
				named = max(named, len(status.Shards))
			}
			return err
		})
		return named, err
	}); errors.Is(err, errGap) {
		return nil, err
	} else if err != nil {
		return nil, fmt.Errorf("%w\nSome shards may have the new settings and others not. Run the command again", err)
	}
	return reaches, nil
}

// MaxArchives bounds the slots that each shard stores.
const MaxArchives = 4

// Archives returns those that any shard keeps changes for, the one furthest behind first. Each has the latest time that a shard has heard.
func Archives(reaches []changes.Reach) (slots []changes.Slot) {
	times := map[changes.ArchiveID]int64{}
	for _, r := range reaches {
		for _, slot := range r.Archives {
			times[slot.Archive] = max(times[slot.Archive], slot.Time)
		}
	}
	for archive, time := range times {
		slots = append(slots, changes.Slot{Archive: archive, Time: time})
	}
	slices.SortFunc(slots, func(a, b changes.Slot) int {
		return cmp.Or(cmp.Compare(a.Time, b.Time), cmp.Compare(a.Archive, b.Archive))
	})
	return slots
}

// ReleaseArchive has every shard stop keeping changes for an archive, until its command runs again. It reports whether any did.
func (c *Cluster) ReleaseArchive(ctx context.Context, archive changes.ArchiveID) (held bool, _ error) {
	if archive == changes.Unnamed {
		archive = ""
	} else if !format.ArchiveIDs.Has(string(archive)) {
		return false, fmt.Errorf("%q is not the ID of an archive; `catena feed` lists them", string(archive))
	}
	if err := c.Newest().Level.Allows("releasing one archive", release.Level3); err != nil {
		return false, fmt.Errorf("%w\nUntil then, `catena feed --keep 1s` gives up what all archives lack", err)
	}
	var found atomic.Bool
	err := c.UntilAllKnown(func() (int, error) {
		named := make([]int, c.Shards)
		err := c.EachShard(ctx, func(ctx context.Context, client *http.Client, shard cluster.ShardID) error {
			var before changes.Reach
			if err := c.PostAt(ctx, client, changes.SettingsPath, shard, nil, &before); err != nil {
				return err
			} else if slices.ContainsFunc(before.Archives, func(s changes.Slot) bool { return s.Archive == archive }) {
				found.Store(true)
			}
			var after protocol.RestoreAnswer
			err := c.Post(ctx, client, shard, record.EncodeStep(&record.SetSlot{Slot: changes.Slot{Archive: archive}}, time.Now()), &after)
			named[shard] = after.Shards
			return err
		})
		return slices.Max(named), err
	})
	if err == nil {
		c.tellNodes(ctx, protocol.Reminder{ReleasedArchive: archive})
	}
	return found.Load(), err
}

var errGap = errors.New("would get a gap")

// feedSurvey is what the shards that have answered have.
type feedSurvey struct {
	reaches []changes.Reach
	// now is by the latest of all clocks, so one that is wrong can only cause a refusal.
	now int64
}

// checkSpares fails if settings that keep less would drop what an archive lacks, going by these shards and the one that is to take them.
// Below level 3 there is no release, so a shorter Keep stands for one.
func (s feedSurvey) checkSpares(own *changes.Standing, next changes.Settings, level release.Level) error {
	archives := Archives(append(slices.Clip(s.reaches), own.Reach))
	if len(archives) == 0 || next.On() && (archives[0].Time >= max(s.now, own.Time)-next.Keep.Milliseconds() || level < release.Level3) {
		return nil
	}
	first := archives[0]
	return retry.Final(fmt.Errorf("%v lacks any changes after %s, and %w; to give them up, stop its `catena backup --follow`, and run `%s`",
		first.Archive, format.LastInstant(first.Time), errGap, first.Archive.ReleaseCommand()))
}

// usualFeedSize is the Size of a feed that has never been given one.
const usualFeedSize = 8 << 30

// Widest returns the settings that keep all that any shard keeps.
func Widest(reaches []changes.Reach) (s changes.Settings) {
	for _, r := range reaches {
		s = changes.Settings{Keep: max(s.Keep, r.Keep), KeepValues: max(s.KeepValues, r.KeepValues), Size: max(s.Size, r.Size)}
	}
	return s
}

// surveyFeed shows a shard that has neither a feed nor a range with the others' settings, which come with its first range.
func (c *Cluster) surveyFeed(ctx context.Context) (feedSurvey, error) {
	reaches, times := make([]changes.Reach, c.Shards), make([]int64, c.Shards)
	err := c.EachShard(ctx, func(ctx context.Context, client *http.Client, shard cluster.ShardID) error {
		var now changes.Standing
		err := c.PostAt(ctx, client, changes.SettingsPath, shard, nil, &now)
		reaches[shard], times[shard] = now.Reach, now.Time
		return err
	})
	common, owners := Widest(reaches), c.Owners()
	for i := range reaches {
		if !reaches[i].On() && len(owners.RangesOf(cluster.ShardID(i), cluster.AllHashes)) == 0 {
			reaches[i].Settings = common
		}
	}
	return feedSurvey{reaches, max(slices.Max(times), time.Now().UnixMilli())}, err
}

// setFeedOfKnown also returns the number of shards, going by their range tables once they have the settings.
// A shard without a feed takes from common what to leaves open. None keeps less before most has been checked.
func (c *Cluster) setFeedOfKnown(ctx context.Context, to changes.Settings, common func() (changes.Settings, error), most func() feedSurvey) ([]changes.Reach, int, error) {
	reaches, named := make([]changes.Reach, c.Shards), make([]int, c.Shards)
	err := c.EachShard(ctx, func(ctx context.Context, client *http.Client, shard cluster.ShardID) error {
		var now changes.Standing
		if err := c.PostAt(ctx, client, changes.SettingsPath, shard, nil, &now); err != nil {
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
		if next.Keep < now.Keep {
			if err := most().checkSpares(&now, next, c.Newest().Level); err != nil {
				return err
			}
		}
		path := fmt.Sprintf("%s?epoch=%d&seq=%d", changes.SettingsPath, now.At.Epoch, now.At.Seq)
		if err := c.PostAt(ctx, client, path, shard, next.Append(nil), &reaches[shard]); err != nil {
			return err
		}
		var after protocol.RestoreAnswer
		err := c.Post(ctx, client, shard, nil, &after)
		named[shard] = after.Shards
		return err
	})
	return reaches, slices.Max(named), err
}
