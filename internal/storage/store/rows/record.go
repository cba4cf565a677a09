package rows

import (
	"encoding/binary"
	"slices"
	"unsafe"

	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/storage/store/arena"
)

// record is the header of a row in the arena. The stored key follows it, and
// then the body: a counter's eight bytes, or the value's bytes. A deadline follows the body.
//
// A value over maxInline is spilled: most of it fills chunks of its own, and
// the body is its length, those chunks' numbers, and the bytes left over.
type record struct {
	// local is the version at which this shard took the row, and orders it among the others and the cuts.
	// Users see it too, unless the row is loaded. Theirs then fills the record's last bytes.
	local    wire.Version
	size     uint16 // of the whole record, with any spare room
	keySize  uint16
	bodySize uint16
	// form is the kind, or spilled, and may have the bits loaded and expires.
	form wire.ValueKind
	// flags is the only field that changes once the record is frozen, and only the owner reads it.
	flags uint8
}

const (
	headerSize   = int(unsafe.Sizeof(record{}))
	versionSize  = int(unsafe.Sizeof(wire.Version(0)))
	deadlineSize = int(unsafe.Sizeof(wire.Deadline(0)))
	maxInline    = arena.ChunkSize / 2

	spilled wire.ValueKind = 0x80
	loaded  wire.ValueKind = 0x40
	expires wire.ValueKind = 0x20

	flagReplaced = 1 // the index no longer points here
	flagUsed     = 2 // it was read since it was written or last spared
	flagRead     = 4 // it, or a value that it replaced, was read at some time
	flagQueued   = 8 // see deadlines
)

func recordAt(p *arena.Pool, r arena.Ref) *record { return (*record)(unsafe.Pointer(p.At(r))) }

func (r *record) bytes() []byte { return unsafe.Slice((*byte)(unsafe.Pointer(r)), r.size) }
func (r *record) key() []byte   { return r.bytes()[headerSize:][:r.keySize] }
func (r *record) body() []byte {
	return r.bytes()[headerSize+int(r.keySize):][:r.bodySize:r.bodySize]
}

func (r *record) kind() wire.ValueKind { return r.form &^ (loaded | expires) }

func (r *record) deadline() wire.Deadline {
	if r.form&expires == 0 {
		return 0
	}
	return wire.Deadline(binary.LittleEndian.Uint64(r.afterBody()))
}

func (r *record) afterBody() []byte { return r.bytes()[headerSize+int(r.keySize)+int(r.bodySize):] }

// version returns the one that users see.
func (r *record) version() wire.Version {
	if r.form&loaded == 0 {
		return r.local
	}
	return wire.Version(binary.LittleEndian.Uint64(r.loadedVersion()))
}

func (r *record) loadedVersion() []byte { return r.bytes()[int(r.size)-versionSize:] }

func (r *record) name() []byte {
	_, _, name := split(r.key())
	return name
}

func (r *record) hash() uint64 {
	space, partition, name := split(r.key())
	p := NewPartition(partition)
	return p.Hash(space, name)
}

func (r *record) matches(k *Key) bool {
	space, partition, name := split(r.key())
	return space == k.Space && string(name) == string(k.Name) && string(partition) == string(k.Partition)
}

// spillChunks returns how many chunks of its own a value of n bytes has.
func spillChunks(n int) int { return (n + arena.ChunkSize - 1 - maxInline) / arena.ChunkSize }

func bodySize(v *wire.Value) int {
	n := len(v.Bytes)
	switch {
	case v.Kind == wire.Counter:
		return 8
	case n <= maxInline:
		return n
	}
	chunks := spillChunks(n)
	return 4 + 4*chunks + max(0, n-chunks*arena.ChunkSize)
}

// valueSize is what a value takes beside the header and the key.
func valueSize(v *wire.Value, local wire.Version) int {
	size := bodySize(v)
	if local != v.Version {
		size += versionSize
	}
	if v.Deadline != 0 {
		size += deadlineSize
	}
	return size
}

