package engine

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math"
	"slices"
	"sync/atomic"

	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/storage/store/record"
	"example.com/catena/internal/storage/store/rows"
)

// The index of deadlines has an item for each row with a deadline that a flush has written. It is not updated when
// the row changes, so an item only says where to look. Replicas flush at different moments, so it is no part of their state.

// IndexItem is an item of the index. row is the stored form of a key.
type IndexItem struct {
	At  wire.Deadline
	Row []byte
}

const deadlineKeySize = 1 + 8

// indexEnd is past all items. It lies in their space, since a table whose deleted range ended at the next would pass for a pack.
var indexEnd = []byte{byte(record.SpaceDeadlines), 0xff}

// deadlineKey starts the keys of the items with this deadline.
func deadlineKey(b []byte, at wire.Deadline) []byte {
	return binary.BigEndian.AppendUint64(append(b, byte(record.SpaceDeadlines)), uint64(at))
}

func (i *IndexItem) appendKey(b []byte) []byte { return append(deadlineKey(b, i.At), i.Row...) }

// size is that of its key.
func (i *IndexItem) size() int { return deadlineKeySize + len(i.Row) }

// IsID reports whether the row is that of a named ID, and not of a key.
func (i *IndexItem) IsID() bool { return rows.Space(i.Row[0]) == record.SpaceNamed }

// Names returns the partition, and the key or the ID.
func (i *IndexItem) Names() (partition, key []byte, ok bool) {
	partition, key, _ = rows.SplitStored(i.Row)
	return partition, key, len(partition) > 0 && len(key) > 0 && (rows.Space(i.Row[0]) == rows.Data || i.IsID())
}

// writeDeadlines adds a file with one flush's part of the index. The items come in the order of their rows.
func writeDeadlines(b batch, items []IndexItem, swept wire.Deadline) error {
	if len(items) == 0 && swept == 0 {
		return nil
	}
	if err := b.EndFile(); err != nil {
		return err
	}
	// The range may be empty of items. It makes the file overlap the index: Pebble never merges one that overlaps nothing.
	if err := b.DeleteRange(deadlineKey(nil, 0), deadlineKey(nil, max(swept, 1))); err != nil {
		return err
	}
	slices.SortFunc(items, func(a, b IndexItem) int {
		if a.At != b.At {
			return cmp.Compare(a.At, b.At)
		}
		return bytes.Compare(a.Row, b.Row)
	})
	return writeItems(items, b.MayEndFile, func(key []byte) error { return b.Set(key, nil) })
}

// writeItems passes the keys of some that are in order to both functions.
func writeItems(items []IndexItem, mayEndFile, write func(key []byte) error) error {
	var key []byte
	for i := range items {
		key = items[i].appendKey(key[:0])
		if err := cmp.Or(mayEndFile(key), write(key)); err != nil {
			return err
		}
	}
	return nil
}

// ReadDeadlines returns at most so many items from one on that are before due, and the item after them, which is zero if there is none.
func ReadDeadlines(r Reader, from IndexItem, due wire.Deadline, most int) (items []IndexItem, next IndexItem, err error) {
	return readDeadlines(r, from, due, pageLimit{most, math.MaxInt})
}

func readDeadlines(r Reader, from IndexItem, due wire.Deadline, limit pageLimit) (items []IndexItem, next IndexItem, err error) {
	err = r.Scan(from.appendKey(nil), indexEnd, func(key, _ []byte) (bool, error) {
		var item IndexItem
		if len(key) > deadlineKeySize {
			item = IndexItem{wire.Deadline(binary.BigEndian.Uint64(key[1:])), bytes.Clone(key[deadlineKeySize:])}
		}
		if _, _, ok := item.Names(); !ok || item.At <= 0 {
			return false, record.Corrupt("the index of deadlines")
		}
		if limit.reached() || !item.At.Before(due) {
			next = item
			return false, nil
		}
		items = append(items, item)
		limit.spend(item.Row)
		return true, nil
	})
	return items, next, err
}

// IndexPage belongs to a worker until it is done.
type IndexPage struct {
	Items []IndexItem
	Next  IndexItem
	Done  atomic.Bool
	// limit never changes.
	limit pageLimit
}
