package cross

import (
	"bytes"
	"encoding/binary"

	"example.com/catena/internal/base/protocol/changes"
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/storage/txn"
)

// Name is that of an attempt: one home's wish for one hold. No two have the same.
type Name [16]byte

// Age is about when a call reached its home, in nanoseconds since the Unix epoch. It only decides who goes first.
type Age int64

// Label says which call a hold or a decision belongs to. It is encoded, and has the ID and then all partitions, the home first.
type Label []byte

// LabelOf returns the label of a request with these partitions.
func LabelOf(r *wire.Request, partitions [][]byte) Label { return appendLabel(nil, r, partitions) }

func appendLabel(b []byte, r *wire.Request, partitions [][]byte) []byte {
	b = wire.AppendBytes(b, r.Name)
	if len(r.Name) == 0 {
		b = append(b, r.Expiring[:]...)
	}
	for _, p := range partitions {
		b = wire.AppendBytes(b, p)
	}
	return b
}

// split returns the ID, and a decoder that is at the partitions.
func (l Label) split() (id []byte, named bool, d wire.Decoder) {
	d = wire.NewDecoder(l)
	if id = d.Bytes(); len(id) > 0 {
		return id, true, d
	}
	id = d.Fixed(uint64(len(wire.UUID{})))
	return id, false, d
}

// ID returns the caller's own ID, or else the bytes of a UUID. That of a read is zero.
func (l Label) ID() (id []byte, named bool) {
	id, named, _ = l.split()
	return id, named
}

// Home returns the first partition.
func (l Label) Home() []byte {
	_, _, d := l.split()
	return d.Bytes()
}

// At returns a label with the same ID, whose only partition is another home.
func (l Label) At(home []byte) Label {
	_, _, d := l.split()
	return wire.AppendBytes(bytes.Clone(l[:len(l)-d.Len()]), home)
}

// Partitions appends them all.
func (l Label) Partitions(partitions [][]byte) [][]byte {
	for _, _, d := l.split(); d.More(); {
		partitions = append(partitions, d.Bytes())
	}
	return partitions
}

// DecodeLabel reads a label that lies behind its length.
func DecodeLabel(d *wire.Decoder) Label {
	l := Label(d.Bytes())
	if len(l.Home()) == 0 {
		d.Fail()
	}
	return l
}

// Life is when a call with a named ID began, and a time by which that ends, or zero for never. Any but the zero value needs level 2.
type Life struct {
	Began, End int64
	// Lasts says that the trace must stay for good although it has an end, since an undated attempt may come at any time. Older releases ignore it.
	Lasts bool
}

// Hold is a guest's part that waits for its home's word.
type Hold struct {
	Name      Name
	Voucher   wire.Version
	Age       Age
	Partition []byte
	Label     Label
	// Follows says that it must apply after the holds with lower vouchers that it clashes with.
	Follows bool
	Life    Life
	// Room is the most that may be moved to it. The home decides on no more, so that much can be set aside on disk.
	Room int
	Uses Footprint
	// Effects is what the part will write, apart from its credits and the values that are moved to it. See AppendEffects.
	Effects []byte
	// Notes has one for each write in Effects.
	Notes []byte

	item
	claim claim[Hold]
	// These are used only by a head.
	behind line
	ballot
}

// item is what a table knows of a hold or a decision.
type item struct {
	// All fields point into encoded. Once the table has ended an item, another may take its memory.
	encoded []byte
}

// The bits of an encoded hold's flags.
const (
	followsBit = 1 << iota
	lifeBit
	lastsBit
)

