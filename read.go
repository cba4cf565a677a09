package catena

import (
	"bytes"
	"context"
	"fmt"
	"iter"
	"math"
	"time"

	"example.com/catena/internal/base/protocol/wire"
)

// Read answers q from one linearizable snapshot. It retries as Commit does.
func (c *Client) Read(ctx context.Context, q *Query) (Snapshot, error) {
	q = q.root()
	k := newCall(&q.body)
	if err := c.startRead(ctx, k, q); err != nil {
		return Snapshot{}, err
	}
	c.dispatcher.Await(ctx, k.finished)
	defer k.release()
	// A value that the caller keeps must not pin other calls' answers.
	k.Reply = bytes.Clone(k.Reply)
	var s Snapshot
	err := k.snapshot(&s)
	return s, err
}

// ReadAsync starts a Read, under the rules of CommitAsync. The slices in the
// Snapshot are valid only until done returns.
func (c *Client) ReadAsync(ctx context.Context, q *Query, done func(Snapshot, error)) error {
	q = q.root()
	k := newCall(&q.body)
	k.onSnapshot = done
	return c.startRead(ctx, k, q)
}

func (c *Client) startRead(ctx context.Context, k *call, q *Query) error {
	k.Kind, k.paged = wire.KindRead, q.paged
	return c.start(ctx, k, &q.body, time.Now())
}

// Get reads one key. A missing key is no error; see Value.Exists.
func (c *Client) Get(ctx context.Context, partition, key string) (Value, error) {
	s, err := c.Read(ctx, NewQuery(partition).Get(key))
	if err != nil {
		return Value{}, err
	}
	return s.Values[0], nil
}

// Scan yields a range in order, as it was at one moment, or else one error. It reads all of it first, under the rules of ScanAll.
func (c *Client) Scan(ctx context.Context, partition string, r Range) iter.Seq2[Item, error] {
	return c.scan(ctx, partition, wire.OpScan, r)
}

// ScanReverse is Scan from the range's last key down.
func (c *Client) ScanReverse(ctx context.Context, partition string, r Range) iter.Seq2[Item, error] {
	return c.scan(ctx, partition, wire.OpScanReverse, r)
}

func (c *Client) scan(ctx context.Context, partition string, code wire.OpCode, r Range) iter.Seq2[Item, error] {
	return func(yield func(Item, error) bool) {
		items, err := c.scanAll(ctx, partition, code, r)
		if err != nil {
			yield(Item{}, err)
		}
		for _, item := range items {
			if !yield(item, nil) {
				return
			}
		}
	}
}

// browsePage is how many keys Browse asks for at a time.
const browsePage = 1000

// Browse yields the keys of a range of any size, in order, and stops after an error. Each page
// comes from a snapshot of its own, so a key that is moved meanwhile may show twice or never.
func (c *Client) Browse(ctx context.Context, partition string, r Range) iter.Seq2[Item, error] {
	return c.browse(ctx, partition, wire.OpScan, r)
}

// BrowseReverse is Browse from the range's last key down.
func (c *Client) BrowseReverse(ctx context.Context, partition string, r Range) iter.Seq2[Item, error] {
	return c.browse(ctx, partition, wire.OpScanReverse, r)
}

func (c *Client) browse(ctx context.Context, partition string, code wire.OpCode, r Range) iter.Seq2[Item, error] {
	return func(yield func(Item, error) bool) {
		for rest := r; ; {
			s, err := c.Read(ctx, NewQuery(partition).Paged().page(code, rest, browsePage))
			if err != nil {
				yield(Item{}, err)
				return
			}
			for _, item := range s.Pages[0].Items {
				if !yield(item, nil) {
					return
				}
			}
			if s.Pages[0].Next == "" {
				return
			}
			_, rest = rest.cut(code, s.Pages[0].Next)
		}
	}
}

// ScanAll returns a range as it was at one moment, however many pages that
// takes. It starts again when a page that it has read changes, and returns
// ErrConflict if writers keep doing that until the deadline.
func (c *Client) ScanAll(ctx context.Context, partition string, r Range) ([]Item, error) {
	return c.scanAll(ctx, partition, wire.OpScan, r)
}

func (c *Client) scanAll(ctx context.Context, partition string, code wire.OpCode, r Range) (items []Item, err error) {
	_, err = c.Update(ctx, partition, func(run *Run) (err error) {
		items, err = run.scan(code, r, 0)
		return err
	})
	if err != nil {
		return nil, err
	}
	return items, nil
}

// Count returns how many keys a range had at one moment. Its time grows with their
// number. With over 8 MiB of names it takes several pages, under the rules of ScanAll.
func (c *Client) Count(ctx context.Context, partition string, r Range) (int, error) {
	return c.CountUpTo(ctx, partition, r, math.MaxInt)
}

// CountUpTo is a Count that stops at most keys, which must be above zero.
func (c *Client) CountUpTo(ctx context.Context, partition string, r Range, most int) (int, error) {
	if most < 1 {
		return 0, invalid(ID{}, fmt.Sprintf("a count up to %d counts nothing", most))
	}
	var count int
	_, err := c.Update(ctx, partition, func(run *Run) error {
		count = 0
		for rest := r; ; {
			s, err := run.read(NewQuery(partition).Count(rest, min(most-count, math.MaxInt32)))
			if err != nil {
				return err
			}
			count += s.Pages[0].Count
			if rest.Start = s.Pages[0].Next; rest.Start == "" || count == most {
				return nil
			}
			run.seen.addGuard(RangeUnchanged(s.Pages[0].Covered, s.Pages[0].Digest))
		}
	})
	if err != nil {
		return 0, err
	}
	return count, nil
}
