package changes

import (
	"encoding/binary"
	"time"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/wire"
)

// Settings say how much of its feed a shard keeps. The zero value is no feed.
//
// A feed lets consumers follow every change, and an archive restore any time. It is off until `catena feed --keep`,
// because every replica stores it, and it takes about a sixth more of the store's instructions for each trade.
// Turn it on for a consumer, an archive or a standby. See journal/change-feed.md.
type Settings struct {
	// Keep is for how long records stay, with their large values.
	Keep time.Duration `json:"keep_ns"`
	// KeepValues has no effect. The stored form needs it, and new settings have it equal to Keep.
	KeepValues time.Duration `json:"keep_values_ns"`
	// Size bounds the bytes of the records, and those of the large values too.
	Size int64 `json:"size"`
}

// On reports whether there is a feed.
func (s Settings) On() bool { return s.Keep > 0 }

// Append encodes s.
func (s Settings) Append(b []byte) []byte {
	return binary.AppendVarint(binary.AppendVarint(binary.AppendVarint(b, int64(s.Keep)), int64(s.KeepValues)), s.Size)
}

// Decode reads what Append wrote.
func (s *Settings) Decode(d *wire.Decoder) {
	if *s = (Settings{time.Duration(d.Varint()), time.Duration(d.Varint()), d.Varint()}); *s != (Settings{}) && (s.Keep <= 0 || s.KeepValues <= 0 || s.Size <= 0) {
		d.Fail()
	}
}

// Reach is what a shard's feed has now.
type Reach struct {
	Settings
	// Since is the time from which it has every record, in milliseconds since the Unix epoch.
	Since int64 `json:"since_ms"`
	// Bytes is the size of the records on disk, and ValueBytes that of the large values that they keep there.
	Bytes      int64 `json:"bytes"`
	ValueBytes int64 `json:"value_bytes"`
	// Archives has those for which it keeps records.
	Archives []Slot `json:"archives,omitempty"`
}

// IsZero reports whether the feed is off, and holds nothing.
func (r Reach) IsZero() bool { return !r.On() && r.Bytes+r.ValueBytes == 0 }

// Standing is the answer at SettingsPath.
type Standing struct {
	Reach
	// At is an entry that the shard had applied by then. New settings name it, as the parameters epoch and seq.
	At cluster.Position `json:"at"`
	// Time is the later of the shard's, which stands still while it is idle, and its head's clock, in milliseconds since the Unix epoch.
	Time int64 `json:"time_ms,omitzero"`
}