// appendRecord adds a row to a log.
func appendRecord(p *arena.Pool, log *arena.Log, k *Key, v *wire.Value, local wire.Version) (arena.Ref, *record) {
	size := arena.Align(headerSize + k.storedSize() + valueSize(v, local))
	ref := log.Append(p, size)
	r := recordAt(p, ref)
	*r = record{size: uint16(size), keySize: uint16(k.storedSize())}
	AppendStored(r.key()[:0], k.Space, k.Partition, k.Name)
	r.store(p, v, local)
	return ref, r
}

// fits reports whether v can overwrite the record's value.
func (r *record) fits(v *wire.Value, local wire.Version) bool {
	return headerSize+int(r.keySize)+valueSize(v, local) <= int(r.size)
}

func (r *record) store(p *arena.Pool, v *wire.Value, local wire.Version) {
	r.local, r.form, r.bodySize = local, v.Kind, uint16(bodySize(v))
	if local != v.Version {
		r.form |= loaded
		binary.LittleEndian.PutUint64(r.loadedVersion(), uint64(v.Version))
	}
	if v.Deadline != 0 {
		r.form |= expires
		binary.LittleEndian.PutUint64(r.afterBody(), uint64(v.Deadline))
	}
	body, rest := r.body(), v.Bytes
	if v.Kind == wire.Counter {
		binary.LittleEndian.PutUint64(body, uint64(v.Counter))
		return
	}
	if len(rest) > maxInline {
		r.form = r.form&(loaded|expires) | spilled
		binary.LittleEndian.PutUint32(body, uint32(len(rest)))
		body = body[4:]
		for range spillChunks(len(rest)) {
			chunk := p.Take()
			rest = rest[copy(p.Bytes(chunk, arena.ChunkSize), rest):]
			binary.LittleEndian.PutUint32(body, uint32(chunk/arena.ChunkSize))
			body = body[4:]
		}
	}
	copy(body, rest)
}

// load sets v to the record's value. A spilled one is gathered into a new slice, if content is set.
func (r *record) load(p *arena.Pool, content bool, v *wire.Value) {
	*v = wire.Value{Kind: r.kind(), Version: r.version(), Deadline: r.deadline()}
	switch v.Kind {
	case wire.Counter:
		v.Counter = int64(binary.LittleEndian.Uint64(r.body()))
	case wire.Bytes:
		v.Bytes = r.body()
	case spilled:
		if v.Kind = wire.Bytes; content {
			v.Bytes = r.gather(p, nil)
		}
	}
}

// length returns the length of a value of bytes, and zero for any other.
func (r *record) length() int {
	switch r.kind() {
	case spilled:
		return int(binary.LittleEndian.Uint32(r.body()))
	case wire.Bytes:
		return int(r.bodySize)
	}
	return 0
}

// gather returns a spilled value, in buffer if it fits.
func (r *record) gather(p *arena.Pool, buffer []byte) []byte {
	n := r.length()
	buffer = slices.Grow(buffer[:0], n)
	for i := range r.chunks() {
		buffer = append(buffer, p.Bytes(r.chunk(i), min(n-len(buffer), arena.ChunkSize))...)
	}
	return append(buffer, r.body()[4+4*r.chunks():]...)
}

// chunks returns how many chunks the record's value has spilled into.
func (r *record) chunks() int {
	if r.kind() != spilled {
		return 0
	}
	return spillChunks(r.length())
}

func (r *record) chunk(i int) arena.Ref {
	return arena.Ref(binary.LittleEndian.Uint32(r.body()[4+4*i:])) * arena.ChunkSize
}

func (r *record) spillSize() int64 { return int64(r.chunks()) * arena.ChunkSize }
func (r *record) footprint() int64 { return int64(r.size) + r.spillSize() }

// freeSpill gives back the chunks of a spilled value, and returns their size. The record then has no value.
func (r *record) freeSpill(p *arena.Pool) int64 {
	size := r.spillSize()
	for i := range r.chunks() {
		p.Free(r.chunk(i))
	}
	if size > 0 {
		r.form = wire.Missing
	}
	return size
}

// eachRecord visits the records of a chunk.
func eachRecord(p *arena.Pool, s arena.Span, visit func(arena.Ref, *record)) {
	for ref := s.Start; ref < s.End; {
		r := recordAt(p, ref)
		visit(ref, r)
		ref += arena.Ref(r.size)
	}
}
