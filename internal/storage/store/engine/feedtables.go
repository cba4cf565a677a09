package engine

import (
	"bytes"
	"slices"

	"example.com/catena/internal/storage/store/disk"
	"example.com/catena/internal/storage/store/feed"
)

// writeFeed adds a memtable's records to its flush, and the large values that its rows no longer have.
func (w *flushWriter) writeFeed(b batch, g *Memtable) error {
	if !w.inline {
		g.Tail.Values(g.Feed, g.Meta.Feed.KeptValues(), w.packs.Keep)
	}
	return g.Tail.Tables(g.Feed, g.Meta.Feed.Floors.Records, b.FileRoom(), b.writeApart)
}

// feedStored takes the feed's state on disk, at a start and after each flush. Only a task may call it then.
func (d *Database) feedStored(state feed.State) {
	if !state.Used() {
		return
	}
	if d.storedFeed.Swap(&state) == nil {
		d.users.Go(func() {
			if err := d.tendFeedTables(); err != nil {
				d.Fail(err)
			}
		})
	}
	d.feedChanged.Raise()
}

func (d *Database) tendFeedTables() error {
	for {
		select {
		case <-d.ctx.Done():
			return nil
		case <-d.feedChanged:
		}
		for changed := true; changed; {
			if err := d.whenItFits(func() (err error) {
				changed, err = d.changeFeedTables(d.storedFeed.Load())
				return err
			}); err != nil {
				return err
			}
		}
	}
}

// changeFeedTables notes the milestones, and deletes the tables below the floor or else joins small ones. It reports whether it has done either.
func (d *Database) changeFeedTables(state *feed.State) (changed bool, _ error) {
	tables, err := d.Disk.Tables([]byte{feed.Space}, feed.End)
	if err != nil {
		return false, err
	}
	slices.SortFunc(tables, func(a, b disk.Table) int { return bytes.Compare(a.First, b.First) })
	milestones, dropped := make([]feed.Milestone, len(tables)), 0
	for i, t := range tables {
		if milestones[i], err = feed.MilestoneOf(t.Last, t.Size); err != nil {
			return false, err
		}
		if milestones[i].Version <= state.Floors.Records {
			dropped++
		}
	}
	d.Tail.SetMilestones(milestones)
	replace := func(tables []disk.Table, build func(*disk.Batch) error) error {
		// A joined table's keys end with other counts of bytes, so the range goes by versions alone.
		last, _ := feed.MilestoneOf(tables[len(tables)-1].Last, 0) // it has been read above
		return d.Disk.Replace(d.ctx, tables[0].First, feed.After(last.Version), d.shard.env.Classes.flushes, build)
	}
	if dropped > 0 {
		return true, replace(tables[:dropped], func(*disk.Batch) error { return nil })
	}
	from, to := state.Joinable(milestones)
	if from == to || d.Disk.Cramped() {
		return false, nil
	}
	return true, replace(tables[from:to], func(b *disk.Batch) error {
		return diskBatch{b}.writeApart(0, func(set func(key, value []byte) error) error {
			return feed.Join(FeedDatabase{d}.Scan, tables[from:to], set)
		})
	})
}
