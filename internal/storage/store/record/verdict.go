package record

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/zeebo/xxh3"

	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/storage/store/ids"
)

// A verdict is a fingerprint, which stands for a request's body, then a list if it needs one, and then the encoded outcome.
// The list has the guests, and may end with an empty name and a stamp. Release 0.6.0 takes those for guests, so it can read every verdict.
//
// A body has bytes that a player has chosen, so its fingerprint is 127 bits of a SHA-256. The other bit is
// longBit. It tells that form from the short one, in which the outcome's status lies at its place.
const (
	FingerprintSize     = 8
	longFingerprintSize = 16
	longBit             = wire.ReplayBit
	// guestsTag, which is no status, comes before the list.
	guestsTag = 0x7f
)

// The short fingerprints. Any other is a body's LegacyHash.
const (
	// anyBody is what a resolve records. It matches every request.
	anyBody = 0
	// anyUpdate is every update's, since their runs differ.
	anyUpdate = 1
)

func appendFingerprint(b []byte, r *wire.Request) []byte {
	switch r.Kind {
	case wire.KindResolve:
		return binary.LittleEndian.AppendUint64(b, anyBody)
	case wire.KindUpdate:
		return binary.LittleEndian.AppendUint64(b, anyUpdate)
	}
	var sum [sha256.Size]byte
	h := sha256.New()
	h.Write(binary.LittleEndian.AppendUint32(sum[:0], uint32(len(r.Guards))))
	h.Write(r.Guards)
	h.Write(r.Ops)
	h.Sum(sum[:0])
	sum[FingerprintSize] |= longBit
	return append(b, sum[:longFingerprintSize]...)
}

// LegacyHash is the fingerprint of the commits that earlier releases have recorded. Named IDs keep theirs for good.
func LegacyHash(r *wire.Request) uint64 {
	hash := xxh3.Hash(r.Ops)
	if len(r.Guards) > 0 {
		hash = xxh3.HashSeed(r.Guards, hash)
	}
	return max(hash, anyUpdate+1)
}

// AppendVerdict adds one that has no guests and no stamp.
func AppendVerdict(b []byte, r *wire.Request, o *wire.Outcome) []byte {
	return o.Append(appendFingerprint(b, r))
}

// AppendFullVerdict adds the names of the guests that the operations have, and the stamp.
// If the record has no room for the names it has their starts,
// of at least 64 bytes, which can only deny the outcome to a caller who may have it.
func AppendFullVerdict(b []byte, r *wire.Request, ops []wire.Op, o *wire.Outcome, stamp []byte) []byte {
	start := len(b)
	if b = AppendVerdict(b, r, o); !r.Spans && stamp == nil || o.Status == wire.TooOld {
		return b
	}
	const lengths = 18 + 2*wire.MaxPartitions
	var (
		names [wire.MaxPartitions + 3][]byte
		space [128]byte
	)
	guests := r.Partitions(names[:0], ops)[1:]
	share := (ids.MaxRecord - lengths - len(r.Partition) - wire.MaxID - (len(b) - start) - len(stamp)) / max(len(guests), 1)
	for i, name := range guests {
		guests[i] = name[:min(len(name), share)]
	}
	if stamp != nil {
		guests = append(guests, nil, stamp)
	}
	return slices.Insert(b, start+fingerprintLength(b[start:]), wire.AppendList(append(space[:0], guestsTag), guests)...)
}

// GuestsIn returns the other partitions of the verdict's commit, or nil.
func GuestsIn(verdict []byte) [][]byte {
	guests, _ := listIn(verdict)
	return guests
}

func listIn(verdict []byte) (guests [][]byte, stamp []byte) {
	d := wire.NewDecoder(verdict[fingerprintLength(verdict):])
	if d.Byte() != guestsTag {
		return nil, nil
	}
	for n := d.Uvarint(); n > 0 && d.Err() == nil; n-- {
		name := d.Bytes()
		if len(name) == 0 {
			return guests, d.Bytes()
		}
		guests = append(guests, name)
	}
	return guests, nil
}

// IsSameUse reports whether a row has a verdict. If that has no stamp, it stands for any with its body and outcome.
func IsSameUse(row, verdict []byte) bool {
	if !WellFormed(row) || !WellFormed(verdict) {
		return false
	} else if StampIn(verdict) != (ids.Stamp{}) {
		return bytes.Equal(row, verdict)
	}
	return bytes.HasPrefix(row, verdict[:fingerprintLength(verdict)]) && bytes.Equal(OutcomeIn(row), OutcomeIn(verdict))
}

// outcomeAt returns the length of all that comes before the outcome, or of the whole if that is malformed.
func outcomeAt(verdict []byte) int {
	at := fingerprintLength(verdict)
	if len(verdict) <= at || verdict[at] != guestsTag {
		return at
	}
	d := wire.NewDecoder(verdict[at+1:])
	for n := d.Uvarint(); n > 0 && d.Err() == nil; n-- {
		d.Bytes()
	}
	if d.Err() != nil {
		return len(verdict)
	}
	return len(verdict) - d.Len()
}

func fingerprintLength(verdict []byte) int {
	if len(verdict) > FingerprintSize && verdict[FingerprintSize]&longBit != 0 {
		return longFingerprintSize
	}
	return FingerprintSize
}

// WellFormed reports whether a verdict has a fingerprint and an outcome.
func WellFormed(verdict []byte) bool { return len(verdict) > outcomeAt(verdict)+1 }

// isWhole reports whether a verdict that is WellFormed is a fence that an export has, or has an outcome that a client can read to its end.
func isWhole(verdict *wire.Value) bool {
	var o wire.Outcome
	d := wire.NewDecoder(OutcomeIn(verdict.Bytes))
	for o.Decode(&d); o.Status == wire.Applied && d.More(); {
		new(wire.Value).Decode(&d)
	}
	return IsRemnant(verdict) || IsTimedFence(verdict) || d.Err() == nil && !d.More() && (o.Status == wire.Applied || o.Status == wire.Refused)
}

// OutcomeIn returns the encoded outcome of a verdict.
func OutcomeIn(verdict []byte) []byte { return verdict[outcomeAt(verdict):] }

// Answers reports whether a verdict is that of the request's body.
func Answers(verdict []byte, r *wire.Request) bool {
	short := binary.LittleEndian.Uint64(verdict)
	switch {
	case r.Kind.AsksForOutcome():
		return true
	case fingerprintLength(verdict) == longFingerprintSize:
		var own [longFingerprintSize]byte
		return bytes.Equal(appendFingerprint(own[:0], r), verdict[:longFingerprintSize])
	case r.Kind == wire.KindUpdate:
		return short == anyBody || short == anyUpdate
	}
	return short == anyBody || short == LegacyHash(r)
}