// Append encodes h.
func (h *Hold) Append(b []byte) []byte {
	b = appendUvarint(appendVarint(appendUvarint(append(b, h.Name[:]...), h.Voucher), h.Age), h.Room)
	if b = append(b, 0); h.Follows {
		b[len(b)-1] = followsBit
	}
	if h.Life.Lasts {
		b[len(b)-1] |= lastsBit
	}
	if h.Life != (Life{}) {
		b[len(b)-1] |= lifeBit
		b = appendVarint(appendVarint(b, h.Life.Began), h.Life.End)
	}
	b = wire.AppendBytes(h.Uses.append(wire.AppendBytes(wire.AppendBytes(b, h.Partition), h.Label)), h.Effects)
	return append(b, h.Notes...)
}

// Decode reads all that is left into memory of the hold's own.
func (h *Hold) Decode(from *wire.Decoder) {
	*h = Hold{Uses: h.Uses, claim: claim[Hold]{keyUses: h.claim.keyUses}, item: item{encoded: append(h.encoded[:0], from.Rest()...)}}
	if !h.parse(h.encoded) {
		from.Fail()
	}
}

// parse sets the stored fields, which point into encoded, and reports whether that is well formed.
func (h *Hold) parse(encoded []byte) bool {
	d := wire.NewDecoder(encoded)
	h.Name, h.Voucher, h.Age = decodeName(&d), wire.Version(d.Uvarint()), Age(d.Varint())
	h.Room = int(min(d.Uvarint(), wire.MaxMessage))
	flags := d.Byte()
	if h.Follows, h.Life = flags&followsBit != 0, (Life{}); flags&lifeBit != 0 {
		h.Life = Life{d.Varint(), d.Varint(), flags&lastsBit != 0}
	}
	h.Partition = DecodePartition(&d)
	h.Label, h.Uses, h.Effects, h.Notes = DecodeLabel(&d), h.Uses.decode(&d), d.Bytes(), d.Rest()
	return d.Err() == nil && h.Voucher != 0 && wellFormed(h.Effects)
}

// Changes reports whether a Commit would change anything.
func (h *Hold) Changes() bool {
	for i := range h.Uses {
		if h.Uses[i].Mode != Reads {
			return true
		}
	}
	return false
}

// Settle returns all that the part writes, apart from its credits. moved is from its Commit.
func (h *Hold) Settle(moved []byte) (prefixes [][]byte, writes []txn.Write) {
	return h.SettleInto(nil, moved)
}

// SettleInto returns the writes in the place of those given.
func (h *Hold) SettleInto(writes []txn.Write, moved []byte) (prefixes [][]byte, _ []txn.Write) {
	writes = writes[:0]
	_ = eachEffect(h.Effects, func(prefix, key []byte, v wire.Value) { // Decode has checked them
		if len(key) == 0 {
			prefixes = append(prefixes, prefix)
		} else {
			writes = append(writes, txn.Write{Key: key, Value: v})
		}
	})
	Deliver(writes, moved)
	return prefixes, writes
}

// Decision says that a commit has happened, to the guests that may not know yet.
type Decision struct {
	Label  Label
	Guests []Guest

	item
	place int
	// announcement is used only by a head.
	announcement
}

// Guest is one hold that a decision commits.
type Guest struct {
	Name      Name
	Voucher   wire.Version
	Partition []byte
	// Moved has the values that other partitions move to it, in the form of effects.
	Moved []byte
}

// Name is that of the first guest.
func (c *Decision) Name() Name { return c.Guests[0].Name }

// Append encodes c.
func (c *Decision) Append(b []byte) []byte {
	b = appendUvarint(wire.AppendBytes(b, c.Label), len(c.Guests))
	for i := range c.Guests {
		g := &c.Guests[i]
		b = wire.AppendBytes(wire.AppendBytes(appendUvarint(append(b, g.Name[:]...), g.Voucher), g.Partition), g.Moved)
	}
	return b
}

// Decode reads all that is left into memory of the decision's own.
func (c *Decision) Decode(from *wire.Decoder) {
	*c = Decision{Guests: c.Guests, item: item{encoded: append(c.encoded[:0], from.Rest()...)}}
	if !c.parse(c.encoded) {
		from.Fail()
	}
}

