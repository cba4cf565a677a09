package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"example.com/catena"
	"example.com/catena/api"
	"example.com/catena/internal/base/memory/ledger"
	"example.com/catena/internal/base/net/transport"
	"example.com/catena/internal/base/protocol/changes"
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/dispatch/consume"
)

const (
	// A consumer fetches mostFetch bytes at a time, or less as there come to be more. One of a single partition needs few, and may be one of thousands.
	mostFetch  = 128 << 10
	leastFetch = 8 << 10
	// changeOverhead stands for the memory of a transaction or a change, in the client's form and in the schema's.
	changeOverhead = 400
	// fullResponse is the cost at which Changes stops gathering.
	fullResponse = copies << 20
	maxFeedWait  = time.Minute
	// Transactions whose text would take more than mostEscaped in JSON are shortened, which keeps the largest within 32 MiB.
	mostEscaped = 24 << 20
)

// feeds serves the change feed.
type feeds struct {
	client  *catena.Client
	serving *transport.Serving
	memory  *ledger.Ledger
	// fetching is the memory that all consumers hold for as long as they last.
	fetching *atomic.Int64
}

var errManyConsumers = errors.New("the node has as many consumers of the change feed as it has memory for; try another")

// admit finds memory for what a consumer fetches. Idle ones keep theirs, so together they
// get half of their account's floor, and nothing that polls or other calls could need.
func (f feeds) admit(o *catena.FeedOptions, single bool) (release func(), ok bool) {
	most := int64(f.memory.Floor() / 2)
	if o.FetchBytes = leastFetch; !single {
		o.FetchBytes = int(min(max((most-f.fetching.Load())/(16*copies), leastFetch), mostFetch))
	}
	lease, size := f.memory.Feed.Lease(), copies*o.FetchBytes
	lease.Set(size)
	return func() {
		lease.Release()
		f.fetching.Add(-int64(size))
	}, f.fetching.Add(int64(size)) <= most
}

// followsOne reports whether a request is for a single partition, which its cursor may keep.
func followsOne(req *api.ChangesRequest) bool {
	from, _ := consume.ParseCursor(req.GetCursor()) // the client refuses a bad one
	return req.GetPartition() != "" || from.IsOfOnePartition()
}

// watched is for a handler whose calls may last.
func (f feeds) watched(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		f.serving.Watch(r)
		defer transport.CountAsStream(r)()
		next.ServeHTTP(w, r)
	})
}

// pager is not made by unary, since it makes no call whose outcome could be in doubt.
func (f feeds) pager() http.Handler {
	return inflating(func(more ...connect.HandlerOption) http.Handler {
		return connect.NewUnaryHandlerSimple(api.CatenaChangesProcedure, f.Changes, append(more, options)...)
	})
}

func (f feeds) follower() http.Handler {
	return inflating(func(more ...connect.HandlerOption) http.Handler {
		return connect.NewServerStreamHandlerSimple(api.CatenaFollowProcedure, f.Follow, append(more, options)...)
	})
}

// consumer is the feed of one request.
type consumer struct {
	*catena.Feed
	form  form
	sight wire.Sight
	claim *claim
	// base is what the claim holds with no response in hand.
	base int
	// gathered is what it held before the transactions that are being fetched.
	gathered int
}

