package promises

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"example.com/catena"
)

// A route is one way to send commits, resolves and reads. It fills in the call's reply.
type route interface {
	send(ctx context.Context, c *call)
	name() string
}

type goRoute struct {
	client *catena.Client
	label  string
}

func (g goRoute) name() string { return g.label }

func (g goRoute) send(ctx context.Context, c *call) {
	switch c.Kind {
	case commitCall:
		c.Reply = replyOf(g.client.Commit(ctx, txnOf(c)))
	case resolveCall:
		resolve := g.client.Resolve
		if c.Peek {
			resolve = g.client.Peek
		}
		c.Reply = replyOf(resolve(ctx, c.Partition, idOf(c)))
	case readCall:
		g.read(ctx, c)
	}
}

func (g goRoute) read(ctx context.Context, c *call) {
	query := catena.NewQuery(c.Partition).Paged()
	for _, guard := range c.Guards {
		query.Guard(conditionOf(guard))
	}
	for _, l := range c.Looks {
		if query := query.In(cmp.Or(l.Partition, c.Partition)); l.Key != "" {
			query.Get(l.Key)
		} else if l.Counts {
			query.Count(l.span(), l.Limit)
		} else if l.Reverse {
			query.ScanReverse(l.span(), l.Limit)
		} else {
			query.Scan(l.span(), l.Limit)
		}
	}
	snapshot, err := g.client.Read(ctx, query)
	c.Reply, c.Versioned = replyOf(catena.Result{Version: snapshot.Version}, err), true
	var pages []look
	for _, page := range snapshot.Pages {
		pages = append(pages, look{Items: itemsOf(page.Items), Count: page.Count, Next: page.Next, Digest: page.Digest[:]})
	}
	var values []item
	for _, value := range snapshot.Values {
		values = append(values, itemOf("", value))
	}
	c.fill(values, pages)
}

// fill deals the answers of a read to its looks.
func (c *call) fill(values []item, pages []look) {
	for i := range c.Looks {
		switch l := &c.Looks[i]; {
		case c.Reply.Outcome != applied:
		case l.Key != "" && len(values) > 0:
			values[0].Key = l.Key
			l.Items, values = values[:1], values[1:]
		case l.Key == "" && len(pages) > 0:
			if l.Counts {
				l.Count = pages[0].Count
			}
			l.Paged, l.Items, l.Next, l.Digest, pages = true, pages[0].Items, pages[0].Next, pages[0].Digest, pages[1:]
		default:
			c.Reply.Outcome = "TOO_FEW_ANSWERS"
		}
	}
}

func (l *look) span() catena.Range { return catena.Range{Start: l.Start, End: l.End} }

func idOf(c *call) catena.ID {
	if c.Keep > 0 {
		return catena.NamedID(c.sentID()).KeptFor(c.Keep)
	} else if !c.Expiring {
		return catena.NamedID(c.sentID())
	}
	id, _ := catena.ParseExpiringID(c.ID) // the text came from ID.String
	return id
}

func txnOf(c *call) *catena.Txn {
	txn := catena.NewTxn(c.Partition).WithID(idOf(c))
	if c.AsRun {
		txn.AsRun()
	}
	if c.Began != 0 {
		txn.BegunAt(time.UnixMilli(c.Began))
	} else if c.Name != "" {
		txn.BegunAt(time.Time{})
	}
	for _, guard := range c.Bodies[0].Guards {
		txn.In(cmp.Or(guard.Partition, c.Partition)).Guard(conditionOf(guard))
	}
	for _, o := range c.Bodies[0].Ops {
		switch in := txn.In(cmp.Or(o.Partition, c.Partition)); {
		case o.Kind == "get":
			in.Get(o.Key)
		case o.Kind == "ttl_ms":
			in.PutFor(o.Key, expand(o.Value), time.Duration(o.N)*time.Millisecond)
		case o.Kind == "renew_ms":
			in.Renew(o.Key, time.Duration(o.N)*time.Millisecond)
		case o.Kind == "expire_at_ms":
			in.ExpireAt(o.Key, time.UnixMilli(o.N))
		case o.Kind == "persist":
			in.Persist(o.Key)
		case o.Kind == "credit":
			in.Credit(o.Key, o.N)
		case o.ToPartition != "":
			in.MoveTo(o.Key, o.ToPartition, o.To)
		default:
			addOp(txnWriter{in}, o)
		}
	}
	return txn
}

// A writer is a *catena.Run, or a Txn with the same signatures.
type writer interface {
	Put(key string, value []byte)
	SetCounter(key string, n int64)
	AddWithin(key string, n, floor, ceiling int64)
	Spend(key string, n int64)
	Delete(key string)
	DeletePrefix(prefix string)
	ClearPartition()
	Move(from, to string)
	Require(conditions ...catena.Condition)
}

type txnWriter struct{ txn *catena.Txn }

