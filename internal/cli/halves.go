package cli

import (
	"context"
	"errors"
	"fmt"
	"maps"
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

// uneven has the commits whose parts are not all there equally often. A retry after a loss applies some of them again.
type uneven map[jointCommit]*jointParts

type jointParts struct {
	first time.Time
	// counts goes by the list of partitions, which may differ between the uses of an ID.
	counts map[string][]int
}

func commitOf(part *catena.Transaction) jointCommit { return jointCommit{part.Partitions[0], part.ID} }

func (u uneven) add(part *catena.Transaction) {
	commit := commitOf(part)
	p := u[commit]
	if p == nil {
		p = &jointParts{first: part.Time, counts: map[string][]int{}}
		u[commit] = p
	}
	if part.Time.Before(p.first) {
		p.first = part.Time
	}
	list := fmt.Sprintf("%q", part.Partitions)
	if p.counts[list] == nil {
		p.counts[list] = make([]int, len(part.Partitions))
	}
	counts := p.counts[list]
	if counts[slices.Index(part.Partitions, part.Partition)]++; slices.Min(counts) == slices.Max(counts) {
		delete(p.counts, list)
	}
	if len(p.counts) == 0 {
		delete(u, commit)
	}
}

func findUneven(ctx context.Context, client *catena.Client, from catena.Start) (uneven, error) {
	suspects, found := uneven{}, uneven{}
	err := client.EachPart(ctx, from, func(part *catena.Transaction) error { suspects.add(part); return nil })
	if err != nil || len(suspects) == 0 {
		return found, err
	}
	// Those that were under way get the time to end.
	sleep.For(ctx, partsApart)
	return found, suspects.eachPart(ctx, client, from, func(part *catena.Transaction) error { found.add(part); return nil })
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
		found, err := findUneven(ctx, client, from)
		if errors.Is(err, catena.ErrTooOld) {
			console.note("catena: warning: some parts since then were dropped, lost or not imported, and count as lacking: %v", err)
			from, tooOld = catena.FromOldest(), err
			found, err = findUneven(ctx, client, from)
		}
		maps.DeleteFunc(found, func(_ jointCommit, p *jointParts) bool { return p.first.Before(since) })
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
		return codedError{fmt.Errorf("%d commits may be half applied, or applied twice in part; the lines are the parts that were applied", len(found)), exitMismatch}
	})
}
