// Package consume follows the change feed: it polls the heads of the shards that its places name.
//
// Invariants:
//   - A place moves only when Next hands its page over. So a poll can be dropped at any time, and be made again at any replica.
//   - Each place is in at most one poll, so a partition's records come in order.
//   - A node has one poll for all its confirmed places, and one for the others, which may be slow to confirm.
package consume

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"example.com/catena/internal/base/protocol/changes"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/sleep"
	"example.com/catena/internal/dispatch"
)

const (
	// pollWait is how long a node holds a poll that it has nothing for. So it is how often a quiet cursor moves on.
	pollWait = time.Second
	// A node that has failed a poll, or served none of it, is left alone for restFor.
	restFor = 20 * time.Millisecond
	// The map is fetched every chartEvery, since a member that is no longer the head applies its entries late.
	chartEvery = time.Second
	// A consumer's first answer waits up to roundFor for those of the other nodes.
	roundFor = 250 * time.Millisecond
	// planEvery is how often a consumer that has no trouble looks at all its places.
	planEvery = 100 * time.Millisecond
	// mostAhead is how far a start may be in the future.
	mostAhead = 3 * time.Second
	// DefaultBytes is about what all polls together may bring.
	DefaultBytes = 8 << 20
)

// Options say what a consumer follows.
type Options struct {
	changes.Question
	// From is where it goes on. If that has no places, it starts on Range as Since and Snapshot say.
	From     Cursor
	Range    cluster.HashRange
	Snapshot bool
	Bytes    int
	// Patience is how long a shard may go without an answer before Next says so.
	Patience time.Duration
}

// Consumer belongs to one goroutine. Each poll's records are turned into a T on a goroutine of their own.
type Consumer[T any] struct {
	options    Options
	dispatcher *dispatch.Dispatcher
	decode     func(pages []changes.Page) (T, error)
	reserve    Reserve
	life       context.Context
	end        context.CancelCauseFunc

	chart *cluster.Map
	// parts are in the order of their ranges.
	parts   []*part
	polls   map[route]*poll[T]
	routes  int
	answers chan *poll[T]
	resting map[route]rest
	// turns counts each route's polls, so that each of its places is first in some. They count from firstTurn,
	// which is random, since a caller that reads in pages has a new consumer for each.
	turns     map[route]int
	firstTurn int
	// round has the answers of the first round that are yet to be taken.
	round      []*poll[T]
	firstRound bool
	// paged says that it serves one page, which has had records since gaveAt.
	paged  bool
	gaveAt time.Time
	// called is when Next last was.
	called time.Time
	// stuck is an error for the next step.
	stuck error
	// again is the poll that was last taken, if it has left its parts on its route. It is then made again without a new plan.
	again                        *poll[T]
	troubled, caughtUp           bool
	planned, charted, handedOver time.Time
}

type route struct {
	address string
	confirm bool
}

type rest struct {
	until time.Time
	cause error
	// silence is how long the last poll has gone unanswered, if that has ended it.
	silence time.Duration
}

// Failure is a shard's final word on a place.
type Failure struct {
	Status changes.Status
	Shard  cluster.ShardID
	// Oldest is the time from which a shard that says TooOld has every record.
	Oldest time.Time
	// Starting says that the consumer has seen nothing of the place yet.
	Starting bool
}

func (f *Failure) Error() string {
	switch f.Status {
	case changes.Off:
		return fmt.Sprintf("shard %d keeps no change feed; turn it on with `catena feed --keep 4h`", f.Shard)
	case changes.TooOld:
		return fmt.Sprintf("the change feed of shard %d reaches back only to %s", f.Shard, f.Oldest.UTC().Format("2006-01-02T15:04:05.000Z"))
	}
	if f.Starting {
		return fmt.Sprintf("a forced recovery has lost changes of shard %d that follow this start; start at a time after that recovery (--since), or from a snapshot (--snapshot)", f.Shard)
	}
	return fmt.Sprintf("the cursor has seen changes of shard %d that a forced recovery has lost; start again from a snapshot", f.Shard)
}

// Unavailable says that a shard has not answered for a while. The consumer can go on.
type Unavailable struct{ error }

func (u Unavailable) Unwrap() error { return u.error }

// ErrOtherCluster is the error for a cursor that another cluster has given, such as the one that this was restored from.
var ErrOtherCluster = errors.New("the cursor belongs to another cluster")

