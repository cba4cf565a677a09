package catena

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"example.com/catena/internal/base/net/transport"
	"example.com/catena/internal/base/protocol/changes"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/release"
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/dispatch/consume"
)

// ErrRewound is the cause of the Invalid outcome of a Feed that has seen changes which `catena accept-loss` has since given up.
var ErrRewound = errors.New("the history has been rewound")

// Start is where a Feed begins. The zero Start is none, and is invalid.
type Start struct {
	set, snapshot bool
	since         int64
	cursor        *string
}

// FromNow begins with the transactions that commit after Changes has returned, and perhaps a few before.
func FromNow() Start { return Start{set: true, since: changes.Now} }

// FromOldest begins with the oldest transactions that each shard has kept.
func FromOldest() Start { return Start{set: true, since: changes.Oldest} }

// FromTime begins with the transactions whose Time is t or later. It is ErrTooOld if some of those are gone,
// and invalid if t is over 3 s ahead.
func FromTime(t time.Time) Start {
	return Start{set: !t.IsZero(), since: max(t.UnixMilli(), changes.Oldest+1)}
}

// FromSnapshot begins with every key that exists, and goes on with the transactions that those do not show.
func FromSnapshot() Start { return Start{set: true, snapshot: true, since: changes.Now} }

// FromCursor goes on after what Feed.Cursor has named. It is ErrTooOld if some of the transactions since then are gone.
func FromCursor(cursor string) Start { return Start{set: true, cursor: &cursor} }

// FeedOptions say what a Feed has. The zero value is every partition that the client may read.
// A cursor keeps the partition or the share, but not the prefixes: give those again.
type FeedOptions struct {
	// Partition, if set, is the only one.
	Partition string
	// Shares, if set, divides the partitions among so many consumers, by their hashes. Share is this one's number, from 0.
	Share, Shares int
	// PartitionPrefixes, if set, leaves out the partitions whose names start with none of them.
	PartitionPrefixes []string
	// KeyPrefix leaves out the transactions that change no key under it, and a snapshot's other keys.
	KeyPrefix string
	// FetchBytes is about how much the feed fetches at a time from all nodes together. The default is 8 MiB.
	FetchBytes int
}

// Feed is a consumer of the change feed. Its methods belong to one goroutine at a time.
type Feed struct {
	consumer *consume.Consumer[[]Transaction]
}

// Changes opens the change feed, which `catena feed` must have turned on. ctx bounds only the opening. The options may be nil.
func (c *Client) Changes(ctx context.Context, from Start, options *FeedOptions) (*Feed, error) {
	return c.openFeed(ctx, from, cmp.Or(options, &FeedOptions{}), changes.Question{}, decodeTransactions)
}

// openFeed takes Parts and Receipts from the question.
func (c *Client) openFeed(ctx context.Context, from Start, options *FeedOptions, q changes.Question, decode func([]changes.Page) ([]Transaction, error)) (*Feed, error) {
	o, err := options.resolve(from)
	if err != nil {
		return nil, invalid(ID{}, err.Error())
	}
	o.Parts, o.Receipts, o.Patience = q.Parts, q.Receipts, c.timeout
	consumer, err := consume.Open(ctx, c.dispatcher, o, decode)
	if err != nil {
		return nil, feedError(err)
	}
	return &Feed{consumer}, nil
}

