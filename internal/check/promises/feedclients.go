package promises

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"connectrpc.com/connect"

	"example.com/catena"
	"example.com/catena/api"
)

// feedSilence ends a stream or a call whose node has been paused or cut off. A sound one answers far sooner.
const feedSilence = 5 * time.Second

func (l *workload) feedInGo(ctx context.Context, cursor string, prefixes []string, take func([]fed, string, bool) bool) error {
	from := catena.FromSnapshot()
	if cursor != "" {
		from = catena.FromCursor(cursor)
	}
	feed, err := l.clients[0].client.Changes(ctx, from, &catena.FeedOptions{PartitionPrefixes: prefixes})
	if err == nil {
		defer feed.Close()
	}
	for err == nil {
		var transactions []catena.Transaction
		if transactions, err = feed.Next(ctx); err == nil && !take(fedInGo(transactions), feed.Cursor(), feed.CaughtUp()) {
			return nil
		}
	}
	if errors.Is(err, catena.ErrRetryable) {
		return err
	}
	return errors.Join(errFeedFinal, err)
}

func fedInGo(transactions []catena.Transaction) (all []fed) {
	for _, t := range transactions {
		own := fed{partition: t.Partition, id: t.ID.String(), version: uint64(t.Version), time: t.Time, snapshot: t.Snapshot, restored: t.Restored, expired: t.Expired}
		for _, c := range t.Changes {
			change := fedChange{item: itemOf(c.Key, c.Value), prefix: c.Prefix}
			if added, known := c.Added(); known {
				change.added = &added
			}
			if c.Omitted > 0 {
				change.Kind = omittedKind
			}
			own.changes = append(own.changes, change)
		}
		all = append(all, own)
	}
	return all
}

func changesAfter(cursor string, prefixes []string) *api.ChangesRequest {
	req := &api.ChangesRequest{From: &api.ChangesRequest_Snapshot{Snapshot: true}, PartitionPrefixes: prefixes, WaitMs: 500}
	if cursor != "" {
		req.From = &api.ChangesRequest_Cursor{Cursor: cursor}
	}
	return req
}

func (l *workload) anyAddress() string { return l.addresses[rand.IntN(len(l.addresses))] }

func (l *workload) feedInGRPC(ctx context.Context, cursor string, prefixes []string, take func([]fed, string, bool) bool) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	silence := time.AfterFunc(feedSilence, cancel)
	defer silence.Stop()
	stream, err := l.grpcAt(l.anyAddress()).client.Follow(ctx, changesAfter(cursor, prefixes))
	if err != nil {
		return feedFailure(err)
	}
	defer stream.Close()
	for stream.Receive() {
		if !takeResponse(stream.Msg(), take) {
			cancel()
			return nil
		}
		silence.Reset(feedSilence)
	}
	return feedFailure(stream.Err())
}

func (l *workload) feedInJSON(ctx context.Context, cursor string, prefixes []string, take func([]fed, string, bool) bool) error {
	client := api.NewCatenaClient(l.http, l.url(l.anyAddress(), ""), connect.WithProtoJSON())
	for {
		asking, cancel := context.WithTimeout(ctx, feedSilence)
		resp, err := client.Changes(asking, changesAfter(cursor, prefixes))
		if cancel(); err != nil || !takeResponse(resp, take) {
			return feedFailure(err)
		}
		cursor = resp.GetCursor()
	}
}

func feedFailure(err error) error {
	if failure := api.Failure[*api.ChangesResponse](err); failure != nil && failure.GetOutcome() != api.Outcome_RETRYABLE {
		return fmt.Errorf("%w: %v", errFeedFinal, failure)
	}
	return err
}

func takeResponse(resp *api.ChangesResponse, take func([]fed, string, bool) bool) bool {
	var all []fed
	for _, t := range resp.GetTransactions() {
		own := fed{partition: t.GetPartition(), id: t.GetId(), version: t.GetVersion(), time: t.GetTime().AsTime(), snapshot: t.GetSnapshot(), restored: t.GetRestored(), expired: t.GetExpired()}
		for _, c := range t.GetChanges() {
			v := catena.Value{Version: catena.Version(cmp.Or(c.GetVersion(), t.GetVersion())), ExpiresAt: time.UnixMilli(c.GetExpiresAtMs())}
			switch c.GetContent().(type) {
			case *api.Change_Counter:
				v.Kind, v.Counter = catena.Counter, c.GetCounter()
			case *api.Change_Value, *api.Change_ValueBytes:
				v.Kind, v.Bytes = catena.Bytes, append([]byte(c.GetValue()), c.GetValueBytes()...)
			}
			change := fedChange{itemOf(c.GetKey()+string(c.GetKeyBytes()), v), c.GetPrefixDeleted(), c.Added}
			if c.GetOmitted() > 0 {
				change.Kind = omittedKind
			}
			own.changes = append(own.changes, change)
		}
		all = append(all, own)
	}
	return take(all, resp.GetCursor(), resp.GetCaughtUp())
}
