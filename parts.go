package catena

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"example.com/catena/internal/base/protocol/changes"
	"example.com/catena/internal/base/protocol/wire"
)

// restores knows the histories of the partitions that have been restored. A feed decodes its pages on several goroutines.
type restores struct {
	mu       sync.Mutex
	receipts map[string][]changes.Receipt
	inForce  map[string][]changes.Stretch
}

func (r *restores) all() map[string][]changes.Receipt {
	r.mu.Lock()
	defer r.mu.Unlock()
	return maps.Clone(r.receipts)
}

func (r *restores) takeReceipts(pages []changes.Page) ([]Transaction, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	var failed error
	for i := range pages {
		err := changes.Each(pages[i].Records, func(record *changes.Record) {
			if all, err := record.AppendReceipt(r.receipts[string(record.Partition)]); all != nil {
				r.receipts[string(record.Partition)], failed = all, cmp.Or(failed, err)
			}
		})
		failed = cmp.Or(failed, err)
	}
	return nil, failed
}

func (r *restores) decodeParts(pages []changes.Page) ([]Transaction, error) {
	var applied []int64
	all, err := decodeDated(pages, func(record *changes.Record) int64 {
		applied = append(applied, record.Time)
		return record.Time - record.Joint.Waited
	})
	parts := all[:0]
	for i, part := range all {
		part.Waited = time.UnixMilli(applied[i]).Sub(part.Time)
		stretches, restored := r.inForce[part.Partition]
		if !restored || slices.ContainsFunc(stretches, func(s changes.Stretch) bool { return s.Has(wire.Version(part.Version), applied[i]) }) {
			parts = append(parts, part)
		}
	}
	return parts, err
}

// EachPart visits the applied parts of commits over several partitions, as `catena half-applied` does. Shards keep
// those even while the change feed is off. It needs an admin's certificate, and starts FromTime or FromOldest.
//
// Those from while it was off have the values that they put only as Omitted.
// It leaves out those that the restore of their partition has undone.
// The parts come in no order, from the shards that the client has heard of. A new client has heard of all.
// The Time of a guest's part is when its call reached the home, so it may be before the start. A restore's is in 1970.
func (c *Client) EachPart(ctx context.Context, from Start, visit func(*Transaction) error) error {
	if from.snapshot || from.cursor != nil {
		return invalid(ID{}, "the parts of commits have no snapshot and no cursor")
	}
	r := restores{receipts: map[string][]changes.Receipt{}, inForce: map[string][]changes.Stretch{}}
	if err := c.readToEnd(ctx, from, changes.Question{Parts: true, Receipts: true}, r.takeReceipts, visit); err != nil {
		return err
	}
	for partition, receipts := range r.all() {
		r.inForce[partition] = changes.InForce(receipts)
	}
	return c.readToEnd(ctx, from, changes.Question{Parts: true}, r.decodeParts, visit)
}

func (c *Client) readToEnd(ctx context.Context, from Start, q changes.Question, decode func([]changes.Page) ([]Transaction, error), visit func(*Transaction) error) error {
	feed, err := c.openFeed(ctx, from, &FeedOptions{}, q, decode)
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