func (f *FeedOptions) check(from Start) error {
	switch {
	case !from.set:
		return errors.New("the feed has no start, or its time is not set")
	case f.Partition != "" && (f.Shares != 0 || len(f.PartitionPrefixes) > 0):
		return errors.New("a feed of one partition takes no share and no prefix of partitions")
	case f.Shares < 0 || f.Shares > cluster.MaxShards || f.Share < 0 || f.Share >= max(f.Shares, 1):
		return fmt.Errorf("there is no share %d of %d; shares count from 0, and there may be %d", f.Share, f.Shares, cluster.MaxShards)
	case len(f.PartitionPrefixes) > changes.MaxPrefixes:
		return fmt.Errorf("the feed has more than %d prefixes of partitions", changes.MaxPrefixes)
	case len(f.Partition) > wire.MaxPartition:
		return wire.TooLong("partition", len(f.Partition), wire.MaxPartition)
	case len(f.KeyPrefix) > wire.MaxKey:
		return wire.TooLong("prefix", len(f.KeyPrefix), wire.MaxKey)
	case f.FetchBytes < 0:
		return fmt.Errorf("the size %d is negative", f.FetchBytes)
	}
	for _, prefix := range f.PartitionPrefixes {
		if len(prefix) > wire.MaxPartition {
			return wire.TooLong("prefix", len(prefix), wire.MaxPartition)
		}
	}
	return nil
}

func (f *FeedOptions) resolve(from Start) (o consume.Options, err error) {
	if err := f.check(from); err != nil {
		return o, err
	}
	o = consume.Options{Range: cluster.AllHashes, Snapshot: from.snapshot, Bytes: f.FetchBytes}
	o.Since, o.Partition, o.KeyPrefix = from.since, []byte(f.Partition), []byte(f.KeyPrefix)
	o.Prefixes = slices.Clone(f.PartitionPrefixes)
	if f.Partition != "" {
		o.Range = cluster.HashOf(f.Partition).Alone()
	} else if f.Shares > 0 {
		o.Range = cluster.Owners{Founders: f.Shares}.RangesOf(cluster.ShardID(f.Share), cluster.AllHashes)[0]
	}
	if from.cursor == nil {
		return o, nil
	}
	if o.From, err = consume.ParseCursor(*from.cursor); err != nil || f.Partition == "" && f.Shares == 0 {
		return o, err
	}
	var covers bool
	if o.From, covers = o.From.Within(o.Range); !covers {
		return o, errors.New("the cursor is that of another partition or share")
	}
	return o, nil
}

// Next waits for transactions, and returns them. Those of one partition are in the order in which they were applied.
// It returns none when the feed has just caught up, and about once a second while all shards confirm that it is quiet, so that its cursor can be saved.
//
// No error moves the cursor past a transaction. ErrRetryable says that ctx has ended, or that some shard
// has not answered for the client's timeout. Next may then be called again. Any other error is final.
func (f *Feed) Next(ctx context.Context) ([]Transaction, error) {
	transactions, err := f.consumer.Next(ctx)
	if err != nil {
		return nil, feedError(err)
	}
	return transactions, nil
}

// Cursor returns a text that names the place after all that Next has returned.
func (f *Feed) Cursor() string { return f.consumer.Cursor().String() }

// CaughtUp reports whether Next has returned every transaction that had committed before Changes was called, and all of any snapshot.
func (f *Feed) CaughtUp() bool { return f.consumer.CaughtUp() }

// Close ends the feed's requests.
func (f *Feed) Close() { f.consumer.Close() }

func feedError(err error) error {
	e := &Error{Outcome: Invalid, Reason: ReasonBadRequest, Op: -1, Message: err.Error(), cause: err}
	failure, final := errors.AsType[*consume.Failure](err)
	switch {
	case final && failure.Status == changes.TooOld:
		e.Outcome, e.Reason = TooOld, ReasonNone
	case final && failure.Status == changes.Rewound:
		e.Reason, e.cause = ReasonRewound, ErrRewound
	case final:
		e.Reason = ReasonNoFeed
	case errors.Is(err, consume.ErrOtherCluster):
		e.cause = ErrWrongCluster
	case errors.Is(err, ErrWrongCluster), errors.Is(err, consume.ErrFuture), errors.Is(err, release.ErrLevel), transport.Refused(err):
	default:
		e.Outcome, e.Reason = Retryable, ReasonDeadline
	}
	return e
}
