package catena

import (
	"time"
	"unsafe"

	"example.com/catena/internal/base/protocol/changes"
	"example.com/catena/internal/base/protocol/wire"
)

// Transaction is what one commit did to one partition, as a Feed gives it.
type Transaction struct {
	Partition string
	// Version is that of every key that it wrote. A partition's versions rise.
	Version Version
	// Time is when its shard ran it. It never falls within a partition.
	Time time.Time
	// Waited is set only by Client.EachPart, for a guest's part: it was applied so long after Time.
	Waited time.Duration
	// ID is zero for a snapshot and for an expiry.
	ID ID
	// Partitions is set if the commit named several. The first is its home, to which the ID belongs.
	// Each of them has its own part in the feed, with that ID. Those that the certificate may not read are empty.
	Partitions []string
	// Snapshot says that this is no transaction, but some keys of the partition as of Version.
	// A partition may have many of those, all before its first transaction.
	Snapshot bool
	// Expired says that the cluster has deleted the keys because their deadlines had passed.
	Expired bool
	// Restored says that this is a part of `catena restore --partition`, and has no ID. The first part deletes
	// all keys, and the last has no changes. No caller has seen the partition in between.
	Restored bool
	// Changes has the deleted prefixes first, and then each key once.
	Changes []Change
}

// Change is a key with its new value, which is missing after a delete.
type Change struct {
	Key string
	Value
	// Prefix says that every key that starts with Key was deleted.
	Prefix bool
	// Omitted is the length of a value whose Bytes are no longer kept. It has 4 KiB or more, and a later transaction has replaced it.
	Omitted int
	// Old is the value before, without its version. It is set only if the transaction has read that, as an add or a condition does,
	// and then for a missing key, a counter, or up to 256 bytes.
	Old *Value
	// MovedFrom is the key from which the transaction has moved the value.
	MovedFrom string
}

// Added returns by how much a counter has changed, if that is known and fits an int64.
func (c *Change) Added() (amount int64, known bool) {
	if c.Kind != Counter || c.Old == nil || c.Old.Kind == Bytes {
		return 0, false
	}
	if amount = c.Counter - c.Old.Counter; amount < 0 != (c.Counter < c.Old.Counter) {
		return 0, false
	}
	return amount, true
}

// slab hands out parts of few arrays, where one for each transaction would cost more than decoding it.
type slab[T any] []T

// take expects to be asked for as much about so many times.
func (s *slab[T]) take(n, times int) []T {
	const most = 1024
	if cap(*s)-len(*s) < n {
		*s = make([]T, 0, max(n, min(n*times, most)))
	}
	*s = (*s)[:len(*s)+n]
	return (*s)[len(*s)-n : len(*s) : len(*s)]
}

func decodeTransactions(pages []changes.Page) ([]Transaction, error) {
	return decodeDated(pages, func(r *changes.Record) int64 { return r.Time })
}

// decodeDated copies the names, and leaves the values in the pages.
func decodeDated(pages []changes.Page, timeOf func(*changes.Record) int64) (all []Transaction, _ error) {
	var (
		lists slab[Change]
		olds  slab[Value]
		text  slab[byte]
	)
	count := 0
	for i := range pages {
		count += changes.Count(pages[i].Records)
	}
	all = make([]Transaction, 0, count)
	name := func(b []byte) string {
		if len(b) == 0 {
			return ""
		}
		own := append(text.take(len(b), count-len(all))[:0], b...)
		return unsafe.String(unsafe.SliceData(own), len(own))
	}
	for i := range pages {
		err := changes.Each(pages[i].Records, func(r *changes.Record) {
			t := Transaction{
				Partition: name(r.Partition), Version: Version(r.Version), Time: time.UnixMilli(timeOf(r)),
				Snapshot: r.Cause == changes.Snapshot, Expired: r.Cause == changes.Expired, Restored: r.Cause == changes.Restored,
				Changes: lists.take(len(r.Changes), count-len(all)),
			}
			if r.Named {
				t.ID = NamedID(name(r.ID))
			} else if len(r.ID) > 0 {
				t.ID = ExpiringID([16]byte(r.ID))
			}
			for _, partition := range r.Joint.Partitions {
				t.Partitions = append(t.Partitions, name(partition))
			}
			for j := range r.Changes {
				from, c := &r.Changes[j], &t.Changes[j]
				if from.Value.Version == 0 && from.Value.Kind != wire.Missing {
					from.Value.Version = r.Version
				}
				c.Key, c.Value, c.Prefix, c.Omitted, c.MovedFrom = name(from.Key), valueOf(&from.Value), from.Prefix, from.Omitted, name(from.From)
				if from.HasOld {
					c.Old = &olds.take(1, count-len(all))[0]
					*c.Old = valueOf(&from.Old)
				}
			}
			all = append(all, t)
		})
		if err != nil {
			return nil, err
		}
	}
	return all, nil
}
