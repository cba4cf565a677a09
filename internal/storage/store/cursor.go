package store

import (
	"bytes"
	"slices"

	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/storage/store/rows"
)

// diskCursor walks the fetched rows of a range that are still alive, and gives
// each its newest applied value. It records long runs of dead rows as gaps,
// so each such row is passed once rather than by every scan.
type diskCursor struct {
	view       *view
	start, end []byte
	reverse    bool
	content    bool
	// changed says that memory may have newer values for the rows.
	changed bool
	// at is the bound between the names that are passed and those to come, as far as the rest of page does not say more.
	at   []byte
	page *page
	rest wire.Decoder
	// offset is where the row at name is in the page.
	offset int
	// touched counts the rows of rest whose places in memory have been touched.
	touched int
	// liveSize is about the bytes of the rows that it has stopped at.
	liveSize int

	// dead counts the dead rows since name, or since deadFrom while name is nil.
	dead     int64
	deadFrom []byte

	// name is nil at the end of the range.
	name         []byte
	value, spare wire.Value
}

// inOrder returns the bounds of a range in the order in which the cursor meets them. It also undoes that.
func (c *diskCursor) inOrder(start, end []byte) (first, last []byte) {
	if c.reverse {
		return end, start
	}
	return start, end
}

// isBehind reports whether the cursor would meet name before the bound.
func (c *diskCursor) isBehind(name, bound []byte) bool {
	if c.reverse {
		return !wire.Before(name, bound)
	}
	return bytes.Compare(name, bound) < 0
}

// isBeyond reports whether the cursor's range ends before it would meet name.
func (c *diskCursor) isBeyond(name []byte) bool {
	_, last := c.inOrder(c.start, c.end)
	return len(last) > 0 && !c.isBehind(name, last)
}

func (c *diskCursor) next() error {
	v := c.view
	for {
		if !c.rest.More() {
			if more, err := c.nextPage(); !more {
				c.name = nil
				return err
			}
			continue
		}
		if c.changed && c.touched == 0 {
			c.touch()
		}
		c.touched--
		c.offset = len(c.page.rows) - c.rest.Len()
		name := c.rest.Bytes()
		c.value.Decode(&c.rest)
		if v.work += workOf(&c.value); len(name) == 0 {
			c.dead += c.value.Counter
			continue
		}
		if c.isBehind(name, c.at) {
			c.dead += min(c.dead, 1)
			if first, _ := c.inOrder(c.start, c.end); c.isBehind(name, first) {
				c.page.visited = c.offset
			}
			continue
		}
		// The disk lacked a cut that hides one of its rows, so memory lists every name written under it since.
		prefix, hidden := v.shard.rows.Hiding(v.partition.Name, name, c.value.Version)
		if hidden {
			c.dead++
		} else if v.uncommitted {
			if prefix, hidden = v.shard.overlay.Hiding(v.partition.Name, name, c.value.Version); hidden {
				// This cut may never commit, so no gap may cover it.
				c.endDeadRunAt(name)
				c.name = nil
				_, c.deadFrom = c.inOrder(prefix, wire.PrefixEnd(prefix))
			}
		}
		if !hidden && c.refresh(name) {
			c.endDeadRunAt(name)
			c.name, c.liveSize = name, c.liveSize+len(name)+len(c.value.Bytes)+rowOverhead
			return nil
		}
		if v.outdated = true; !hidden {
			c.dead++
		} else if _, c.at = c.inOrder(prefix, wire.PrefixEnd(prefix)); len(c.at) == 0 {
			c.endDeadRunAt(name)
			c.name = nil
			return nil
		}
	}
}

// touch prepares refresh for the next rows of the page.
func (c *diskCursor) touch() {
	var (
		hashes [touchAhead]uint64
		value  wire.Value
	)
	for rest := c.rest; rest.More() && c.touched < len(hashes); c.touched++ {
		hashes[c.touched] = c.view.partition.Hash(rows.Data, rest.Bytes())
		value.Decode(&rest)
	}
	c.view.shard.rows.Touch(hashes[:c.touched])
}

// rowOverhead is about what a row takes in a page beside its name and its bytes.
const rowOverhead = 8

// refresh replaces the stored value with a newer one from memory, and reports whether the row is alive.
func (c *diskCursor) refresh(name []byte) bool {
	if !c.changed {
		return true
	}
	k, table := c.view.partition.Key(rows.Data, name), c.view.shard.rows
	if table.Get(&k, false, &c.spare) && (c.spare.Kind == wire.Missing || c.spare.Version != c.value.Version) {
		c.view.outdated = c.view.outdated || c.content
		table.Get(&k, c.content, &c.value)
	}
	return c.value.Kind != wire.Missing
}

