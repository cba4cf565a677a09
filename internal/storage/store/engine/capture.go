package engine

import (
	"bytes"
	"context"
	"sync"
	"time"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/release"
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/storage/store/record"
	"example.com/catena/internal/storage/store/rows"
)

// Summary is what a shard's state has beside its records.
type Summary struct {
	Position cluster.Position `json:"position"`
	record.Carried
}

// Outline is all that a cut needs to know of a shard, beside its records.
type Outline struct {
	Summary
	Access cluster.Access
	// Switches counts the freezes and thaws.
	Switches uint64
	// Owners says what the shard owned. A scan leaves out the rows that it has of other ranges.
	Owners cluster.Owners
	// Pending has its holds and decisions, for Settle. A scan of the IDs gives them as rows.
	Pending []byte
}

// Capture is a shard's state at one position, kept on disk until Discard. It
// may be used from any goroutine but the shard's owner.
type Capture struct {
	Outline

	db  *Database
	Dir string
	// taken is closed once the checkpoint is made, or has failed with err.
	taken chan struct{}
	Err   error
	// files is held while the checkpoint is made or removed. None is made once it is discarded.
	files     sync.Mutex
	discarded bool
}

// EnqueueCapture keeps the state with this outline, whose flush must be the last that was queued.
func (s *Tenant) EnqueueCapture(outline Outline) *Capture {
	d := s.Database()
	c := &Capture{Outline: outline, db: d, Dir: s.env.scratchDir(s.dir, ForBackup), taken: make(chan struct{})}
	d.Enqueue(func() error {
		defer close(c.taken)
		c.files.Lock()
		defer c.files.Unlock()
		if c.discarded {
			return nil
		}
		if c.Err = d.backing.checkpoint(c.Dir); c.Err != nil {
			d.failCopy(c.Err)
		}
		return nil
	})
	return c
}

// Await returns nil once the checkpoint is made or has failed, and otherwise why it has stopped waiting.
func (c *Capture) Await() error {
	for {
		select {
		case <-c.taken:
			return nil
		case <-c.db.ctx.Done():
			return ErrGone
		case <-time.After(writeAgainAfter):
			if c.db.stuck.Load() {
				return errStuck
			}
		}
	}
}

// Discard deletes the capture.
func (c *Capture) Discard() error {
	_ = c.Await() // a checkpoint that is still to come sees discarded
	c.files.Lock()
	defer c.files.Unlock()
	c.discarded = true
	env := c.db.shard.env
	env.discarding.Lock()
	defer env.discarding.Unlock()
	return c.db.backing.discard(c.Dir)
}

// Selection says which records are wanted. The zero value is all of them.
type Selection struct {
	// KeysOnly leaves out the request IDs.
	KeysOnly bool
	// Partition, if set, leaves out everything but that partition's keys.
	Partition []byte
	// With KeysOnly, Named adds the named IDs and OnlyNamed has them alone. In a partition all names start with Prefix.
	Named, OnlyNamed bool   `json:",omitempty"`
	Prefix           []byte `json:",omitempty"`
	// Remnants adds to those IDs the remnants of the ones that have gone.
	Remnants bool `json:"Marks,omitempty"`
	// Traces adds the traces, the tombstones and the markers.
	Traces bool `json:",omitempty"`
	// Exported goes with none of the above, and asks for the keys and all IDs, of the partition Of if that is set.
	// It only saves work: the answer may have any other record too.
	Exported bool   `json:",omitempty"`
	Of       []byte `json:",omitempty"`
	// OnlyExpiring narrows Exported to the expiring IDs.
	OnlyExpiring bool `json:",omitempty"`
}

// spaces returns the parts to scan, in order.
func (s Selection) spaces() []rows.Space {
	switch {
	case s.Exported && s.OnlyExpiring:
		return []rows.Space{record.SpaceStray, record.SpaceTimely}
	case s.Exported:
		return []rows.Space{rows.Data, record.SpaceNamed, record.SpaceStray, record.SpaceTimely}
	case s.OnlyNamed:
		return []rows.Space{record.SpaceNamed}
	case s.Named && s.KeysOnly:
		return []rows.Space{rows.Data, record.SpaceNamed}
	}
	return []rows.Space{rows.Data}
}

