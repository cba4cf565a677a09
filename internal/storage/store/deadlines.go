package store

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"

	"example.com/catena/internal/base/wire"
	"example.com/catena/internal/storage/store/rows"
)

// The index of deadlines has an item for each row with a deadline that a flush has written. It is not updated when
// the row changes, so an item only says where to look. Replicas flush at different moments, so it is no part of their state.

// indexed is an item of the index. row is the stored form of a key.
type indexed struct {
	at  wire.Deadline
	row []byte
}

const deadlineKeySize = 1 + 8

// deadlineKey starts the keys of the items with this deadline.
func deadlineKey(b []byte, at wire.Deadline) []byte {
	return binary.BigEndian.AppendUint64(append(b, byte(spaceDeadlines)), uint64(at))
}

func (i *indexed) appendKey(b []byte) []byte { return append(deadlineKey(b, i.at), i.row...) }

func (i *indexed) isID() bool { return rows.Space(i.row[0]) == spaceNamed }

// names returns the partition, and the key or the ID.
func (i *indexed) names() (partition, key []byte, ok bool) {
	partition, key, _ = rows.SplitStored(i.row)
	return partition, key, len(partition) > 0 && len(key) > 0 && (rows.Space(i.row[0]) == rows.Data || i.isID())
}

// Swept is the record that says that no key has a deadline before this. Each replica's next flush drops those items of its earlier ones.
type Swept struct{ Before wire.Deadline }

func (*Swept) kind() recordKind               { return kindSwept }
func (s *Swept) append(payload []byte) []byte { return appendUvarints(payload, uint64(s.Before)) }
func (s *Swept) decode(body *wire.Decoder)    { s.Before = wire.Deadline(decodeMillis(body)) }
func (s *Swept) apply(r *entryReader)         { r.swept = max(r.swept, s.Before) }

// writeDeadlines adds a file with one flush's part of the index. The items come in the order of their rows.
func writeDeadlines(b batch, items []indexed, swept wire.Deadline) error {
	if len(items) == 0 && swept == 0 {
		return nil
	}
	if err := b.EndFile(); err != nil {
		return err
	}
	if swept > 0 {
		if err := b.DeleteRange(deadlineKey(nil, 0), deadlineKey(nil, swept)); err != nil {
			return err
		}
	}
	slices.SortFunc(items, func(a, b indexed) int {
		if a.at != b.at {
			return cmp.Compare(a.at, b.at)
		}
		return bytes.Compare(a.row, b.row)
	})
	var key []byte
	for i := range items {
		key = items[i].appendKey(key[:0])
		if err := cmp.Or(b.MayEndFile(key), b.Set(key, nil)); err != nil {
			return err
		}
	}
	return nil
}

// readDeadlines returns at most so many items from one on that are before due, and the item after them, which is zero if there is none.
func readDeadlines(r reader, from indexed, due wire.Deadline, most int) (items []indexed, next indexed, err error) {
	err = r.Scan(from.appendKey(nil), []byte{byte(spaceDeadlines) + 1}, func(key, _ []byte) (bool, error) {
		var item indexed
		if len(key) > deadlineKeySize {
			item = indexed{wire.Deadline(binary.BigEndian.Uint64(key[1:])), bytes.Clone(key[deadlineKeySize:])}
		}
		if _, _, ok := item.names(); !ok || item.at <= 0 {
			return false, corrupt("the index of deadlines")
		}
		if len(items) == most || !item.at.Before(due) {
			next = item
			return false, nil
		}
		items = append(items, item)
		return true, nil
	})
	return items, next, err
}