// endDeadRunAt is told that the disk has no live row between the cursor and name.
func (c *diskCursor) endDeadRunAt(name []byte) {
	if c.reverse && c.dead >= rows.LeastGap {
		name = wire.After(name)
	}
	c.endDeadRun(name)
}

// endDeadRun is told that the disk has no live row between the cursor and a bound.
func (c *diskCursor) endDeadRun(bound []byte) {
	if c.dead >= rows.LeastGap {
		from := c.name
		if from == nil {
			from = c.deadFrom
		} else if !c.reverse {
			from = wire.After(from)
		}
		if start, end := c.inOrder(from, bound); wire.Before(start, end) {
			c.view.shard.rows.AddGap(c.view.partition.Name, rows.Gap{Start: start, End: end, Rows: c.dead})
		}
	}
	c.dead = 0
}

// nextPage reports whether the range goes on, and if so moves to a page that has its next part.
func (c *diskCursor) nextPage() (bool, error) {
	budget := fullPageSize
	_, last := c.inOrder(c.start, c.end)
	if c.page != nil {
		_, reached := c.inOrder(c.page.start, c.page.end)
		if len(reached) == 0 {
			c.endDeadRun(last)
			return false, nil
		}
		if !c.isBehind(reached, c.at) {
			c.at = reached
		}
		// A run cannot end among dead rows, so only live ones earn a large page.
		budget = min(max(4*len(c.page.rows), leastPageSize), max(4*c.liveSize, deadPageSize), fullPageSize)
	}
	start, end := c.inOrder(c.at, last)
	start, end, dead := c.view.outsideGaps(start, end, c.reverse)
	if c.dead += dead; !wire.Before(start, end) {
		c.endDeadRun(last)
		return false, nil
	}
	c.at, _ = c.inOrder(start, end)
	wanted := page{start: start, end: end, reverse: c.reverse, content: c.content, budget: budget}
	if c.page = c.view.fetch.pageFor(&wanted); c.page == nil {
		wanted.start, wanted.end = bytes.Clone(start), bytes.Clone(end)
		c.view.lacking = new(wanted)
		c.endDeadRun(c.at)
		return false, errCold
	}
	c.page.usedAfter = c.view.fetch.trips
	c.rest, c.touched = wire.NewDecoder(c.page.rows), 0
	if visited := wire.NewDecoder(c.page.rows[c.page.visited:]); c.isBehind(new(visited).Bytes(), c.at) {
		c.rest = visited
	}
	return true, nil
}

// outsideGaps returns the first part of a range that no gap covers, which may
// be empty, and how many dead rows lie before it.
func (v *view) outsideGaps(start, end []byte, reverse bool) (_, _ []byte, dead int64) {
	if reverse {
		return v.lastOutsideGaps(start, end)
	}
	for _, gap := range v.shard.rows.Gaps(v.partition.Name) {
		switch {
		case !wire.Before(start, gap.End):
		case bytes.Compare(start, gap.Start) < 0:
			if wire.Before(gap.Start, end) {
				end = gap.Start
			}
			return start, end, dead
		case len(gap.End) == 0:
			return noNames, noNames, gap.Rows
		default:
			start, dead = gap.End, gap.Rows
		}
	}
	return start, end, dead
}

func (v *view) lastOutsideGaps(start, end []byte) (_, _ []byte, dead int64) {
	for _, gap := range slices.Backward(v.shard.rows.Gaps(v.partition.Name)) {
		switch {
		case !wire.Before(gap.Start, end):
		case len(gap.End) > 0 && wire.Before(gap.End, end):
			if bytes.Compare(gap.End, start) > 0 {
				start = gap.End
			}
			return start, end, dead
		case len(gap.Start) == 0:
			return noNames, noNames, gap.Rows
		default:
			end, dead = gap.Start, gap.Rows
		}
	}
	return start, end, dead
}

// noNames is both the start and the end of an empty range. It is not empty itself, which would mean no end.
var noNames = []byte{0}

// dropDeadPages frees the pages that gaps have made needless.
func (v *view) dropDeadPages() {
	v.fetch.dropPages(func(p *page) bool {
		start, end, _ := v.outsideGaps(p.start, p.end, p.reverse)
		return !wire.Before(start, end)
	})
}