func (s Selection) bounds() (start, end []byte) { return s.boundsIn(rows.Data) }

func (s Selection) boundsIn(space rows.Space) (start, end []byte) {
	switch {
	case len(s.Partition) > 0:
		start = rows.AppendStored(nil, space, s.Partition, s.Prefix)
	case len(s.Of) > 0 && space < record.SpaceStray:
		start = rows.AppendStored(nil, space, s.Of, nil)
	case s.KeysOnly, s.Exported:
		start = []byte{byte(space)}
	default:
		return []byte{0}, record.ContentEnd
	}
	return start, wire.PrefixEnd(start)
}

// Cursor is a place between two records of a capture. The zero value is its start.
type Cursor struct {
	// Key is that of a stored pair, of whose records so many are passed. One pair can have any number of IDs.
	Key     []byte `json:"key,omitempty"`
	Records int    `json:"records,omitempty"`
}

// Portable reports whether every replica has the same records before c. Each orders its expiring IDs by its own flushes.
func (c Cursor) Portable() bool { return len(c.Key) == 0 || rows.Space(c.Key[0]) < record.SpaceStray }

// Clone returns a cursor that outlasts the call in which it was given.
func (c Cursor) Clone() Cursor { return Cursor{bytes.Clone(c.Key), c.Records} }

// Visitor takes what a scan finds. An error ends the scan, and arguments are valid only during a call.
type Visitor struct {
	// Record is also told the place after the record, from which a later scan can go on.
	Record func(*record.Row, Cursor) error
	// Interrupt must make the others return. The database cannot be closed or replaced until they have.
	Interrupt func()
}

// Scan visits the keys in order and then the IDs.
func (c *Capture) Scan(wanted Selection, from Cursor, visit Visitor) error {
	d := c.db
	if err := c.Await(); err != nil {
		return err
	}
	if d.ctx.Err() != nil || !d.Enter() {
		return ErrGone
	}
	defer d.Leave()
	if c.Err != nil {
		return c.Err
	}
	defer context.AfterFunc(d.ctx, visit.Interrupt)()
	var refused error
	err := d.readCheckpoint(c.Dir, c.Position, func(content scanner, m record.Meta) error {
		return scanRows(&m, content, c.Owners.Founders, wanted, from, func(r *record.Row, at Cursor) bool {
			refused = visit.Record(r, at)
			return refused == nil
		})
	})
	if err != nil {
		d.failCopy(err)
		return err
	}
	return refused
}

// scanRows visits the records of a checkpoint with this meta, until visit returns false.
func scanRows(m *record.Meta, content scanner, founders int, wanted Selection, from Cursor, visit func(*record.Row, Cursor) bool) error {
	var (
		rec record.Row
		at  Cursor
	)
	owners := m.Owners(founders)
	// The export of release 0.6.0 does not ask for remnants, and its file would let their calls run again.
	wanted.Remnants = wanted.Remnants || wanted.Named && m.Level >= release.Level2
	pass := func(r *record.Row) bool {
		at.Records++
		sent := at.Records <= from.Records && bytes.Equal(at.Key, from.Key)
		void := r.Kind == record.ExpiringIDRow && m.VoidIDs().Has(at.Key, r.Partition)
		unwanted := wanted.KeysOnly && (!wanted.Remnants && r.IsRemnant() || !wanted.Traces && (r.IsTombstone() || r.IsTrace()))
		return sent || void || unwanted || owners.Locate(cluster.HashOfBytes(r.Partition)) != m.Shard || visit(r, at)
	}
	for _, space := range wanted.spaces() {
		start, end := wanted.boundsIn(space)
		if bytes.Compare(from.Key, start) > 0 {
			start = from.Key
		}
		if bytes.Compare(start, end) >= 0 {
			continue
		}
		more := true
		err := content(start, end, func(key, value []byte) (_ bool, err error) {
			at = Cursor{Key: key}
			more, err = rec.Each(key, value, m.Horizon.Edge, pass)
			return more, err
		})
		if err != nil || !more {
			return err
		}
	}
	return nil
}
