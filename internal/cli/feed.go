package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/dustin/go-humanize"

	"example.com/catena/internal/backup/control"
	"example.com/catena/internal/base/protocol/changes"
	"example.com/catena/internal/base/text/bytesize"
)

const (
	leastFeedKeep = time.Second
	leastFeedSize = 1 << 20
)

type feedCommand struct {
	Keep    *time.Duration    `env:"-" xor:"off" placeholder:"DURATION" help:"Turn the feed on, and keep changes for this long, such as 4h."`
	Size    *bytesize.Size    `env:"-" placeholder:"SIZE" help:"The most that each shard keeps of changes, and of their values of 4 KiB or more too (default: as it is, or 8GiB at first)."`
	Off     bool              `env:"-" xor:"off" help:"Turn the feed off, and drop all that it has. Release any archive first."`
	Release changes.ArchiveID `env:"-" placeholder:"ID" help:"Stop keeping the changes that this archive lacks, which may leave it with a gap. Stop its command first."`
	JSON    bool              `env:"-" name:"json" help:"Print each shard's figures as JSON."`

	clusterFlags `embed:""`
}

// settings returns nil if the command only asks. Those that it was not given are zero.
func (c *feedCommand) settings() (*changes.Settings, error) {
	switch {
	case c.Off && c.Size != nil:
		return nil, errors.New("--off takes no --size")
	case c.Keep != nil && *c.Keep < leastFeedKeep:
		return nil, fmt.Errorf("--keep must be at least %v; to turn the feed off, use --off", leastFeedKeep)
	case c.Size != nil && *c.Size < leastFeedSize:
		return nil, fmt.Errorf("--size must be at least %v", bytesize.Size(leastFeedSize))
	case c.Keep == nil && c.Size == nil && !c.Off:
		return nil, nil
	}
	return &changes.Settings{Keep: *cmp.Or(c.Keep, new(time.Duration)), Size: int64(*cmp.Or(c.Size, new(bytesize.Size)))}, nil
}

func (c *feedCommand) Run(ctx context.Context, console *Console) error {
	settings, err := c.settings()
	if err != nil {
		return usage(err)
	}
	return c.withHeads(ctx, func(heads *control.Cluster) error {
		if c.Release != "" {
			if held, err := heads.ReleaseArchive(ctx, c.Release); err != nil {
				return err
			} else if !held {
				console.note("catena: warning: no shard kept changes for %v", c.Release)
			}
			if err := heads.ForgetStandbys(ctx, string(c.Release)); err != nil {
				return err
			}
		}
		reaches, err := heads.Feed(ctx, settings)
		switch {
		case err != nil:
			return err
		case c.JSON:
			return console.printJSON(reaches)
		}
		describeFeed(console, reaches)
		for _, slot := range control.Archives(reaches) {
			console.confirm("it keeps every change since %s for %v, whatever the size, until `%s`", feedTime(slot.Time), slot.Archive, slot.Archive.ReleaseCommand())
		}
		for _, id := range heads.Newest().Standbys {
			if archive := changes.ArchiveID(id); archive != c.Release {
				console.confirm("%v has a standby, so after a restart the cluster waits for its archiver, until `%s`", archive, archive.ReleaseCommand())
			}
		}
		return nil
	})
}

func feedTime(millis int64) string {
	return time.UnixMilli(millis).UTC().Format("2006-01-02T15:04:05.000Z")
}

// describeFeed prints a line for each set of shards with the same settings. Only an interrupted command leaves several.
func describeFeed(console *Console, reaches []changes.Reach) {
	type sum struct {
		changes.Reach
		shards int
	}
	sums := map[changes.Settings]sum{}
	for _, r := range reaches {
		s := sums[r.Settings]
		sums[r.Settings] = sum{changes.Reach{Settings: r.Settings, Since: max(s.Since, r.Since), Bytes: s.Bytes + r.Bytes + r.ValueBytes}, s.shards + 1}
	}
	for _, s := range slices.SortedFunc(maps.Values(sums), func(a, b sum) int { return b.shards - a.shards }) {
		if !s.On() {
			console.confirm("the change feed is off in %d of %d shards", s.shards, len(reaches))
			continue
		}
		console.confirm("the change feed is on in %d of %d shards: it keeps %v, and in a shard up to %v each of changes and of their large values\nit has every change since %s, in %s for each copy",
			s.shards, len(reaches), s.Keep, bytesize.Size(s.Size), feedTime(s.Since), humanize.IBytes(uint64(s.Bytes)))
	}
}
