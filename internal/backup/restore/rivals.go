package restore

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"example.com/catena/internal/admin"
	"example.com/catena/internal/backup/control"
	"example.com/catena/internal/backup/format"
	"example.com/catena/internal/backup/protocol"
	"example.com/catena/internal/backup/retry"
	"example.com/catena/internal/base/net/seeds"
	"example.com/catena/internal/base/parallel"
	"example.com/catena/internal/base/protocol/changes"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/storage/store/record"
)

var (
	errWritable   = errors.New("takes writes")
	errLeftBehind = errors.New("it has writes that the standby would lack; run `catena backup --follow` there, stop it, and try again")
)

// rival is another cluster with the standby's data.
type rival struct {
	*control.Cluster
	// frozen has the answers of the shards that were seen to take no writes: they are frozen, or have yet to be opened.
	frozen map[cluster.ShardID]protocol.RestoreAnswer
}

// inquiry is what a promotion has found out about its rivals.
type inquiry struct {
	// doubts has all that keeps it from proving that the archive has their last writes, and that they can be made to take no more.
	doubts []error
	// rivals has those that answer, and whose place the standby takes.
	rivals []rival
}

func (q *inquiry) close() {
	for _, other := range q.rivals {
		other.Operator.Close()
	}
}

// inquire changes nothing. It fails if a rival is seen to take writes.
func (r *replay) inquire(ctx context.Context, q *inquiry, last *format.Entry, base uint64) error {
	into := q
	for _, heir := range last.Heirs {
		if heir.Cluster == r.ID {
			// Those that follow have taken this standby's place, and do not cede to it.
			into = new(inquiry)
			defer into.close()
			continue
		} else if _, err := r.visit(ctx, into, heir); errors.Is(err, errWritable) {
			return fmt.Errorf("another standby of this archive has been promoted, and %w; stop it first", err)
		}
		q.doubts = append(q.doubts, fmt.Errorf("another standby, %s, has been promoted, and this archive has none of its writes", heir.Cluster))
	}
	old, err := r.visit(ctx, q, format.Site{Cluster: r.archive.Cluster, Servers: last.Servers})
	if errors.Is(err, errWritable) {
		return fmt.Errorf("the old %w; freeze it, let `catena backup --follow` archive its last writes, stop that command, and try again", err)
	} else if err != nil {
		q.doubts = append(q.doubts, fmt.Errorf("the old %w", err))
	} else if err := checkHasAll(ctx, r.archive, old, last, base); err != nil {
		q.doubts = append(q.doubts, fmt.Errorf("the old cluster is frozen, but %w", err))
	} else if err := old.MayCede(); err != nil {
		q.doubts = append(q.doubts, fmt.Errorf("the old cluster still answers reads, and any thaw would open it: %w", err))
	} else if status := old.Newest(); !status.Current || status.Rebuild != nil {
		q.doubts = append(q.doubts, errors.New("the old cluster's membership service cannot store that it has ceded, so a shard that lost its disks would serve again"))
	}
	for _, promotion := range q.cessions().Standing() {
		heir := promotion.Heir()
		if heir != r.ID && !slices.ContainsFunc(last.Heirs, func(s format.Site) bool { return s.Cluster == heir }) {
			q.doubts = append(q.doubts, fmt.Errorf("the old cluster has ceded its place to another standby, %s, and this archive has none of its writes", heir))
		}
	}
	return context.Cause(ctx)
}

// visit adds a cluster that answers to the inquiry. It fails unless all its shards are seen to take no writes.
func (r *replay) visit(ctx context.Context, q *inquiry, s format.Site) (*control.Cluster, error) {
	if len(s.Servers) == 0 {
		return nil, errors.New("cluster's addresses are not in the archive's last entry; `catena backup --follow` of this release adds them")
	}
	operator := admin.NewPinnedClient(r.Network, s.Servers, s.Cluster)
	other, err := control.Connect(ctx, r.Network, operator, r.Patience)
	if err == nil {
		found := rival{other, map[cluster.ShardID]protocol.RestoreAnswer{}}
		q.rivals = append(q.rivals, found)
		err = found.checkFrozen(ctx)
	} else {
		operator.Close()
	}
	switch answer, answers := errors.AsType[*seeds.Mismatch](err); {
	case err == nil || errors.Is(err, errWritable):
		return other, err
	case answers && answer.Retired:
		return nil, fmt.Errorf("cluster %s is retired, and no longer tells whether the archive has its last writes", s.Cluster)
	}
	return nil, fmt.Errorf("cluster %s may have later writes, and may still take some, so retire it if it is ever back: %w", s.Cluster, err)
}