// Open returns once every place has a version, so a consumer from now on gets all that commits later.
func Open[T any](ctx context.Context, d *dispatch.Dispatcher, o Options, decode func([]changes.Page) (T, error)) (*Consumer[T], error) {
	c := &Consumer[T]{options: o, dispatcher: d, decode: decode, polls: map[route]*poll[T]{}, answers: make(chan *poll[T]), resting: map[route]rest{}, turns: map[route]int{}}
	_, _, life := d.HTTP()
	c.life, c.end = context.WithCancelCause(life)
	c.reserve, _ = ctx.Value(reserveKey{}).(Reserve)
	c.paged = ctx.Value(pageKey{}) != nil
	err := c.awaitSince(ctx)
	if err == nil {
		err = c.begin(ctx)
	}
	for err == nil && slices.ContainsFunc(c.parts, (*part).starts) {
		_, err = c.step(ctx)
	}
	if err != nil {
		c.Close()
		return nil, err
	}
	c.firstTurn, c.firstRound = rand.IntN(1<<30), true
	return c, nil
}

// ErrFuture is the error for a start that is too far ahead to wait for.
var ErrFuture = errors.New("the start is in the future")

// awaitSince lets a time come that is a little ahead, as by another machine's clock. A cursor cannot name one that has not.
func (c *Consumer[T]) awaitSince(ctx context.Context) error {
	ahead := time.UnixMilli(c.options.StartTime()).Sub(c.dispatcher.Date(time.Now()))
	if ahead > min(c.options.Patience, mostAhead) {
		return fmt.Errorf("%w, by %v", ErrFuture, ahead.Round(time.Second))
	} else if ahead > 0 && !sleep.For(ctx, ahead) {
		return context.Cause(ctx)
	}
	return nil
}

func (c *Consumer[T]) begin(ctx context.Context) (err error) {
	patient, cancel := context.WithTimeout(ctx, c.options.Patience)
	defer cancel()
	if c.chart, err = c.dispatcher.AwaitChart(patient); err != nil && patient.Err() != nil && ctx.Err() == nil {
		return Unavailable{fmt.Errorf("no node has given the cluster's map: %w", err)}
	} else if err != nil {
		return err
	}
	o := &c.options
	if len(o.From.Places) > 0 && o.From.Cluster != c.chart.Cluster {
		return fmt.Errorf("%w: %q, not %q", ErrOtherCluster, o.From.Cluster, c.chart.Cluster)
	}
	if o.Parts {
		for shard := range c.chart.Shards {
			c.parts = append(c.parts, &part{Place: changes.Place{HashRange: o.Range, Shard: cluster.ShardID(shard), Stage: changes.Starting}})
		}
		return nil
	}
	o.Alone = o.From.IsOfOnePartition()
	for _, p := range o.From.Places {
		c.parts = append(c.parts, &part{Place: p})
	}
	for h := o.Range.First; len(o.From.Places) == 0; h++ {
		at := c.chart.Owners().At(h)
		c.parts = append(c.parts, &part{Place: changes.Place{HashRange: at.Within(o.Range), Shard: at.Shard, Stage: changes.Starting, Copying: o.Snapshot}})
		if h = at.Last; h >= o.Range.Last {
			break
		}
	}
	return nil
}

// Close drops the polls in progress.
func (c *Consumer[T]) Close() { c.end(dispatch.ErrClosed) }

// Next returns the next answer that has records. It returns one that has none when the consumer has just caught
// up, and once in a while so that a quiet cursor can be saved. Once it has caught up, that takes a proof from every shard which begins with this call.
// After an error the cursor is as it was before the call, or has passed no record.
func (c *Consumer[T]) Next(ctx context.Context) (T, error) {
	caughtUp := c.CaughtUp()
	c.called = time.Now()
	for _, p := range c.parts {
		p.recent = proof{}
	}
	for {
		p, err := c.step(ctx)
		if err != nil {
			return *new(T), err
		}
		quiet := time.Since(c.handedOver) >= pollWait && (!caughtUp || !slices.ContainsFunc(c.parts, func(p *part) bool { return !p.meets(p.recent) }))
		if p.hasRecords() || !caughtUp && c.CaughtUp() || quiet {
			if c.handedOver = time.Now(); c.paged && c.gaveAt.IsZero() && p.hasRecords() {
				c.gaveAt = c.handedOver
			}
			return p.records, nil
		}
	}
}

