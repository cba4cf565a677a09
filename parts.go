package catena

import (
	"context"

	"example.com/catena/internal/base/changes"
)

func decodeParts(pages []changes.Page) ([]Transaction, error) {
	return decodeDated(pages, func(r *changes.Record) int64 { return r.Time - r.Joint.Waited })
}

// EachPart visits the applied parts of commits over several partitions, as `catena half-applied` does. Shards keep
// those even while the change feed is off. It needs an admin's certificate, and starts FromTime or FromOldest.
//
// The parts come in no order, from the shards that the client has heard of. A new client has heard of all.
// The Time of a guest's part is when its call reached the home, so it may be before the start. A restore's is in 1970.
func (c *Client) EachPart(ctx context.Context, from Start, visit func(*Transaction) error) error {
	if from.snapshot || from.cursor != nil {
		return invalid(ID{}, "the parts of commits have no snapshot and no cursor")
	}
	feed, err := c.openFeed(ctx, from, &FeedOptions{}, true)
	if err != nil {
		return err
	}
	defer feed.Close()
	for !feed.CaughtUp() {
		parts, err := feed.Next(ctx)
		if err != nil {
			return err
		}
		for i := range parts {
			if err := visit(&parts[i]); err != nil {
				return err
			}
		}
	}
	return nil
}
