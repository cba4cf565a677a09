package store

import (
	"bytes"
	"errors"

	"example.com/catena/internal/base/wire"
	"example.com/catena/internal/storage/store/rows"
)

var (
	errCold    = errors.New("the call needs the disk")
	errTooMuch = errors.New("the request has to read more than 48 MiB of keys and values")
)

// view is one partition as one call sees it. It is the txn.State that joins the layers.
type view struct {
	shard     *Shard
	partition *rows.Partition
	// uncommitted says whether the overlay is included.
	uncommitted bool
	// fetch has what was read from the disk for the call. It may be nil.
	fetch *fetch
	// lacking is the page for want of which Scan returned errCold.
	lacking *page
	// passedDeleted says that Scan met rows that are on the disk but deleted.
	passedDeleted bool
}

// Get implements txn.State.
func (v *view) Get(name []byte, content bool, value *wire.Value) error {
	k := v.partition.Key(rows.Data, name)
	if err := v.get(&k, content, value); err != nil {
		return err
	}
	if value.Kind == wire.Missing {
		*value = wire.Value{}
	} else if v.uncommitted {
		if _, hidden := v.shard.overlay.hiding(k.Partition, name, value.Version); hidden {
			*value = wire.Value{}
		}
	}
	return nil
}

// get finds the newest value that was written to a key. It ignores the overlay's cuts.
func (v *view) get(k *rows.Key, content bool, value *wire.Value) error {
	if v.uncommitted {
		if newest := v.shard.overlay.get(k); newest != nil {
			*value = *newest
			return nil
		}
	}
	if v.shard.rows.Get(k, content, value) {
		return nil
	}
	row := v.fetch.row(k, content)
	if row == nil {
		return errCold
	}
	if v.shard.rows.Hides(k, row.value.Version) {
		*value = wire.Value{}
		return nil
	}
	if content && row.partial {
		return errTooMuch
	}
	*value = row.value
	return nil
}

// verdict returns what is recorded for an ID, or nil.
func (v *view) verdict(space rows.Space, id []byte) ([]byte, error) {
	k := v.partition.Key(space, id)
	if space == spaceNamed {
		var value wire.Value
		err := v.get(&k, true, &value)
		return value.Bytes, err
	}
	if value := v.shard.overlay.get(&k); value != nil {
		return value.Bytes, nil
	}
	if verdict, known := v.shard.ids.Find(&k); known {
		return verdict, nil
	}
	if v.fetch != nil && v.fetch.expiring != nil {
		return v.fetch.expiring.verdict, nil
	}
	return nil, errCold
}

// Scan implements txn.State. It merges the names that memory has changed with
// the pages read from the disk; where both have a name, memory is newer.
func (v *view) Scan(start, end []byte, content bool, visit func([]byte, *wire.Value) bool) error {
	stored := diskCursor{view: v, at: start, end: end, content: content}
	if err := stored.next(); err != nil {
		return err
	}
	applied := v.shard.rows.Changed(v.partition.Name, start)
	var uncommitted [][]byte
	if v.uncommitted {
		uncommitted = v.shard.overlay.changed(v.partition.Name, start, end)
	}
	for {
		name := applied.Peek()
		if len(uncommitted) > 0 && (name == nil || bytes.Compare(uncommitted[0], name) < 0) {
			name = uncommitted[0]
		}
		changed := name != nil && (stored.name == nil || bytes.Compare(name, stored.name) <= 0)
		if !changed {
			name = stored.name
		}
		if name == nil || !wire.Before(name, end) {
			return nil
		}
		value := &stored.value
		if changed {
			value = &stored.spare
			if err := v.Get(name, content, value); err != nil {
				return err
			}
			if applied.Skip(name); len(uncommitted) > 0 && bytes.Equal(uncommitted[0], name) {
				uncommitted = uncommitted[1:]
			}
		}
		if value.Kind != wire.Missing && !visit(name, value) {
			return nil
		}
		if bytes.Equal(name, stored.name) {
			v.passedDeleted = v.passedDeleted || value.Kind == wire.Missing
			if err := stored.next(); err != nil {
				return err
			}
		}
	}
}

// diskCursor walks the fetched rows of a range that no cut hides.
type diskCursor struct {
	view    *view
	end     []byte
	content bool
	// at is the least name that may come next, as far as the rest of page does not say more.
	at   []byte
	page *page
	rest wire.Decoder

	// name is nil at the end of the range.
	name         []byte
	value, spare wire.Value
}

func (c *diskCursor) next() error {
	for {
		if !c.rest.More() {
			if more, err := c.turnPage(); !more {
				c.name = nil
				return err
			}
			continue
		}
		c.name = c.rest.Bytes()
		if c.value.Decode(&c.rest); bytes.Compare(c.name, c.at) < 0 {
			continue
		}
		prefix, hidden := c.view.shard.rows.Cuts().Hiding(c.view.partition.Name, c.name, c.value.Version)
		if !hidden && c.view.uncommitted {
			prefix, hidden = c.view.shard.overlay.hiding(c.view.partition.Name, c.name, c.value.Version)
		}
		if !hidden {
			return nil
		}
		c.view.passedDeleted = true
		// The disk lacked this cut, so every later change under the prefix is in memory.
		if c.at = wire.PrefixEnd(prefix); c.at == nil {
			c.name = nil
			return nil
		}
	}
}

// turnPage reports whether the range goes on, and if so moves to a page that has its next part.
func (c *diskCursor) turnPage() (bool, error) {
	budget := firstPageSize
	if c.page != nil {
		if len(c.page.end) == 0 {
			return false, nil
		}
		if bytes.Compare(c.page.end, c.at) >= 0 {
			c.at, budget = c.page.end, min(max(budget, 4*len(c.page.rows)), lastPageSize)
		}
	}
	if !wire.Before(c.at, c.end) {
		return false, nil
	}
	if c.page = c.view.fetch.pageAt(c.at, c.content); c.page == nil {
		c.view.lacking = &page{start: bytes.Clone(c.at), end: c.end, content: c.content, budget: budget}
		return false, errCold
	}
	c.rest = wire.NewDecoder(c.page.rows)
	return true, nil
}
