package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"example.com/catena"
	"example.com/catena/internal/base/protocol/release"
	"example.com/catena/internal/base/sleep"
)

type halfAppliedCommand struct {
	Since string `required:"" env:"-" placeholder:"TIME" help:"Look at the commits since so long ago, such as 3h, or since a time such as 2027-01-08T10:00:00Z."`

	clusterFlags `embed:""`
}

// partsApart is far longer than a sound shard takes to apply its part of a commit.
const partsApart = 3 * time.Second

// jointCommit is one over several partitions.
type jointCommit struct {
	home string
	id   catena.ID
}

// uneven has the commits that lack a part, by their IDs. A name can have several, and a retry after a loss can apply some parts again.
type uneven map[jointCommit][]*jointParts

// jointParts is what has been seen of one commit.
type jointParts struct {
	partitions []string
	seen       []bool
	// The home has run it between these two times. That is after its call came there, and before any guest applied a part.
	from, until time.Time
	first       time.Time
}

// arrivalError is how late a guest may date a call's arrival, since that goes by clocks.
const arrivalError = 3 * time.Second

func commitOf(part *catena.Transaction) jointCommit { return jointCommit{part.Partitions[0], part.ID} }

func appliedAt(part *catena.Transaction) time.Time { return part.Time.Add(part.Waited) }

// add gives a part to the earliest commit that can have it. So the parts of each partition must come in their order.
func (u uneven) add(part *catena.Transaction) {
	id, place := commitOf(part), slices.Index(part.Partitions, part.Partition)
	from, until := part.Time, appliedAt(part)
	if place > 0 {
		from = from.Add(-arrivalError)
	}
	i := slices.IndexFunc(u[id], func(p *jointParts) bool {
		return slices.Equal(p.partitions, part.Partitions) && !p.seen[place] && !from.After(p.until) && !until.Before(p.from)
	})
	if i < 0 {
		i = len(u[id])
		u[id] = append(u[id], &jointParts{part.Partitions, make([]bool, len(part.Partitions)), from, until, part.Time})
	}
	p := u[id][i]
	p.from = slices.MaxFunc([]time.Time{p.from, from}, time.Time.Compare)
	p.until = slices.MinFunc([]time.Time{p.until, until}, time.Time.Compare)
	p.first = slices.MinFunc([]time.Time{p.first, part.Time}, time.Time.Compare)
	if p.seen[place] = true; !slices.Contains(p.seen, false) {
		u.drop(id, func(other *jointParts) bool { return other == p })
	}
}

func (u uneven) drop(id jointCommit, which func(*jointParts) bool) {
	if u[id] = slices.DeleteFunc(u[id], which); len(u[id]) == 0 {
		delete(u, id)
	}
}

// unevenSince sorts the parts, since those of a partition that has moved come from two shards.
func unevenSince(parts []catena.Transaction, since time.Time) uneven {
	slices.SortStableFunc(parts, func(a, b catena.Transaction) int { return appliedAt(&a).Compare(appliedAt(&b)) })
	found := uneven{}
	for i := range parts {
		found.add(&parts[i])
	}
	for id := range found {
		found.drop(id, func(p *jointParts) bool { return p.first.Before(since) })
	}
	return found
}

func findUneven(ctx context.Context, client *catena.Client, from catena.Start, since time.Time) (uneven, error) {
	suspects := uneven{}
	err := client.EachPart(ctx, from, func(part *catena.Transaction) error { suspects.add(part); return nil })
	if err != nil || len(suspects) == 0 {
		return nil, err
	}
	// Those that were under way get the time to end.
	sleep.For(ctx, partsApart)
	var parts []catena.Transaction
	err = suspects.eachPart(ctx, client, from, func(part *catena.Transaction) error {
		parts = append(parts, *part)
		parts[len(parts)-1].Changes = nil
		return nil
	})
	return unevenSince(parts, since), err
}

func (u uneven) eachPart(ctx context.Context, client *catena.Client, from catena.Start, visit func(*catena.Transaction) error) error {
	return client.EachPart(ctx, from, func(part *catena.Transaction) error {
		if u[commitOf(part)] == nil {
			return nil
		}
		return visit(part)
	})
}

func (c *halfAppliedCommand) Run(ctx context.Context, console *Console) error {
	since, err := parseSince(c.Since)
	if err != nil {
		return err
	}
	if err := c.requireLevel(ctx, "finding half-applied commits", release.Lowest); err != nil {
		return err
	}
	return c.withClient(func(client *catena.Client) error {
		var tooOld error
		from := catena.FromTime(since.Add(-partsApart))
		found, err := findUneven(ctx, client, from, since)
		if errors.Is(err, catena.ErrTooOld) {
			console.note("catena: warning: some parts since then were dropped, lost or not imported, and count as lacking: %v", err)
			from, tooOld = catena.FromOldest(), err
			found, err = findUneven(ctx, client, from, since)
		}
		switch {
		case err != nil:
			return err
		case len(found) == 0 && tooOld != nil:
			return fmt.Errorf("the commits that are still kept have all their parts, but not all are kept: %w", tooOld)
		case len(found) == 0:
			console.note("every commit since %s has all its parts", since.UTC().Format(time.RFC3339))
			return nil
		}
		err = found.eachPart(ctx, client, from, func(part *catena.Transaction) error {
			line, err := asLines([]catena.Transaction{*part})
			if err == nil {
				_, err = console.Out.Write(line)
			}
			return err
		})
		if err != nil {
			return err
		}
		split := 0
		for _, commits := range found {
			split += len(commits)
		}
		return codedError{fmt.Errorf("%d commits may be half applied, or applied twice in part; the lines are the parts that were applied under their IDs", split), exitMismatch}
	})
}