// serve opens a feed for use, whose context ends when the node stops.
func (f feeds) serve(ctx context.Context, req *api.ChangesRequest, use func(context.Context, *consumer) error) error {
	from, options, err := feedFor(req)
	if err != nil {
		return feedFailure(&catena.Error{Outcome: catena.Invalid, Reason: catena.ReasonBadRequest, Op: -1, Message: err.Error()})
	}
	caller := transport.CallerOf(ctx)
	if options.PartitionPrefixes, err = changes.Permit(&caller, options.Partition, options.PartitionPrefixes); err != nil {
		return connect.NewError(connect.CodePermissionDenied, err)
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer context.AfterFunc(f.serving, func() { cancel(errors.New("the node is stopping")) })()
	c := &consumer{form: form{binary: req.GetBinary()}, claim: claimOf(ctx), sight: caller.Sight()}
	_ = c.claim.deadlines.SetReadDeadline(time.Time{}) // it fails only on a connection that is closed already
	release, admitted := f.admit(options, followsOne(req))
	defer release()
	if c.base = c.claim.held(); !admitted {
		return feedFailure(noRoom(catena.Retryable, errManyConsumers))
	}
	if c.Feed, err = f.client.Changes(consume.WithReserve(ctx, c.reserveAnswer), from, options); err != nil {
		return feedFailure(err)
	}
	defer c.Close()
	return use(ctx, c)
}

func feedFailure(err error) error {
	failed := CommitResponse(catena.Result{}, err)
	_, err = conclude(&api.ChangesResponse{Outcome: failed.Outcome, Reason: failed.Reason, Message: failed.Message})
	return err
}

func feedFor(req *api.ChangesRequest) (from catena.Start, _ *catena.FeedOptions, _ error) {
	_, hasCursor := req.GetFrom().(*api.ChangesRequest_Cursor)
	switch {
	case req.Partition != nil && req.GetPartition() == "":
		return from, nil, errors.New("the partition is empty")
	case req.GetWaitMs() > uint32(maxFeedWait.Milliseconds()):
		return from, nil, fmt.Errorf("wait_ms is over the limit of %d", maxFeedWait.Milliseconds())
	case hasCursor:
		from = catena.FromCursor(req.GetCursor())
	case req.GetSince().IsValid():
		from = catena.FromTime(req.GetSince().AsTime())
	case req.GetNow():
		from = catena.FromNow()
	case req.GetOldest():
		from = catena.FromOldest()
	case req.GetSnapshot():
		from = catena.FromSnapshot()
	default:
		return from, nil, errors.New("the request needs a cursor, a time in since, or one of now, oldest and snapshot set to true")
	}
	return from, &catena.FeedOptions{
		Partition: req.GetPartition(), Share: int(req.GetShare()), Shares: int(req.GetShares()),
		PartitionPrefixes: slices.Clone(req.GetPartitionPrefixes()), KeyPrefix: cmp.Or(req.GetPrefix(), string(req.GetPrefixBytes())),
	}, nil
}

// gather adds the feed's next transactions to a response. After an error that still has those before them, and their cursor.
func (c *consumer) gather(ctx context.Context, resp *api.ChangesResponse) error {
	c.gathered = c.claim.held()
	transactions, err := c.Next(ctx)
	if err != nil {
		return err
	}
	total := c.gathered
	for i := range transactions {
		total += c.costOf(&transactions[i])
	}
	if err := c.reserve(ctx, total); err != nil {
		return err
	}
	for i := range transactions {
		for j, partition := range transactions[i].Partitions {
			if !c.sight.Covers([]byte(partition)) {
				transactions[i].Partitions[j] = ""
			}
		}
		t := c.form.transaction(&transactions[i])
		if c.claim.isJSON && total-c.gathered > copies*mostEscaped {
			shorten(t)
		}
		resp.Transactions = append(resp.Transactions, t)
	}
	resp.Outcome, resp.Cursor, resp.CaughtUp = api.Outcome_APPLIED, c.Cursor(), c.CaughtUp()
	return nil
}

// shorten gives those values as bytes that take less in base64 than as escaped text.
func shorten(t *api.Transaction) {
	for _, c := range t.Changes {
		if text := c.GetValue(); jsonLength(text) > base64Length(text) {
			c.Content = &api.Change_ValueBytes{ValueBytes: []byte(text)}
		}
	}
}

func (c *consumer) reserve(ctx context.Context, total int) error {
	if !c.claim.reserve(total) && !c.claim.await(ctx, total) {
		return noRoom(catena.Retryable, errFull)
	}
	return nil
}

// reserveAnswer is a consume.Reserve.
func (c *consumer) reserveAnswer(ctx context.Context, bytes int) error {
	return c.reserve(ctx, c.gathered+copies*(bytes+wire.Large))
}

func (c *consumer) costOf(t *catena.Transaction) int {
	cost := changeOverhead + copies*len(t.Partition)
	for i := range t.Changes {
		change := &t.Changes[i]
		size := len(change.Bytes)
		if c.claim.isJSON && size >= wire.Short {
			size = max(jsonLength(string(change.Bytes)), size+size/3)
		}
		cost += changeOverhead + copies*(len(change.Key)+size)
	}
	return cost
}

// Changes gathers until it has caught up or has enough. If it has nothing then, it waits.
func (f feeds) Changes(ctx context.Context, req *api.ChangesRequest) (resp *api.ChangesResponse, _ error) {
	err := f.serve(consume.ForOnePage(ctx), req, func(ctx context.Context, c *consumer) error {
		resp = &api.ChangesResponse{Outcome: api.Outcome_APPLIED, Cursor: c.Cursor(), CaughtUp: c.CaughtUp()}
		waiting, cancel := context.WithTimeout(ctx, time.Duration(req.GetWaitMs())*time.Millisecond)
		defer cancel()
		// A long way with nothing wanted on it must not keep the cursor back.
		catchingUp, cancel := context.WithTimeout(ctx, catena.DefaultTimeout+2*time.Second)
		defer cancel()
		gathering, err := catchingUp, error(nil)
		for err == nil && c.claim.held() < c.base+fullResponse && (!resp.CaughtUp || len(resp.Transactions) == 0) {
			if resp.CaughtUp {
				gathering = waiting
			}
			err = c.gather(gathering, resp)
		}
		switch {
		case err == nil:
		case len(resp.Transactions) > 0:
			resp.Message = CommitResponse(catena.Result{}, err).Message
		case gathering.Err() == nil || ctx.Err() != nil:
			return feedFailure(err)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return resp, nil
}

// Follow ends only with a failure. Its first response has the cursor at which it starts.
func (f feeds) Follow(ctx context.Context, req *api.ChangesRequest, stream *connect.ServerStream[api.ChangesResponse]) error {
	return f.serve(ctx, req, func(ctx context.Context, c *consumer) error {
		for resp := (&api.ChangesResponse{Outcome: api.Outcome_APPLIED, Cursor: c.Cursor(), CaughtUp: c.CaughtUp()}); ; {
			// The next response is due well within the time that this has to leave.
			_ = c.claim.deadlines.SetWriteDeadline(time.Now().Add(callTimeout))
			if err := stream.Send(resp); err != nil {
				return err
			}
			c.claim.set(c.base)
			c.claim.waited, resp = 0, new(api.ChangesResponse)
			if err := c.gather(ctx, resp); err != nil {
				return feedFailure(err)
			}
		}
	})
}
