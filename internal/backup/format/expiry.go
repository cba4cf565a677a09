package format

import (
	"crypto/sha256"
	"fmt"
	"time"

	"example.com/catena/internal/storage/store/ids"
)

// A shard's edge moves only as it accepts IDs, so an idle one's lags without bound. Releases before 0.5.0 answered
// the IDs between the edge and the window as too old, and kept no record. A longer window must not reach back to those.

// Expiry says which expiring IDs were past their cluster's window at a cut.
type Expiry struct {
	Window time.Duration `json:"window_ns"`
	// Before is by the head's clock, as far as most members of the membership service confirm it.
	Before ids.Millis `json:"before_ms"`
	// Checksum is set in a manifest, whose own cannot cover a field that release 0.5.0 does not read.
	Checksum string `json:"checksum,omitempty"`
}

// sealed binds e to a backup's name and shard time.
func (e Expiry) sealed(m *Manifest) Expiry {
	if e != (Expiry{}) {
		e.Checksum = fmt.Sprintf("%x", sha256.Sum256(fmt.Appendf(nil, "%s %d %d %d", m.Checksum, e.Window, e.Before, m.ShardTime())))
	}
	return e
}

// Edge returns the least edge of a cluster with that window. One whose window is no longer refuses those IDs
// by itself, and can go on replaying the recorded ones. now keeps clocks that were all ahead from spoiling the backup.
func (e Expiry) Edge(window time.Duration, now time.Time) ids.Millis {
	if window <= e.Window {
		return 0
	}
	return min(e.Before, ids.Millis(now.Add(-e.Window).UnixMilli()))
}
