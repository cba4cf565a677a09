package catena

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"

	"example.com/catena/internal/base/protocol/wire"
)

// Run is one run of an Update function. Its reads see one consistent state,
// with the run's own changes on top; a value that the run wrote has version
// zero and shows no deadline. Its changes are those of Txn, and are sent when the function returns nil.
//
// After a read fails the run cannot commit, and the function should return the
// error. Each key that it gets and each range that it scans counts as one operation.
type Run struct {
	*wholeRun
	// txn takes the changes of one partition, and seen has what was read there.
	txn  *Txn
	seen seen
}

// wholeRun is what the partitions of a run have in common.
type wholeRun struct {
	ctx    context.Context
	client *Client
	// parts begins with the home.
	parts   []*Run
	version Version
	failure *Error
}

func newRun(ctx context.Context, c *Client, partition string) *Run {
	return (&wholeRun{ctx: ctx, client: c}).addPart(NewTxn(partition))
}

func (w *wholeRun) addPart(txn *Txn) *Run {
	r := &Run{wholeRun: w, txn: txn, seen: seen{got: map[string]Value{}}}
	w.parts = append(w.parts, r)
	return r
}

// In returns the same run, such that the reads and changes made through
// the result are in another partition. Those made through r stay in r's.
func (r *Run) In(partition string) *Run {
	for _, part := range r.parts {
		if part.txn.partition == partition {
			return part
		}
	}
	return r.addPart(r.txn.In(partition))
}

// Put is Txn.Put.
func (r *Run) Put(key string, value []byte) { r.txn.Put(key, value) }

// SetCounter is Txn.SetCounter.
func (r *Run) SetCounter(key string, n int64) { r.txn.SetCounter(key, n) }

// Delete is Txn.Delete.
func (r *Run) Delete(key string) { r.txn.Delete(key) }

// DeletePrefix is Txn.DeletePrefix.
func (r *Run) DeletePrefix(prefix string) { r.txn.DeletePrefix(prefix) }

// ClearPartition is Txn.ClearPartition.
func (r *Run) ClearPartition() { r.txn.ClearPartition() }

// Move is Txn.Move.
func (r *Run) Move(from, to string) { r.txn.Move(from, to) }

// MoveTo is Txn.MoveTo.
func (r *Run) MoveTo(from, partition, to string) { r.txn.MoveTo(from, partition, to) }

// Credit is Txn.Credit.
func (r *Run) Credit(key string, n int64) { r.txn.Credit(key, n) }

// Add is Txn.Add. It does not read the counter, and so causes no conflict.
func (r *Run) Add(key string, n int64) { r.txn.Add(key, n) }

// AddWithin is Txn.AddWithin.
func (r *Run) AddWithin(key string, n, floor, ceiling int64) { r.txn.AddWithin(key, n, floor, ceiling) }

// Spend is Txn.Spend.
func (r *Run) Spend(key string, n int64) { r.txn.Spend(key, n) }

// Require is Txn.Require.
func (r *Run) Require(conditions ...Condition) { r.txn.Require(conditions...) }

// Get reads one key.
func (r *Run) Get(key string) (Value, error) {
	values, err := r.GetMany(key)
	if err != nil {
		return Value{}, err
	}
	return values[0], nil
}

// GetMany reads several keys in one round trip.
func (r *Run) GetMany(keys ...string) ([]Value, error) {
	changes := r.allChanges()
	origins := make([]origin, len(keys))
	var wanted []origin
	for i, key := range keys {
		o := trace(changes, r.txn.partition, key)
		if _, known := r.In(o.partition).seen.value(o.key); o.stored && !known {
			wanted = append(wanted, o)
		}
		origins[i] = o
	}
	if err := r.fetch(wanted); err != nil {
		return nil, err
	}
	values := make([]Value, len(keys))
	for i, o := range origins {
		values[i] = o.value(r)
	}
	return values, nil
}

// fetch reads the stored keys from which values come.
func (r *Run) fetch(wanted []origin) error {
	if len(wanted) == 0 {
		return nil
	}
	compare := func(a, b origin) int {
		return cmp.Or(strings.Compare(a.partition, b.partition), strings.Compare(a.key, b.key))
	}
	slices.SortFunc(wanted, compare)
	wanted = slices.CompactFunc(wanted, func(a, b origin) bool { return compare(a, b) == 0 })
	r.makeRoom(len(wanted) + 1)
	q := r.newQuery()
	for _, o := range wanted {
		q.In(o.partition).Get(o.key)
	}
	s, err := r.read(q)
	if err != nil {
		return err
	}
	for i, o := range wanted {
		r.In(o.partition).seen.addValue(o.key, s.Values[i])
	}
	return nil
}

// newQuery starts one in r's partition. Its home is the run's if anything was read there,
// since that should be the busiest. Otherwise a run that reads one guest would hold keys for nothing.
func (r *Run) newQuery() *Query {
	if home := r.parts[0]; home != r && len(home.seen.guards) > 0 {
		return NewQuery(home.txn.partition).In(r.txn.partition)
	}
	return NewQuery(r.txn.partition)
}

// read runs q on a snapshot in which all earlier reads still hold.
func (w *wholeRun) read(q *Query) (Snapshot, error) {
	if w.failure != nil {
		return Snapshot{}, w.failure
	}
	q = q.root().Paged()
	w.guard(&q.body)
	s, err := w.client.Read(w.ctx, q)
	if q.partition == w.parts[0].txn.partition {
		w.version = s.Version
	}
	w.failure, _ = errors.AsType[*Error](err)
	return s, err
}

// allChanges returns those of every partition. Each names its own, and a move that of its target.
func (w *wholeRun) allChanges() (changes []wire.Op) {
	home := w.parts[0].txn
	for d := wire.NewDecoder(home.ops); d.More(); {
		var op wire.Op
		if op.Decode(&d); len(op.Partition) == 0 {
			op.Partition = view(home.partition)
		}
		if op.Code == wire.OpMove && len(op.ToPartition) == 0 {
			op.ToPartition = op.Partition
		}
		if op.Code.IsChange() {
			changes = append(changes, op)
		}
	}
	return changes
}

// changes says which keys of r's partition change. A move away is a delete there, and one from elsewhere a put of no value.
func (r *Run) changes() (changes []wire.Op) {
	for _, op := range r.allChanges() {
		switch from, to := string(op.Partition) == r.txn.partition, op.Code == wire.OpMove && string(op.ToPartition) == r.txn.partition; {
		case from && !to && op.Code == wire.OpMove:
			changes = append(changes, wire.Op{Code: wire.OpDelete, Key: op.Key})
		case from:
			changes = append(changes, op)
		case to:
			changes = append(changes, wire.Op{Code: wire.OpPut, Key: op.Value})
		}
	}
	return changes
}
