package store

import (
	"cmp"
	"errors"
	"time"

	"example.com/catena/internal/base/changes"
	"example.com/catena/internal/base/cluster"
	"example.com/catena/internal/base/release"
	"example.com/catena/internal/base/wire"
	"example.com/catena/internal/storage/store/feed"
	"example.com/catena/internal/storage/store/packs"
	"example.com/catena/internal/storage/store/rows"
)

// SetFeed is the record that turns the change feed on or off, or changes what it keeps.
type SetFeed struct{ changes.Settings }

func (*SetFeed) kind() recordKind               { return kindSetFeed }
func (s *SetFeed) append(payload []byte) []byte { return s.Settings.Append(payload) }
func (s *SetFeed) decode(body *wire.Decoder)    { s.Settings.Decode(body) }

func (s *SetFeed) apply(r *entryReader) {
	m := r.meta
	r.flush = r.flush || (m.feed.On() || m.feed.KeepsParts(r.level)) && !s.On()
	m.feed.Set(s.Settings, m.version, int64(m.time), r.level)
}

// ChangeFeed is a SetFeed that a head logs only if it has logged no other since an entry of its own.
// So one that comes late, or twice, does nothing.
type ChangeFeed struct {
	SetFeed
	After cluster.Position
}

var errFeedChanged = errors.New("the settings of the change feed may have changed since the command has read them")

// admitFeedChange sees each record that comes from outside, and each empty entry. The first is as far as the head remembers.
func (x *execution) admitFeedChange(record Record) error {
	o, at := &x.overlay, x.now.At
	o.feedSetAt = cmp.Or(o.feedSetAt, at.Seq)
	if change, ok := record.(*ChangeFeed); ok {
		if change.After.Epoch != at.Epoch || change.After.Seq < o.feedSetAt {
			return errFeedChanged
		}
		o.feedSetAt = at.Seq
	}
	return nil
}

// HasFeed reports whether the feed is on, as of the last entry applied.
func (s *Shard) HasFeed() bool { return s.applied.feed.On() }

// newFloors is the record that drops the oldest part of the feed.
type newFloors struct {
	feed.Floors
	// pressed says that a disk needs the space, which comes back after the next flush.
	pressed bool
}

func (*newFloors) kind() recordKind { return kindFloors }

func (n *newFloors) append(payload []byte) []byte {
	return wire.AppendBool(n.Floors.Append(payload), n.pressed)
}

func (n *newFloors) decode(body *wire.Decoder) {
	n.Floors.Decode(body)
	n.pressed = body.Bool()
}

func (n *newFloors) apply(r *entryReader) {
	if m := r.meta; max(n.Records, n.Values) <= m.version {
		m.feed.Raise(n.Floors)
	}
	r.flush = r.flush || n.pressed
}

// FeedState returns it as applied. Any goroutine may call it.
func (s *tenant) FeedState() feed.State { return s.database().tail.View().State }

// offeredFeed is the body of a move's offer: what the target needs to keep the range's records as the source would.
type offeredFeed struct {
	settings changes.Settings
	archived int64
	slots    []changes.Slot
}

func offerFeed(of *feed.State) []byte {
	return feed.AppendSlots(appendUnlessZero(of.Settings.Append(nil), uint64(of.Archived)), of.Slots)
}

func (o *offeredFeed) decode(body []byte) error {
	d := wire.NewDecoder(body)
	if o.settings.Decode(&d); d.More() {
		o.archived = int64(decodeMillis(&d))
		o.slots = feed.DecodeSlots(&d)
	}
	return d.Err()
}

func (o *offeredFeed) noteArchives(m *meta) {
	for _, slot := range o.slots {
		m.feed.NoteSlot(slot, int64(m.time))
	}
	m.feed.NoteArchived(o.archived, 0)
}

// tendFeedEvery is how often a head looks at the floors, and logs the time of an idle shard that is being archived.
const tendFeedEvery = time.Second