func (w txnWriter) Put(key string, value []byte)          { w.txn.Put(key, value) }
func (w txnWriter) SetCounter(key string, n int64)        { w.txn.SetCounter(key, n) }
func (w txnWriter) AddWithin(key string, n, lo, hi int64) { w.txn.AddWithin(key, n, lo, hi) }
func (w txnWriter) Spend(key string, n int64)             { w.txn.Spend(key, n) }
func (w txnWriter) Delete(key string)                     { w.txn.Delete(key) }
func (w txnWriter) DeletePrefix(prefix string)            { w.txn.DeletePrefix(prefix) }
func (w txnWriter) ClearPartition()                       { w.txn.ClearPartition() }
func (w txnWriter) Move(from, to string)                  { w.txn.Move(from, to) }
func (w txnWriter) Require(all ...catena.Condition)       { w.txn.Require(all...) }

func addOp(w writer, o op) {
	switch o.Kind {
	case "put":
		w.Put(o.Key, expand(o.Value))
	case "set_counter":
		w.SetCounter(o.Key, o.N)
	case "add":
		w.AddWithin(o.Key, o.N, o.Floor, o.Ceiling)
	case "spend":
		w.Spend(o.Key, o.N)
	case "delete":
		w.Delete(o.Key)
	case "delete_prefix":
		if o.Key == "" {
			w.ClearPartition()
		} else {
			w.DeletePrefix(o.Key)
		}
	case "move_to":
		w.Move(o.Key, o.To)
	default:
		w.Require(conditionOf(o))
	}
}

func conditionOf(o op) catena.Condition {
	switch o.Kind {
	case "exists":
		return catena.Exists(o.Key)
	case "absent":
		return catena.Absent(o.Key)
	case "version_is":
		return catena.VersionIs(o.Key, catena.Version(o.Version))
	case "value_is":
		return catena.ValueIs(o.Key, expand(o.Value))
	case "at_least":
		return catena.AtLeast(o.Key, o.N)
	case "at_most":
		return catena.AtMost(o.Key, o.N)
	}
	start, end := o.Page.covered()
	return catena.RangeUnchanged(catena.Range{Start: start, End: end}, catena.Digest(o.Page.Digest))
}

func itemOf(key string, v catena.Value) item {
	kind := map[catena.Kind]string{catena.Bytes: bytesKind, catena.Counter: counterKind}[v.Kind]
	return item{Key: key, Kind: kind, Value: labelOf(v.Bytes), Counter: v.Counter, Version: uint64(v.Version), Deadline: max(v.ExpiresAt.UnixMilli(), 0)}
}

func itemsOf(found []catena.Item) []item {
	var items []item
	for _, it := range found {
		items = append(items, itemOf(it.Key, it.Value))
	}
	return items
}

var outcomeNames = map[catena.Outcome]string{
	catena.Refused: refused, catena.Conflict: conflict, catena.Invalid: invalid,
	catena.Retryable: retryable, catena.Unknown: unknown, catena.TooOld: tooOld,
}

var reasonNames = map[catena.Reason]string{
	catena.ReasonMissing: "MISSING", catena.ReasonExists: "EXISTS",
	catena.ReasonVersionDiffers: "VERSION_DIFFERS", catena.ReasonValueDiffers: "VALUE_DIFFERS",
	catena.ReasonBelowFloor: "BELOW_FLOOR", catena.ReasonAboveCeiling: "ABOVE_CEILING",
	catena.ReasonOverflow: "COUNTER_OVERFLOW", catena.ReasonWrongKind: "WRONG_KIND",
	catena.ReasonRangeChanged: "RANGE_CHANGED", catena.ReasonCancelled: cancelled,
	catena.ReasonBadRequest: "BAD_REQUEST", catena.ReasonIDReused: idReused, catena.ReasonNoOutcome: noOutcome, catena.ReasonClockAhead: "CLOCK_AHEAD",
	catena.ReasonFrozen:     frozen,
	catena.ReasonOverloaded: overloaded, catena.ReasonDeadline: "DEADLINE", catena.ReasonDiskFull: diskFull,
}

// errGiveUp is the error of an Update function that changes its mind.
var errGiveUp = errors.New("the function gives up")

func replyOf(result catena.Result, err error) reply {
	var failure *catena.Error
	switch {
	case err == nil:
		var got []item
		for _, v := range result.Values {
			got = append(got, itemOf("", v))
		}
		return reply{Outcome: applied, Op: -1, Got: got, Version: uint64(result.Version),
			Counters: slices.Clone(result.Counters), Replay: result.Replay}
	case errors.As(err, &failure):
		return reply{Outcome: outcomeNames[failure.Outcome], Reason: reasonNames[failure.Reason],
			Op: failure.Op, Replay: failure.Replay, Message: failure.Message}
	case errors.Is(err, errGiveUp):
		return reply{Outcome: aborted, Op: -1}
	}
	return reply{Outcome: "UNTYPED", Op: -1, Message: err.Error()}
}