// step returns a poll that has been answered, whose pages it has taken.
func (c *Consumer[T]) step(ctx context.Context) (*poll[T], error) {
	for {
		if err := cmp.Or(context.Cause(ctx), context.Cause(c.life)); err != nil {
			return nil, err
		}
		if err := c.stuck; err != nil {
			c.stuck = nil
			return nil, err
		}
		now, wait, again := time.Now(), planEvery, c.again
		if err := c.endOfPage(now); err != nil {
			return nil, err
		}
		if c.again = nil; c.troubled {
			wait = restFor
		}
		if again != nil && now.Sub(c.planned) < wait {
			c.start(again.to, again.parts, again.sendAt, now)
		} else if c.plan(now); c.troubled {
			wait = restFor
			if err := c.overdue(now); err != nil {
				return nil, err
			}
		}
		if p := c.nextAnswer(ctx, wait); p != nil {
			if taken, err := c.take(ctx, p); taken || err != nil {
				return p, err
			}
		}
	}
}

// nextAnswer takes those of the first round in a random order. Otherwise the quickest nodes would fill every page.
func (c *Consumer[T]) nextAnswer(ctx context.Context, wait time.Duration) *poll[T] {
	if len(c.round) == 0 && !c.receive(ctx, time.After(wait)) {
		return nil
	}
	if c.firstRound {
		for end := time.After(roundFor); c.firstRound; {
			c.firstRound = len(c.round) < len(c.polls) && c.receive(ctx, end)
		}
		rand.Shuffle(len(c.round), func(i, j int) { c.round[i], c.round[j] = c.round[j], c.round[i] })
	}
	p := c.round[0]
	c.round = slices.Delete(c.round, 0, 1)
	return p
}

// receive adds an answer to the round, if one comes in time.
func (c *Consumer[T]) receive(ctx context.Context, end <-chan time.Time) bool {
	select {
	case p := <-c.answers:
		c.round = append(c.round, p)
		return true
	case <-end:
	case <-ctx.Done():
	case <-c.life.Done():
	}
	return false
}

// plan gives each part a poll, unless its node is resting or it has none.
func (c *Consumer[T]) plan(now time.Time) {
	c.join()
	if chart, _, _ := c.dispatcher.Chart(); chart != nil {
		c.chart = chart
	}
	opening := slices.ContainsFunc(c.parts, (*part).starts)
	wanted, suspects := map[route][]*part{}, map[string]bool{}
	var quiet time.Duration
	for _, p := range c.parts {
		if opening && !p.starts() {
			continue
		}
		if p.askedAt.IsZero() {
			p.askedAt = now
		}
		to := c.routeOf(p)
		if _, failed := c.resting[to]; failed || to.address == "" || c.waits(p, now, pollWait/2) {
			suspects[to.address], quiet = true, max(quiet, now.Sub(p.askedAt))
		}
		if to.address != "" && now.After(c.resting[to].until) {
			wanted[to] = append(wanted[to], p)
		}
	}
	if len(suspects) > 0 || now.Sub(c.charted) >= chartEvery {
		c.charted = now
		c.dispatcher.DoubtChart(suspects, quiet)
	}
	c.routes = len(wanted)
	for to, p := range c.polls {
		if !slices.Equal(p.parts, wanted[to]) {
			p.cancel()
			delete(c.polls, to)
		}
	}
	for to, parts := range wanted {
		if c.polls[to] == nil {
			c.start(to, parts, time.Time{}, now)
		}
	}
	c.planned, c.troubled = now, len(suspects) > 0
}

// waits reports whether a part's answer is so long overdue. One that only waits for Next is not.
func (c *Consumer[T]) waits(p *part, now time.Time, overdue time.Duration) bool {
	if p.askedAt.IsZero() || now.Sub(p.askedAt) <= pollWait+overdue {
		return false
	}
	running := c.polls[c.routeOf(p)]
	return running == nil || !running.answered.Load()
}

// routeOf leads to the head, which applies each entry at once.
func (c *Consumer[T]) routeOf(p *part) route {
	to := route{confirm: !p.confirmed}
	if int(p.Shard) < len(c.chart.Shards) {
		if members := c.chart.Shards[p.Shard].Members; len(members) > 0 && members[0].Role == cluster.Full {
			to.address = c.chart.Nodes[members[0].Node].Address
		}
	}
	return to
}

