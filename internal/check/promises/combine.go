package promises

import (
	"fmt"
	"slices"
	"time"
)

// A write of an owner has each of its properties drawn by itself, so that every feature meets every other.
var (
	operations = []string{"put", "ttl_ms", "set_counter", "add", boundedAdd, "credit", "spend", "delete", "delete_prefix", clearPartition,
		"move_to", moveAcross, "get", "renew_ms", "expire_at_ms", "persist",
		"exists", "absent", "version_is", "value_is", "at_least", "at_most", "range_is"}
	idKinds = []string{namedID, expiringID, keptID, undatedID}
	// All owners have the same keys, so that a name which strays into another partition hits one.
	ownedKeys = []string{"k/0", "k/1", "k/2", "m/0", "m/1"}
)

const (
	boundedAdd     = "add within bounds"
	clearPartition = "clear_partition"
	moveAcross     = "move to another partition"

	namedID    = "named ID"
	expiringID = "expiring ID"
	keptID     = "named ID that ends"
	undatedID  = "undated ID that ends"

	// A lifetime of up to so many ms can end while its commit is under way.
	brief = 20
	// storedApart is the size from which a value is not kept with its key.
	storedApart = 4096
)

func (o *Options) interfaces() []string {
	all := []string{"go", "json", "grpc", "batch", "stream"}
	if o.TypeScript != "" {
		all = append(all, viaTypeScript)
	}
	return all
}

func (w *worker) routeBy(name string) route {
	switch node := w.random.IntN(len(w.addresses)); name {
	case "json":
		return w.jsonAt(w.addresses[node])
	case "grpc":
		return w.grpcAt(w.addresses[node])
	case "batch":
		return w.bundles[2*node]
	case "stream":
		return w.bundles[2*node+1]
	case viaTypeScript:
		if w.typeScript != nil { // it has ended by the audit
			return w.typeScript
		}
	}
	return pick(w, w.clients)
}

// fits reports whether an interface can send a kind of ID.
func fits(via, idKind string) bool {
	return via != viaTypeScript || idKind != keptID && idKind != undatedID
}

// interfaceFor draws one that can send c.
func (w *worker) interfaceFor(c *call) string {
	return pick(w, slices.DeleteFunc(w.options.interfaces(), func(via string) bool { return !fits(via, c.idKind()) }))
}

// identify gives c a new ID of any kind, from a client whose clock shows now.
func (w *worker) identify(c *call, now time.Time) {
	w.named(c)
	switch kind := pick(w, idKinds); kind {
	case expiringID:
		w.expiring(c, now)
	case keptID, undatedID:
		c.Name, c.Keep = c.ID, pick(w, []time.Duration{time.Second, time.Minute})
		if kind == keptID {
			c.Began = now.UnixMilli()
		}
	}
}

func (c *call) idKind() string {
	switch {
	case c.Expiring:
		return expiringID
	case c.Keep == 0:
		return namedID
	case c.Began == 0:
		return undatedID
	}
	return keptID
}

// A draft is a body that is being drawn, with the state that it would leave so far.
type draft struct {
	*worker
	owner *owner
	body  *body
	state state
}

// combine draws a write on o's partitions. Most of its operations are made to succeed.
func (w *worker) combine(o *owner) *call {
	c := &call{Kind: commitCall, Spans: true, Partition: pick(w, o.partitions)}
	w.identify(c, time.Now())
	d := &draft{w, o, &body{Tag: w.tags.Add(1)}, slices.Clone(o.state)}
	for w.chance(35) {
		d.body.Guards = append(d.body.Guards, d.test(pick(w, operations[slices.Index(operations, "exists"):]), pick(w, o.partitions), pick(w, ownedKeys)))
	}
	for more := true; more; more = w.chance(40) && len(d.body.Ops) < 8 {
		kind, partition, key := pick(w, operations), pick(w, []string{c.Partition, pick(w, o.partitions), pick(w, o.partitions)}), pick(w, ownedKeys)
		// A version or a digest holds only for what the commit has not written.
		if kind != "version_is" && kind != "range_is" && w.chance(60) || w.chance(5) {
			d.fill(partition, key, slices.Contains([]string{"add", boundedAdd, "credit", "spend", "at_least", "at_most"}, kind))
		}
		d.operate(kind, partition, key)
		if kind == moveAcross { // nothing may use its target afterwards
			break
		}
		if w.chance(35) {
			d.fill(partition, key, w.chance(15))
		}
	}
	c.Bodies = []*body{d.body}
	return c
}