// parse is as for a Hold.
func (c *Decision) parse(encoded []byte) bool {
	d := wire.NewDecoder(encoded)
	c.Label = DecodeLabel(&d)
	c.Guests = append(c.Guests[:0], make([]Guest, decodeCount(&d))...)
	for i := range c.Guests {
		if c.Guests[i] = (Guest{decodeName(&d), wire.Version(d.Uvarint()), DecodePartition(&d), d.Bytes()}); !wellFormed(c.Guests[i].Moved) {
			d.Fail()
		}
	}
	return d.Err() == nil && !d.More() && len(c.Guests) > 0 && len(c.Guests) < wire.MaxPartitions
}

// LabelOfDecision returns that of an encoded decision, or nil if that is empty.
func LabelOfDecision(encoded []byte) Label { return new(wire.NewDecoder(encoded)).Bytes() }

// AppendEffects encodes a result, less the keys that the footprint only credits.
func AppendEffects(b []byte, result *txn.Result, uses Footprint) []byte {
	for _, prefix := range result.Prefixes {
		b = wire.AppendBytes(wire.AppendBytes(b, prefix), "")
	}
	for i := range result.Writes {
		if w := &result.Writes[i]; !uses.Credits(w.Key) {
			b = appendWrite(b, w.Key, w.Value)
		}
	}
	return b
}

// AppendNotes encodes the notes of the writes that AppendEffects has.
func AppendNotes(b []byte, result *txn.Result, uses Footprint) []byte {
	for i, d := 0, wire.NewDecoder(result.Notes); d.More(); i++ {
		var note changes.Note
		if note.DecodeNote(&d); !uses.Credits(result.Writes[i].Key) {
			b = note.AppendNote(b)
		}
	}
	return b
}

// appendWrite leaves the version out. The record that applies the write has its own.
func appendWrite(b, key []byte, v wire.Value) []byte {
	v.Version = 0
	return v.Append(wire.AppendBytes(wire.AppendBytes(b, ""), key))
}

// eachEffect visits each prefix and key. A write has only the key, and then its value.
func eachEffect(encoded []byte, visit func(prefix, key []byte, v wire.Value)) error {
	var v wire.Value
	d := wire.NewDecoder(encoded)
	for d.More() {
		prefix, key := d.Bytes(), d.Bytes()
		if len(key) > 0 {
			v.Decode(&d)
		}
		if visit(prefix, key, v); max(len(prefix), len(key)) > wire.MaxKey || len(v.Bytes) > wire.MaxValue {
			d.Fail()
		}
	}
	return d.Err()
}

func wellFormed(effects []byte) bool {
	return eachEffect(effects, func(_, _ []byte, _ wire.Value) {}) == nil
}

// Deliver gives moved values to the writes that have kept their places.
func Deliver(writes []txn.Write, moved []byte) {
	_ = eachEffect(moved, func(_, key []byte, v wire.Value) { // it was checked as it arrived
		for i := range writes {
			if bytes.Equal(writes[i].Key, key) {
				writes[i].Value = v
			}
		}
	})
}

func decodeName(d *wire.Decoder) (n Name) {
	copy(n[:], d.Fixed(uint64(len(n))))
	return n
}

// DecodePartition reads a partition that lies behind its length.
func DecodePartition(d *wire.Decoder) []byte {
	p := d.Bytes()
	if len(p) == 0 || len(p) > wire.MaxPartition {
		d.Fail()
	}
	return p
}

// decodeCount reads the length of a list whose items take at least a byte.
func decodeCount(d *wire.Decoder) uint64 {
	n := d.Uvarint()
	if n > uint64(d.Len()) {
		d.Fail()
		return 0
	}
	return n
}

func appendUvarint[N ~int | ~uint64](b []byte, n N) []byte { return binary.AppendUvarint(b, uint64(n)) }

func appendVarint[N ~int64](b []byte, n N) []byte { return binary.AppendVarint(b, int64(n)) }