// overdue reports a part that has waited for too long, and has the others wait as long again before they are reported.
func (c *Consumer[T]) overdue(now time.Time) error {
	i := slices.IndexFunc(c.parts, func(p *part) bool { return c.waits(p, now, c.options.Patience) })
	if i < 0 {
		return nil
	}
	first := c.parts[i]
	for _, p := range c.parts {
		p.askedAt = time.Time{}
	}
	cause := cmp.Or(c.resting[c.routeOf(first)].cause, context.DeadlineExceeded)
	return Unavailable{fmt.Errorf("shard %d has not served its change feed for %v: %w", first.Shard, c.options.Patience, cause)}
}

// take moves the places on by an answer, unless its poll has failed or been dropped.
func (c *Consumer[T]) take(ctx context.Context, p *poll[T]) (taken bool, _ error) {
	if c.polls[p.to] != p {
		return false, nil
	}
	delete(c.polls, p.to)
	if err := c.finish(ctx, p); err != nil {
		return false, err
	}
	if err := p.failure(); err != nil {
		return false, err
	}
	// The next poll begins with the first place that this one had no room for.
	if skipped := slices.IndexFunc(p.pages, func(page changes.Page) bool { return page.Status == changes.Unserved && page.Behind }); skipped > 0 {
		c.turns[p.to] += skipped - 1
	}
	served, stays := false, p.err == nil && !p.to.confirm
	for i := range p.pages {
		page, own := &p.pages[i], p.parts[(i+p.shift)%len(p.parts)]
		switch own.behind = page.Behind; {
		case page.Status == changes.Served:
			served = served || !own.bounces(page.Next[0])
			if taken = true; !p.sendAt.Before(c.called) {
				own.recent = own.recent.after(page, time.Now())
			}
			if next := own.after(page, time.Now()); len(next) == 1 {
				*own = *next[0]
				c.noteStuck(own, p.sendAt)
			} else {
				at := slices.Index(c.parts, own)
				c.parts, stays = slices.Replace(c.parts, at, at+1, next...), false
			}
		case page.Behind:
			own.askedAt = time.Time{}
		default:
			own.confirmed, served = false, served || page.Status == changes.Unsure
		}
		stays = stays && own.confirmed
	}
	if delete(c.resting, p.to); !served {
		c.resting[p.to] = rest{time.Now().Add(restFor), cmp.Or(p.err, errUnserved), p.silence}
	} else if stays {
		c.again = p
	}
	return taken, nil
}

// noteStuck reports a hold that a poll has still met, although that was sent long after the hold was first seen.
func (c *Consumer[T]) noteStuck(p *part, sent time.Time) {
	if p.held && sent.Sub(p.awaitedAt) > c.options.Patience {
		p.awaitedAt = sent
		c.stuck = Unavailable{fmt.Errorf("shard %d has waited for %v to hear whether a commit over several partitions has applied", p.Shard, c.options.Patience)}
	}
}

var errUnserved = errors.New("its head has not confirmed its state, or the shard does not have the range yet")

// join makes one part of neighbours that have come to the same place, as after ranges have been moved together.
func (c *Consumer[T]) join() {
	parts := c.parts[:1]
	for _, p := range c.parts[1:] {
		if last := len(parts) - 1; parts[last].joins(p) {
			joined := *parts[last]
			joined.Last, joined.goal, joined.recent = p.Last, max(joined.goal, p.goal), proof{}
			parts[last] = &joined
		} else {
			parts = append(parts, p)
		}
	}
	c.parts = parts
}

// CaughtUp reports whether Next has returned all that was committed before Open.
func (c *Consumer[T]) CaughtUp() bool {
	c.caughtUp = c.caughtUp || !slices.ContainsFunc(c.parts, func(p *part) bool { return !p.caughtUp() })
	return c.caughtUp
}

// Cursor returns the place after all that Next has returned.
func (c *Consumer[T]) Cursor() Cursor {
	cursor := Cursor{c.chart.Cluster, make([]changes.Place, 0, len(c.parts))}
	for _, p := range c.parts {
		if last := len(cursor.Places) - 1; last >= 0 && adjoin(cursor.Places[last], p.Place) {
			cursor.Places[last].Last = p.Last
		} else {
			cursor.Places = append(cursor.Places, p.Place)
		}
	}
	return cursor
}
