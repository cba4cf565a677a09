package store

import (
	"bytes"
	"errors"
	"time"

	"example.com/catena/internal/base/changes"
	"example.com/catena/internal/base/wire"
	"example.com/catena/internal/storage/store/feed"
	"example.com/catena/internal/storage/store/ids"
	"example.com/catena/internal/storage/store/packs"
)

// ReadFeed returns the committed records that follow a place. It waits for the disk, and any goroutine but
// the owner may call it. The only errors are that of the budget and changes.ErrLeftOut: a failing disk is the database's affair.
//
// A place at the Version of a Capture has all that the capture lacks.
func (s *Shard) ReadFeed(r *feed.Reader, q *changes.Question, p changes.Place, budget feed.Budget) (changes.Page, error) {
	source := feed.Source{Shard: s.id, Founders: int(s.env.shards.Load()), AwaitsRestore: s.accessIn(new(meta)).LacksRestore()}
	return s.database().readFeed(r, source, q, p, budget)
}

// readFeed completes the source with the database and its tail, and reads a page from it. It waits for the disk.
func (d *database) readFeed(r *feed.Reader, source feed.Source, q *changes.Question, p changes.Place, budget feed.Budget) (changes.Page, error) {
	unserved := changes.Page{Status: changes.Unserved}
	if d.ctx.Err() != nil || !d.enter() {
		return unserved, nil
	}
	defer d.leave()
	var refused error
	grow := budget.Grow
	budget.Grow = func(total int) error {
		refused = grow(total)
		return refused
	}
	source.Tail, source.Database = d.tail, feedDatabase{d}
	page, err := r.Read(source, q, p, budget)
	if err == nil || errors.Is(err, changes.ErrLeftOut) {
		return page, err
	}
	if refused == nil {
		d.fail(err)
	}
	return unserved, refused
}

// HeldPart is a guest's part of a commit, which its home may have acknowledged already.
type HeldPart struct {
	Partition []byte
	// Version is that of its hold.
	Version wire.Version
	// arrived is when its call reached the home.
	home    []byte
	arrived ids.Millis
}

// MayBeLost reports whether it is of a commit that one of these homes may have lost. homes may be nil.
func (p *HeldPart) MayBeLost(homes *changes.Homes) bool {
	return homes != nil && int64(p.arrived) <= homes.Before && homes.Has(p.home)
}

// HeldParts returns those that the feed may yet get. Only the owner may call it.
func (s *Shard) HeldParts() (parts []HeldPart) {
	for _, h := range s.pending.Table().Holds() {
		if h.Changes() && !h.IsLock() {
			parts = append(parts, HeldPart{bytes.Clone(h.Partition), h.Ticket, bytes.Clone(h.Label.Home()), clockAt(time.Unix(0, int64(h.Age)))})
		}
	}
	return parts
}

// FeedEnd returns the last version that ReadFeed has. Any goroutine may call it, and FeedReach.
func (s *tenant) FeedEnd() wire.Version { return s.database().tail.End() }

// FeedTime returns the time by which the feed judges the age of its records. Any goroutine may call it.
func (s *Shard) FeedTime() int64 { return s.database().tail.View().Time }

// FeedReach returns what the feed has.
func (s *tenant) FeedReach() changes.Reach {
	tail := s.database().tail
	v := tail.View()
	reach := changes.Reach{Settings: v.Settings}
	if v.On() {
		reach.Since, reach.KeepValues = v.Oldest(tail.Marks(), v.Time).Time, v.Keep
		reach.Archives = v.Awaiting(v.Time)
	}
	reach.Bytes, reach.ValueBytes = v.Held(tail.Marks())
	return reach
}

// feedDatabase implements feed.Database.
type feedDatabase struct{ *database }

func (d feedDatabase) FlushSoon() { d.backing.flushSoon() }

func (d feedDatabase) Scan(start, end []byte, visit func(key, value []byte) (bool, error)) error {
	return d.backing.read(func(r reader) error { return r.Scan(start, end, visit) })
}

// Pin reads the meta by a scan, since only a reader's scans share one state.
func (d feedDatabase) Pin(use func(changes.Run, feed.Scan) error) error {
	return d.backing.read(func(r reader) error {
		var m meta
		if err := r.Scan(metaKey, wire.After(metaKey), func(_, stored []byte) (bool, error) { return false, m.decode(stored) }); err != nil {
			return err
		}
		return use(changes.Run{Version: m.version, Time: int64(m.time)}, r.Scan)
	})
}

func (d feedDatabase) Row(key, stored []byte, use func(wire.Value)) error {
	return readRow(d.disk, key, stored, true, func(v wire.Value, partial bool) {
		if !partial {
			use(v)
		}
	})
}

func (d feedDatabase) Value(b, row []byte, version wire.Version) (_ []byte, found bool, err error) {
	err = d.backing.read(func(r reader) error {
		value, err := r.Get(packs.Name(row, version))
		if b, found = append(b, value...), value != nil; found || err != nil {
			return err
		}
		// A database without packs has the value in its row, until that changes.
		stored, err := r.Get(row)
		if stored == nil || err != nil {
			return err
		}
		return d.Row(row, stored, func(v wire.Value) {
			if found = v.Version == version; found {
				b = append(b, v.Bytes...)
			}
		})
	})
	return b, found, err
}