func (d *draft) add(o op) {
	d.body.Ops = append(d.body.Ops, o)
	d.state.step(o.flat(), unborn)
}

// fill gives a key a value of any size or a counter, and any lifetime.
func (d *draft) fill(partition, key string, counter bool) {
	if counter {
		d.operate("set_counter", partition, key)
	} else {
		d.operate(pick(d.worker, []string{"put", "put", "ttl_ms"}), partition, key)
	}
	if d.chance(50) {
		d.operate(pick(d.worker, []string{"renew_ms", "expire_at_ms", "expire_at_ms"}), partition, key)
	}
}

func (d *draft) sizedValue() string {
	size := pick(d.worker, []int{0, 0, 1, 1, 1, 1, storedApart + d.random.IntN(2), drafted + d.random.IntN(drafted+storedApart)})
	if size > 1 {
		return fmt.Sprintf("v%d*%d", d.tags.Add(1), size)
	}
	return []string{"", fmt.Sprint("v", d.tags.Add(1))}[size]
}

func (d *draft) lifetime() int64 { return 1 + d.random.Int64N(pick(d.worker, []int64{brief, 5000})) }

func (d *draft) operate(kind, partition, key string) {
	o := op{Kind: kind, Partition: partition, Key: key}
	switch amount := 1 + d.random.Int64N(9); kind {
	case "put":
		o.Value = d.sizedValue()
	case "ttl_ms":
		o.Value, o.N = d.sizedValue(), d.lifetime()
	case "renew_ms":
		o.N = d.lifetime()
	case "expire_at_ms":
		o.N = time.Now().UnixMilli() + pick(d.worker, []int64{-60_000, -1, d.lifetime()})
	case "set_counter":
		o.N = 4 * amount
	case "credit", "spend":
		o.N = amount
	case "add":
		o = unbounded(key, amount-5)
		o.Partition = partition
	case boundedAdd:
		o.Kind, o.N, o.Ceiling = "add", amount-5, 36
	case "delete_prefix":
		o.Key = key[:2+d.random.IntN(2)]
	case clearPartition:
		o.Kind, o.Key = "delete_prefix", ""
	case "move_to", moveAcross:
		target := partition
		for kind == moveAcross && target == partition {
			target = pick(d.worker, d.owner.partitions)
			o.Kind, o.ToPartition = "move_to", target
		}
		if o.To = pick(d.worker, ownedKeys); d.chance(70) {
			d.operate("delete", target, o.To)
		}
	case "get":
		if size, _ := sizeOf(d.state.get(flatKey(partition, key)).Value); size > 0 { // it would pass the limit of a commit's gets
			o.Kind = "exists"
		}
	case "delete", "persist":
	default:
		o = d.test(kind, partition, key)
	}
	d.add(o)
}

// test returns a condition that goes by what the draft knows of the key.
func (d *draft) test(kind, partition, key string) op {
	o, known := op{Kind: kind, Partition: partition, Key: key}, d.state.get(flatKey(partition, key))
	switch kind {
	case "version_is":
		o.Version = d.owner.state.get(known.Key).Version
	case "value_is":
		o.Value = known.Value
	case "at_least", "at_most":
		o.N = known.Counter + pick(d.worker, []int64{0, 0, 0, 1, -1})
	case "range_is":
		o.Key, o.Page = "", &d.owner.pages[slices.Index(d.owner.partitions, partition)]
	}
	return o
}