// checkFrozen asks all shards at once, so that those which hang hide no other.
func (c rival) checkFrozen(ctx context.Context) error {
	client := c.Network.HTTPClient()
	defer client.CloseIdleConnections()
	var (
		mu       sync.Mutex
		unlisted bool
	)
	err := parallel.Do(ctx, c.Shards, c.Shards, func(ctx context.Context, i int) error {
		var answer protocol.RestoreAnswer
		err := c.Persist(ctx, func() error { return c.Post(ctx, client, cluster.ShardID(i), nil, &answer) })
		writable := takesWrites(answer.Access(c.Settings.Closes(cluster.ShardID(i))))
		if status := c.Newest(); err != nil {
			writable = status.Current && status.Shards[i].Available && takesWrites(status.Shards[i].Access)
		} else if !writable {
			mu.Lock()
			defer mu.Unlock()
			c.frozen[cluster.ShardID(i)], unlisted = answer, unlisted || answer.Shards > c.Shards
		}
		if writable {
			return fmt.Errorf("cluster %s %w, as in its shard %d at %s", c.ID, errWritable, i, c.Newest().HeadAddress(cluster.ShardID(i)))
		}
		return nil
	})
	if silent := c.Shards - len(c.frozen); err == nil && silent > 0 {
		return fmt.Errorf("%d of its %d shards do not answer", silent, c.Shards)
	} else if err == nil && unlisted {
		return errors.New("its status lacks some of its shards")
	}
	return err
}

func takesWrites(a cluster.Access) bool { return !a.IsFrozen() && !a.LacksRestore() }

// checkHasAll fails unless a replay from the backup to the last entry has every request and edit of an ID that a frozen cluster has recorded.
// Such a cluster still settles its holds, and so will the standby.
func checkHasAll(ctx context.Context, a *format.Archive, c *control.Cluster, last *format.Entry, base uint64) (err error) {
	if last.Run > base {
		return errors.New("the archive has a gap, which the standby cannot cross")
	}
	beyond := format.Period{From: last.Through, Before: changes.Now}
	check := func(content []byte) error {
		return format.EachRecord(content, func(r *changes.Record) error {
			editsID := slices.ContainsFunc(r.Changes, func(c changes.Change) bool { return c.Space == record.NamedIDSpace })
			if beyond.Has(r) && (len(r.Verdict) > 0 || r.Cause == changes.Restored || editsID) {
				return errLeftBehind
			}
			return nil
		})
	}
	for e := last; err == nil && e.Latest() >= last.Through && e.Number > base; {
		if err = a.EachSection(ctx, beyond.SectionsOf(e), check); err == nil {
			e, err = a.Entry(ctx, e.Number-1)
		}
	}
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeoutCause(ctx, c.Patience+retry.CallTimeout, errors.New("its change feed was not read in time"))
	defer cancel()
	return parallel.Do(ctx, len(last.Places), retry.ShardsAtOnce, func(ctx context.Context, i int) error {
		return readOn(ctx, c, last.Places[i].Place, check)
	})
}

// readOn visits the sections that an archive would get next from a place, until it has caught up.
func readOn(ctx context.Context, c *control.Cluster, from changes.Place, visit func(content []byte) error) error {
	for places := []changes.Place{from}; len(places) > 0; places = places[1:] {
		var (
			content []byte
			read    protocol.PlaceRead
		)
		err := c.Persist(ctx, func() error {
			address, err := c.Head(places[0].Shard)
			if err != nil {
				return err
			}
			content = nil
			result, err := c.RunJob(ctx, address, &protocol.Job{Gather: &protocol.GatherJob{Format: format.ArchiveFormat, Places: places[:1]}}, &content)
			if reads := result.Gathered.Reads; err != nil {
				return err
			} else if !slices.ContainsFunc(reads, func(r protocol.PlaceRead) bool { return r.Status == changes.Served }) {
				return errors.New("it does not go on where the archive ends")
			}
			read = result.Gathered.Reads[0]
			return nil
		})
		if err != nil {
			return fmt.Errorf("the change feed of its shard %d cannot be read: %w", places[0].Shard, err)
		} else if err := visit(content); err != nil {
			return err
		} else if read.Behind {
			places = append(places, read.Next...)
		}
	}
	return nil
}
