package store

import (
	"bytes"
	"context"
	"encoding/binary"
	"sync"
	"time"

	"example.com/catena/internal/base/cluster"
	"example.com/catena/internal/base/release"
	"example.com/catena/internal/base/wire"
	"example.com/catena/internal/storage/store/ids"
	"example.com/catena/internal/storage/store/rows"
)

// Summary is what a shard's state has beside its records.
type Summary struct {
	Position cluster.Position `json:"position"`
	Carried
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

// Outline describes the applied state.
func (s *Shard) Outline() Outline {
	m := &s.applied
	return Outline{Summary{m.position, m.carried()}, s.Access(), m.origin.Switches, s.ownersIn(m), s.pending.Append(nil)}
}

// Capture is a shard's state at one position, kept on disk until Discard. It
// may be used from any goroutine but the shard's owner.
type Capture struct {
	Outline

	db  *database
	dir string
	// taken is closed once the checkpoint is made, or has failed with err.
	taken chan struct{}
	err   error
	// files is held while the checkpoint is made or removed. None is made once it is discarded.
	files     sync.Mutex
	discarded bool
}

// Capture keeps the applied state. It returns at once: the flush and the
// checkpoint follow in the background, ahead of any later flush.
func (s *Shard) Capture() *Capture {
	outline := s.Outline()
	s.freeze()
	return s.enqueueCapture(outline)
}

// enqueueCapture keeps the state with this outline, whose flush must be the last that was queued.
func (s *tenant) enqueueCapture(outline Outline) *Capture {
	d := s.database()
	c := &Capture{Outline: outline, db: d, dir: s.env.scratchDir(s.dir, ForBackup), taken: make(chan struct{})}
	d.enqueue(func() error {
		defer close(c.taken)
		c.files.Lock()
		defer c.files.Unlock()
		if c.discarded {
			return nil
		}
		if c.err = d.backing.checkpoint(c.dir); c.err != nil {
			d.failCopy(c.err)
		}
		return nil
	})
	return c
}

// await returns nil once the checkpoint is made or has failed, and otherwise why it has stopped waiting.
func (c *Capture) await() error {
	for {
		select {
		case <-c.taken:
			return nil
		case <-c.db.ctx.Done():
			return errGone
		case <-time.After(writeAgainAfter):
			if c.db.stuck.Load() {
				return errStuck
			}
		}
	}
}

// Discard deletes the capture.
func (c *Capture) Discard() error {
	_ = c.await() // a checkpoint that is still to come sees discarded
	c.files.Lock()
	defer c.files.Unlock()
	c.discarded = true
	env := c.db.shard.env
	env.discarding.Lock()
	defer env.discarding.Unlock()
	return c.db.backing.discard(c.dir)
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
	// Marks adds to those IDs the marks of the ones that have gone.
	Marks bool `json:",omitempty"`
	// Traces adds the traces, the tombstones and the stand-ins.
	Traces bool `json:",omitempty"`
	// Exported goes with none of the above, and asks for the keys and all IDs, of the partition Of if that is set.
	// It only saves work: the answer may have any other record too.
	Exported bool   `json:",omitempty"`
	Of       []byte `json:",omitempty"`
}

// spaces returns the parts to scan, in order.
func (s Selection) spaces() []rows.Space {
	switch {
	case s.Exported:
		return []rows.Space{rows.Data, spaceNamed, spaceStray, spaceTimely}
	case s.OnlyNamed:
		return []rows.Space{spaceNamed}
	case s.Named && s.KeysOnly:
		return []rows.Space{rows.Data, spaceNamed}
	}
	return []rows.Space{rows.Data}
}

func (s Selection) bounds() (start, end []byte) { return s.boundsIn(rows.Data) }

func (s Selection) boundsIn(space rows.Space) (start, end []byte) {
	switch {
	case len(s.Partition) > 0:
		start = rows.AppendStored(nil, space, s.Partition, s.Prefix)
	case len(s.Of) > 0 && space < spaceStray:
		start = rows.AppendStored(nil, space, s.Of, nil)
	case s.KeysOnly, s.Exported:
		start = []byte{byte(space)}
	default:
		return []byte{0}, contentEnd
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
func (c Cursor) Portable() bool { return len(c.Key) == 0 || rows.Space(c.Key[0]) < spaceStray }

// Clone returns a cursor that outlasts the call in which it was given.
func (c Cursor) Clone() Cursor { return Cursor{bytes.Clone(c.Key), c.Records} }

// Visitor takes what a scan finds. An error ends the scan, and arguments are valid only during a call.
type Visitor struct {
	// Record is also told the place after the record, from which a later scan can go on.
	Record func(*Row, Cursor) error
	// Interrupt must make the others return. The database cannot be closed or replaced until they have.
	Interrupt func()
}

// Scan visits the keys in order and then the IDs.
func (c *Capture) Scan(wanted Selection, from Cursor, visit Visitor) error {
	d := c.db
	if err := c.await(); err != nil {
		return err
	}
	if d.ctx.Err() != nil || !d.enter() {
		return errGone
	}
	defer d.leave()
	if c.err != nil {
		return c.err
	}
	defer context.AfterFunc(d.ctx, visit.Interrupt)()
	var refused error
	err := d.readCheckpoint(c.dir, c.Position, func(content scanner, m meta) error {
		return scanRows(&m, content, c.Owners.Founders, wanted, from, func(r *Row, at Cursor) bool {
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
func scanRows(m *meta, content scanner, founders int, wanted Selection, from Cursor, visit func(*Row, Cursor) bool) error {
	var (
		record Row
		at     Cursor
	)
	owners := m.owners(founders)
	// The export of release 0.6.0 does not ask for marks, and its file would let their calls run again.
	wanted.Marks = wanted.Marks || wanted.Named && m.level >= release.Level2
	pass := func(r *Row) bool {
		at.Records++
		sent := at.Records <= from.Records && bytes.Equal(at.Key, from.Key)
		void := r.Kind == ExpiringIDRow && m.voidIDs().has(at.Key, r.Partition)
		unwanted := wanted.KeysOnly && (!wanted.Marks && r.isMark() || !wanted.Traces && (r.isTombstone() || r.isTrace()))
		return sent || void || unwanted || owners.Locate(cluster.HashOfBytes(r.Partition)) != m.shard || visit(r, at)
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
			more, err = record.each(key, value, m.horizon.Edge, pass)
			return more, err
		})
		if err != nil || !more {
			return err
		}
	}
	return nil
}

// each sets r to each record in one pair of the database in turn, and reports whether visit wants more.
func (r *Row) each(key, value []byte, edge ids.Millis, visit func(*Row) bool) (bool, error) {
	switch rows.Space(key[0]) {
	case spaceMeta:
		return r.eachPending(value, visit)
	case spaceStray, spaceTimely:
		return eachExpiringID(key, value, edge, func(id *ids.Record) (bool, error) {
			if *r = (Row{ExpiringIDRow, id.Partition, id.ID, wire.Value{Kind: wire.Bytes, Bytes: id.Verdict}}); !r.valid() {
				return false, corrupt("the record of a request ID")
			}
			return visit(r), nil
		})
	case spaceNamed:
		r.Kind = NamedIDRow
	default:
		r.Kind = KeyRow
	}
	d := wire.NewDecoder(key[1:])
	if length := d.Fixed(2); length != nil {
		r.Partition, r.Name = d.Fixed(uint64(binary.BigEndian.Uint16(length))), d.Rest()
	}
	if d.Err() != nil || decodeValue(value, &r.Value) != nil || !r.valid() {
		return false, corrupt("a stored row")
	}
	return visit(r), nil
}