// tendFeed comes before an entry's calls. It reports whether the entry must have the time, even if nothing else.
func (x *execution) tendFeed() (archived bool) {
	o := &x.overlay
	x.executor.Noting = o.meta.feed.On()
	if !o.meta.feed.Used() || x.now.Mono < o.feedDueAt || x.accessIn(&o.meta).LacksRestore() {
		return false
	}
	o.feedDueAt = x.now.Mono + tendFeedEvery
	tail := x.database().tail
	x.tendArchived(tail.TakeHeard())
	if due, pressed := o.meta.feed.Due(tail.Marks(), int64(x.header.time), x.now.Shortage.Room); due != o.meta.feed.Floors {
		x.logAs(&newFloors{due, pressed}, 0)
	}
	return o.meta.feed.On() && tail.Archived()
}

// logTime ends an entry. If that has no records it gets a header alone: an issuer must not come before a restore that the shard may yet take.
func (x *execution) logTime() {
	if x.payload == nil && x.header.time > x.overlay.meta.time {
		x.issuer, x.horizon = nil, nil
		x.start()
		x.takeIn(0)
	}
}

func (m *meta) feedEnd() wire.Version { return m.feed.End(m.version) }

// feedRoom is memory that addToFeed reuses.
type feedRoom struct {
	body       []byte
	partitions [][]byte
}

// shrink lets go of what an unusually large record has taken.
func (w *feedRoom) shrink() {
	if cap(w.body) > fullEntry {
		w.body = nil
	}
}

// addToFeed takes the record that the reader has just read, which has moved the feed on from the version before.
func (r *entryReader) addToFeed(tail *feed.Tail, w *feedRoom, before wire.Version, own []change) {
	m := r.meta
	record := changes.Record{Cause: changes.Internal}
	switch step := r.record.(type) {
	case nil:
		id := &own[0]
		record.Cause, record.ID, record.Named, record.Verdict = changes.Refused, id.key.Name, id.key.Space == spaceNamed, id.value.Bytes
		if wire.Status(outcomeIn(id.value.Bytes)[0]) == wire.Applied {
			record.Cause = changes.Committed
		}
	case *Effects:
		record.Cause = changes.Committed
	case *LockStep:
		record.Cause = step.cause()
	case *Rewrite:
		if record.Cause = step.cause(); step.isReceipt() {
			record.Partition, record.ID, record.Named = step.Partition, step.Receipt, true
		}
	case *Expiry:
		record.Cause = changes.Expired
	case *settlement:
		record.Joint.Waited = int64(step.waited)
	}
	if r.label != nil {
		w.partitions = r.label.Partitions(w.partitions[:0])
		record.Cause, record.Joint.Partitions = changes.Committed, w.partitions
		record.ID, record.Named = r.label.ID()
	}
	if len(own) > 0 {
		record.Partition = own[0].key.Partition
	}
	if r.record == nil {
		own = own[1:]
	}
	body, notes := record.AppendBody(w.body[:0]), wire.NewDecoder(r.notes)
	var c changes.Change
	plain := record.Cause == changes.Committed
	// Nobody has asked for a history, so a part has only what its undoing needs, which is in the notes.
	bare := !m.feed.On() && r.level >= release.Level2
	for i := range own {
		k, v := &own[i].key, &own[i].value
		c.Space, c.Key, c.Prefix, c.Value = byte(k.Space), k.Name, v.Kind == deletedPrefix, *v
		c.Omitted, c.HasOld, c.From = 0, false, nil
		if c.Value.Version = 0; isLargeValue(k.Space, len(v.Bytes)) || bare && k.Space == rows.Data {
			if m.feed.On() {
				tail.AddValue(m.version, packs.Name(rows.AppendStored(nil, k.Space, k.Partition, k.Name), m.version), v.Bytes)
			}
			c.Value.Bytes, c.Omitted = nil, len(v.Bytes)
		}
		if notes.More() && k.Space == rows.Data && !c.Prefix {
			c.DecodeNote(&notes)
		}
		body, plain = c.Append(body), plain && k.Space == rows.Data && c.Omitted == 0
	}
	if plain {
		changes.MarkPlain(body)
	}
	tail.Add(before, m.version, int64(m.time), body)
	w.body = body
}

// publishFeed shows readers the applied state.
func (s *Shard) publishFeed() {
	if m := &s.applied; m.feed.Used() {
		s.database().tail.Publish(&feed.View{
			State: m.feed, Version: m.feedEnd(), Time: int64(m.time), Ranges: m.ranges, Incoming: m.moves.In,
			Empty: m.origin.Stage == Empty, Restoring: m.origin.Stage == Restoring,
		})
	}
}
