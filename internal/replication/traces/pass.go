package traces

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"example.com/catena/internal/base/parallel"
	"example.com/catena/internal/base/protocol/changes"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/dispatch"
	"example.com/catena/internal/dispatch/consume"
	"example.com/catena/internal/storage/store/record"
)

const (
	// atOnce is how many parts are under way.
	atOnce = 256
	// pollBytes bounds the memory of the parts that have been read.
	pollBytes = 1 << 20
)

// pass reads the parts once.
type pass struct {
	*Checker
	shard      cluster.ShardID
	check      *record.Check
	dispatcher *dispatch.Dispatcher
	window     time.Duration

	adopted atomic.Int64
	// gap says which shard lacks parts that the pass should have read.
	gap error
}

func (p *pass) run(ctx context.Context) error {
	since := p.check.Since()
	// The shard's time may be ahead of the cluster's, and no consumer starts in the future.
	err := p.readFrom(ctx, min(int64(since), p.dispatcher.Date(time.Now()).Add(-time.Second).UnixMilli()))
	if failure, is := errors.AsType[*consume.Failure](err); is && failure.Status == changes.TooOld {
		p.gap = fmt.Errorf("shard %d has the parts of commits only from %s", failure.Shard, failure.Oldest.UTC().Format(time.RFC3339))
		return p.readFrom(ctx, changes.Oldest)
	}
	return err
}

func (p *pass) readFrom(ctx context.Context, since int64) error {
	question := changes.Question{Parts: true, Homes: p.check.Homes(), Since: since}
	options := consume.Options{Question: question, Range: cluster.AllHashes, Bytes: pollBytes, Patience: patience}
	consumer, err := consume.Open(ctx, p.dispatcher, options, p.ownParts)
	if err != nil {
		return fmt.Errorf("it waits, since %w", err)
	}
	defer consumer.Close()
	for !consumer.CaughtUp() {
		parts, err := consumer.Next(ctx)
		if _, waits := errors.AsType[consume.Unavailable](err); waits {
			p.Replicas.NoteCheck(p.shard, "it waits, since "+err.Error())
			_, err = p.awaitShard(ctx, p.shard, func(*record.Check) bool { return true })
		}
		now := time.Now()
		parts = slices.DeleteFunc(parts, func(part record.GuestPart) bool { return p.check.Skip(&part, now, p.window) })
		if err == nil && len(parts) > 0 {
			err = p.adoptAll(ctx, parts)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// ownParts returns those that may be of a commit which the shard has lost.
func (p *pass) ownParts(pages []changes.Page) (parts []record.GuestPart, err error) {
	for i := range pages {
		err = cmp.Or(err, changes.Each(pages[i].Records, func(r *changes.Record) {
			if part, is := p.check.PartIn(r); is {
				parts = append(parts, part)
			}
		}))
	}
	return parts, err
}

func (p *pass) adoptAll(ctx context.Context, parts []record.GuestPart) error {
	if p.check.Refillable {
		p.Replicas.NoteCheck(p.shard, "it stays empty for a refill, until a call or a backup needs it while it is not frozen")
		now, err := p.awaitShard(ctx, p.shard, func(check *record.Check) bool { return !check.Refillable })
		if err != nil {
			return err
		} else if now.Lost != p.check.Lost {
			return errors.New("it begins again after a refill")
		}
		p.check.Refillable = false
		p.Replicas.NoteCheck(p.shard, "")
	}
	return parallel.Do(ctx, len(parts), atOnce, func(ctx context.Context, i int) error { return p.adopt(ctx, &parts[i]) })
}

func (p *pass) adopt(ctx context.Context, part *record.GuestPart) (err error) {
	var answer wire.Outcome
	if part.Named {
		answer, err = p.call(ctx, part.Question())
		if answer.Status == wire.Invalid && p.check.IsOfLevel2() {
			// The guest's head runs an older program. The check is made again after the upgrade.
			return nil
		} else if err != nil {
			return err
		}
	}
	if adoption := part.Adoption(&answer, p.check.Lost.Before, p.window); adoption != nil {
		_, err = p.call(ctx, adoption)
		p.adopted.Add(1)
	}
	return err
}

// call returns an error unless the request is applied.
func (p *pass) call(ctx context.Context, r *wire.Request) (wire.Outcome, error) {
	outcome, err := p.dispatcher.Do(ctx, r)
	if err == nil && outcome.Status != wire.Applied {
		err = errors.New(outcome.Message)
	}
	if err != nil {
		return outcome, fmt.Errorf("it waits for shard %d: %s", p.Map().Owners().Locate(cluster.HashOfBytes(r.Partition)), strings.ReplaceAll(err.Error(), "\n", ": "))
	}
	return outcome, nil
}
