package engine

import (
	"errors"

	"example.com/catena/internal/base/protocol/changes"
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/storage/store/feed"
	"example.com/catena/internal/storage/store/packs"
	"example.com/catena/internal/storage/store/record"
)

// ReadFeed completes the source with the database and its tail, and reads a page from it. It waits for the disk.
func (d *Database) ReadFeed(r *feed.Reader, source feed.Source, q *changes.Question, p changes.Place, budget feed.Budget) (changes.Page, error) {
	unserved := changes.Page{Status: changes.Unserved}
	if d.ctx.Err() != nil || !d.Enter() {
		return unserved, nil
	}
	defer d.Leave()
	var refused error
	grow := budget.Grow
	budget.Grow = func(total int) error {
		refused = grow(total)
		return refused
	}
	source.Tail, source.Database = d.Tail, FeedDatabase{d}
	page, err := r.Read(source, q, p, budget)
	if err == nil || errors.Is(err, changes.ErrLeftOut) {
		return page, err
	}
	if refused == nil {
		d.Fail(err)
	}
	return unserved, refused
}

// FeedEnd returns the last version that ReadFeed has. Any goroutine may call it, and FeedReach.
func (s *Tenant) FeedEnd() wire.Version { return s.Database().Tail.End() }

// FeedReach returns what the feed has.
func (s *Tenant) FeedReach() changes.Reach {
	tail := s.Database().Tail
	v := tail.View()
	reach := changes.Reach{Settings: v.Settings}
	if v.On() {
		reach.Since, reach.KeepValues = v.Oldest(tail.Milestones(), v.Time).Time, v.Keep
		reach.Archives = v.Awaiting(v.Time)
	}
	reach.Bytes, reach.ValueBytes = v.Held(tail.Milestones())
	return reach
}

// FeedDatabase implements feed.Database.
type FeedDatabase struct{ *Database }

func (d FeedDatabase) FlushSoon() { d.backing.flushSoon() }

func (d FeedDatabase) Scan(start, end []byte, visit func(key, value []byte) (bool, error)) error {
	return d.backing.read(func(r Reader) error { return r.Scan(start, end, visit) })
}

// Pin reads the meta by a scan, since only a reader's scans share one state.
func (d FeedDatabase) Pin(use func(changes.Run, feed.Scan) error) error {
	return d.backing.read(func(r Reader) error {
		var m record.Meta
		if err := r.Scan(record.MetaKey, wire.After(record.MetaKey), func(_, stored []byte) (bool, error) { return false, m.Decode(stored) }); err != nil {
			return err
		}
		return use(changes.Run{Version: m.Version, Time: int64(m.Time)}, r.Scan)
	})
}

func (d FeedDatabase) Row(key, stored []byte, use func(wire.Value)) error {
	return ReadRow(d.Disk, key, stored, true, func(v wire.Value, partial bool) {
		if !partial {
			use(v)
		}
	})
}

func (d FeedDatabase) Value(b, row []byte, version wire.Version) (_ []byte, found bool, err error) {
	err = d.backing.read(func(r Reader) error {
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

// NoteArchived tells a head how far an archive has come. Any goroutine may call it.
func (s *Tenant) NoteArchived(news changes.Slot) { s.Database().Tail.Hear(news) }

// FeedState returns it as applied. Any goroutine may call it.
func (s *Tenant) FeedState() feed.State { return s.Database().Tail.View().State }
