package catena

import (
	"cmp"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"strings"
	"time"

	"example.com/catena/internal/base/protocol/wire"
)

// ID makes a write take effect once, however often and from wherever it is
// sent. IDs are unique within a partition. The zero ID is no ID, and a call
// that is given it is invalid.
type ID struct {
	kind idKind
	name string
	uuid wire.UUID
	// keep is as in wire.Request.
	keep int64
}

type idKind byte

const (
	noID idKind = iota
	namedID
	expiringID
)

// NamedID returns an ID of the caller's choice, such as "order-8812", of 1 to
// 128 bytes. The cluster remembers it for good, unless it is given KeptFor.
func NamedID(name string) ID { return ID{kind: namedID, name: name} }

// KeptFor returns a named ID that the cluster remembers only for d after its outcome, or for a second if that is longer. Afterwards
// a new call with it applies again. One call never applies twice: it ends within that time, and an attempt that arrives later
// gets ErrTooOld. So does every call from a machine whose clock is more than that behind. Under a millisecond, the request is invalid.
func (id ID) KeptFor(d time.Duration) ID {
	id.keep = cmp.Or(wholeMillis(d), -1)
	return id
}

// limit returns how long a call with the ID may last, or zero.
func (id ID) limit() time.Duration {
	if id.keep == 0 {
		return 0
	}
	return time.Duration(min(max(id.keep, wire.LeastKeep), wire.MaxLifetime)) * time.Millisecond
}

// emptyID stands for an ID that the caller meant to give and left unset.
var emptyID = NamedID("")

// check refuses an ID that the caller left unset.
func (id ID) check() error {
	if id.IsZero() || id.kind == namedID && id.name == "" {
		return invalid(id, "the request ID is empty: it is the zero ID, or has no name")
	}
	return nil
}

// ExpiringID returns the ID for a UUID of version 7. The cluster remembers it
// for its id-window, counted from the time in the UUID.
func ExpiringID(uuid [16]byte) ID { return ID{kind: expiringID, uuid: uuid} }

// NewExpiringID draws an expiring ID for the present time.
func NewExpiringID() ID { return expiringIDAt(time.Now()) }

// The 74 random bits come from the runtime's ChaCha8 generator, which the
// operating system seeds, and which needs neither a lock nor a system call.
func expiringIDAt(now time.Time) ID {
	id := ID{kind: expiringID}
	binary.BigEndian.PutUint64(id.uuid[:], uint64(now.UnixMilli())<<16|0x7000|rand.Uint64()>>52)
	binary.BigEndian.PutUint64(id.uuid[8:], 1<<63|rand.Uint64()>>2)
	return id
}

// ParseExpiringID reads a UUID of version 7, in the form that String writes.
func ParseExpiringID(text string) (ID, error) {
	digits := make([]byte, 0, 2*len(wire.UUID{}))
	for group := range strings.SplitSeq(text, "-") {
		digits = append(digits, group...)
	}
	raw, err := hex.AppendDecode(make([]byte, 0, len(wire.UUID{})), digits)
	if err != nil || len(raw) != len(wire.UUID{}) {
		return ID{}, fmt.Errorf("the expiring ID %.64q is not a UUID", text)
	}
	if version := raw[6] >> 4; version != 7 {
		return ID{}, fmt.Errorf("the expiring ID %.64q is a UUID of version %d, not 7", text, version)
	}
	return ExpiringID([16]byte(raw)), nil
}

// IsZero reports whether id is no ID.
func (id ID) IsZero() bool { return id.kind == noID }

// IsExpiring reports whether id is an expiring ID.
func (id ID) IsExpiring() bool { return id.kind == expiringID }

// String returns the name, or the UUID in its usual form.
func (id ID) String() string {
	if id.kind != expiringID {
		return id.name
	}
	return id.uuid.String()
}
