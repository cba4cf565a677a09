package catena

import (
	"time"

	"example.com/catena/internal/base/protocol/wire"
)

// Query is a list of gets and scans, which Read answers from
// one snapshot. Its methods return the Query. It may be read any number of times.
type Query struct {
	body
	// whole is as in Txn.
	whole *Query
	paged bool
}

// NewQuery starts a query on a partition.
func NewQuery(partition string) *Query { return &Query{body: body{partition: partition}} }

// In returns the same query, such that the gets, scans and guards added through
// the result are in another partition. Those added through q stay in q's.
func (q *Query) In(partition string) *Query {
	return &Query{body: body{partition: partition}, whole: q.root()}
}

func (q *Query) root() *Query {
	if q.whole != nil {
		return q.whole
	}
	return q
}

func (q *Query) add(op *wire.Op) *Query {
	root := q.root()
	if q != root {
		root.place(op, q.partition)
	}
	root.ops = op.Append(root.ops)
	return q
}

// Reset empties q and keeps its buffers. It also readies a zero Query.
func (q *Query) Reset(partition string) *Query {
	q = q.root()
	q.body, q.paged = q.emptied(partition), false
	return q
}

// Get asks for one Value for each key.
func (q *Query) Get(keys ...string) *Query {
	for _, key := range keys {
		q.add(&wire.Op{Code: wire.OpGet, Key: view(key)})
	}
	return q
}

// Paged says that the caller goes on from each Page's Next, so a page may stop wherever the reply is full.
// Otherwise a page has its whole range or its limit of keys, and a read that cannot give that is invalid.
func (q *Query) Paged() *Query {
	q.root().paged = true
	return q
}

// Scan asks for one Page with the first limit keys of a range, or all of them if limit is zero. See Paged.
func (q *Query) Scan(r Range, limit int) *Query { return q.page(wire.OpScan, r, limit) }

// ScanReverse is Scan from the range's last key down.
func (q *Query) ScanReverse(r Range, limit int) *Query { return q.page(wire.OpScanReverse, r, limit) }

// Count asks for a Page that has a Count and no Items. It stops at limit keys, unless that is zero.
// It can cover 8 MiB of their names; see Paged, and Client.CountUpTo for more.
func (q *Query) Count(r Range, limit int) *Query { return q.page(wire.OpCount, r, limit) }

func (q *Query) page(code wire.OpCode, r Range, limit int) *Query {
	return q.add(&wire.Op{Code: code, Key: view(r.Start), Value: view(r.End), N: int64(limit)})
}

// Guard adds conditions that revalidate earlier reads on the same snapshot.
// One that fails is a conflict.
func (q *Query) Guard(conditions ...Condition) *Query {
	root := q.root()
	root.guards = root.appendConditions(root.guards, q.partition, conditions)
	return q
}

// Range is the keys from Start up to but not including End, in byte order. An
// empty End is no end, so the zero Range is the whole partition.
type Range struct{ Start, End string }

// Prefix returns the range of the keys that start with prefix.
func Prefix(prefix string) Range { return Range{prefix, string(wire.PrefixEnd(view(prefix)))} }

// Contains reports whether key is in the range.
func (r Range) Contains(key string) bool {
	return key >= r.Start && wire.Before(view(key), view(r.End))
}

// Kind is what a key holds.
type Kind byte

// The kinds of value.
const (
	Missing = Kind(wire.Missing)
	Bytes   = Kind(wire.Bytes)
	Counter = Kind(wire.Counter)
)

// Value is a key's content. The zero Value is a missing key.
type Value struct {
	Kind    Kind
	Version Version
	Bytes   []byte
	Counter int64
	// ExpiresAt is zero unless the key expires.
	ExpiresAt time.Time
}

// Exists reports whether the key has a value.
func (v Value) Exists() bool { return v.Kind != Missing }

// Item is a key that a scan found.
type Item struct {
	Key string
	Value
}

// Digest sums up the keys and versions in a range.
type Digest [16]byte

// Page is the result of one scan or count.
type Page struct {
	Partition string
	Items     []Item
	// Count is the number of keys in Covered.
	Count int
	// Next is the Start of the next page's range, or after ScanReverse its End. It is empty if there is none.
	Next string
	// Covered is the part of the scan's range that Items and Digest describe.
	Covered Range
	Digest  Digest
}

// CutShort reports whether the page ends before both its range and the limit that it was asked for, which is zero for none.
func (p *Page) CutShort(limit int) bool { return p.Next != "" && (limit == 0 || p.Count < limit) }

// Unchanged returns the condition that the page is still true. It is about the page's partition, wherever it is added.
func (p *Page) Unchanged() Condition {
	c := RangeUnchanged(p.Covered, p.Digest)
	c.op.Partition = view(p.Partition)
	return c
}

// Snapshot is the answer to a Query.
type Snapshot struct {
	// Version is the newest commit in the snapshot of the shard that has the query's first partition.
	Version Version
	// Values has the result of each get, in order.
	Values []Value
	// Pages has the result of each scan and count, in order.
	Pages []Page
}

// decode reads one result for each of the request's queries, reusing the space of s.
// It returns the index of the first page that is cut short, or -1.
func (s *Snapshot) decode(r *wire.Request, reply *wire.Decoder) (short int) {
	s.Values, s.Pages, short = s.Values[:0], s.Pages[:0], -1
	var op wire.Op
	for d := wire.NewDecoder(r.Ops); d.More(); {
		if op.Decode(&d); op.Code == wire.OpGet {
			s.Values = append(s.Values, decodeValue(reply))
			continue
		}
		page := decodePage(r.In(&op), &op, reply)
		if short < 0 && page.CutShort(int(op.N)) {
			short = len(s.Pages)
		}
		s.Pages = append(s.Pages, page)
	}
	return short
}

func decodeValue(d *wire.Decoder) Value {
	var v wire.Value
	v.Decode(d)
	return valueOf(&v)
}

func valueOf(v *wire.Value) Value {
	value := Value{Kind: Kind(v.Kind), Version: Version(v.Version), Bytes: v.Bytes, Counter: v.Counter}
	if v.Deadline != 0 {
		value.ExpiresAt = time.UnixMilli(int64(v.Deadline))
	}
	return value
}

func decodePage(partition []byte, op *wire.Op, d *wire.Decoder) Page {
	page := Page{Partition: string(partition), Covered: Range{string(op.Key), string(op.Value)}}
	if op.Code == wire.OpCount {
		page.Count = int(d.Uvarint())
	}
	for key := d.Bytes(); len(key) > 0; key = d.Bytes() {
		page.Items = append(page.Items, Item{string(key), decodeValue(d)})
		page.Count++
	}
	var end wire.PageEnd
	end.Decode(d)
	if page.Next, page.Digest = string(end.Next), Digest(end.Digest); page.Next != "" {
		page.Covered, _ = page.Covered.cut(op.Code, page.Next)
	}
	return page
}

// cut parts a scan's range at a page's Next.
func (r Range) cut(code wire.OpCode, next string) (covered, rest Range) {
	if code == wire.OpScanReverse {
		return Range{next, r.End}, Range{r.Start, next}
	}
	return Range{r.Start, next}, Range{next, r.End}
}
