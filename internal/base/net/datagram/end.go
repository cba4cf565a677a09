package datagram

import (
	"encoding/binary"
	"sync"
	"sync/atomic"

	"example.com/catena/internal/base/cpu/spin"
	"example.com/catena/internal/base/fault"
	"example.com/catena/internal/base/net/transport"
)

// end is what both ends of a session have.
type end struct {
	// reading is held while a record or a control frame is taken. It guards opener, and comes before mu.
	reading spin.Mutex
	opener  opener
	owner   Owner
	path    fault.Path
	id      uint64

	// mu guards the rest, and what an end adds. closed changes under both locks.
	mu     spin.Mutex
	closed bool
	got    receipts
	outbox outbox
	sealer sealer
}

// open returns the content of a record, or nil. It needs e.reading.
func (e *end) open(record []byte) []byte {
	if e.closed || !e.path.Receives() {
		return nil
	}
	if e.opener.forgeries >= mostForgeries {
		e.owner.Fail(errForgeries)
		return nil
	}
	content, ok := e.opener.open(record)
	if !ok || len(content) < parcelHeader {
		return nil
	}
	return content
}

func parcelIn(content []byte) (s, acknowledged serial, frames []byte) {
	return serial(binary.LittleEndian.Uint32(content[1:])), serial(binary.LittleEndian.Uint32(content[5:])), content[parcelHeader:]
}

// noteLocked takes the arrival of a parcel, by either way.
func (e *end) noteLocked(s serial, frames []byte) (isNew bool, _ error) {
	if !e.got.allows(s) || !transport.AreFrames(frames) {
		return false, errMalformed
	}
	if e.got.has(s) {
		return false, nil
	}
	e.got.add(s)
	return true, nil
}

func (e *end) acknowledgeLocked(next serial) (byRelay int, _ error) {
	if e.outbox.next.before(next) || next-e.outbox.first == 1<<31 {
		return 0, errMalformed
	}
	return e.outbox.acknowledge(next), nil
}

func (e *end) close() {
	e.reading.Lock()
	defer e.reading.Unlock()
	e.mu.Lock()
	defer e.mu.Unlock()
	e.closed = true
	e.outbox.clear()
}

// table finds sessions by their IDs, with no lock. An ID is the table's mark, a count, and a place.
// The count keeps a late record of a place's last session from the next, whose key would refuse it too.
type table[T any] struct {
	// mark is random, so junk lacks it.
	mark   uint32
	places atomic.Pointer[[]atomic.Pointer[T]]

	mu    sync.Mutex
	free  []uint32
	used  uint32
	count uint32
}

const placeBits = 20

func (t *table[T]) init() {
	t.mark = binary.BigEndian.Uint32(randomBytes(4))
	t.places.Store(new([]atomic.Pointer[T]))
}

func placeOf(id uint64) uint32 { return uint32(id) & (1<<placeBits - 1) }

// find returns what has the place of a record's ID, or nil. The caller compares the whole ID.
func (t *table[T]) find(id uint64) *T {
	if places := *t.places.Load(); int(placeOf(id)) < len(places) {
		return places[placeOf(id)].Load()
	}
	return nil
}

// reserve returns an ID for set, unless the table is full.
func (t *table[T]) reserve() (id uint64, ok bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	place := t.used
	if last := len(t.free) - 1; last >= 0 {
		place, t.free = t.free[last], t.free[:last]
	} else if t.used == 1<<placeBits {
		return 0, false
	} else {
		t.used++
	}
	if old := *t.places.Load(); int(place) == len(old) {
		grown := make([]atomic.Pointer[T], max(2*len(old), 8))
		for i := range old {
			grown[i].Store(old[i].Load())
		}
		t.places.Store(&grown)
	}
	t.count++
	return uint64(t.mark)<<32 | uint64(t.count<<placeBits|place), true
}

// set with nil frees the ID.
func (t *table[T]) set(id uint64, session *T) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if (*t.places.Load())[placeOf(id)].Store(session); session == nil {
		t.free = append(t.free, placeOf(id))
	}
}

func idOf(record []byte) uint64 {
	if len(record) < idSize {
		return 0
	}
	return binary.BigEndian.Uint64(record)
}
