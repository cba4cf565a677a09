package protocol

import (
	"errors"
	"fmt"
	"os"
	"time"

	"example.com/catena/internal/backup/format"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/storage/store"
	"example.com/catena/internal/storage/store/engine"
)

// PartInfo is what a head says of its shard at a cut.
type PartInfo struct {
	Shard cluster.ShardID `json:"-"`
	engine.Summary
	Speaks
	Access cluster.Access     `json:"access,omitempty"`
	Expiry format.Expiry      `json:"id_expiry,omitzero"`
	Ranges cluster.RangeTable `json:"ranges,omitempty"`
	Pause  time.Duration      `json:"pause_ns"`
	// Arrears is of the keys that expire.
	Arrears store.Arrears `json:"arrears,omitzero"`
	// Switches counts the shard's freezes and thaws.
	Switches uint64 `json:"switches,omitzero"`
	// PendingSize is that of the shard's holds and decisions, which follow the part as KindBlock.
	PendingSize int `json:"pending_size,omitzero"`
}

// CheckWhole returns an error if the shard awaits a restore or is amid one.
func (p *PartInfo) CheckWhole() error {
	switch {
	case p.Access == cluster.Restoring:
		return fmt.Errorf("shard %d is in the middle of a restore, which must be finished first", p.Shard)
	case p.Access == cluster.AwaitsRestore:
		return fmt.Errorf("shard %d has no data yet, since it awaits a restore", p.Shard)
	}
	return nil
}

// WaitNotice is how often a command hears that its scan still waits for a slot or for memory.
const WaitNotice = time.Second

// ErrUnasked ends a cut whose command has fallen silent.
var ErrUnasked = fmt.Errorf("the command has asked for nothing in %v", UnreadTimeout)

// ExpectScan waits for as long as the command reminds.
func (s *Conn) ExpectScan() ([]byte, error) {
	for {
		if err := s.SetReadDeadline(time.Now().Add(UnreadTimeout)); err != nil {
			return nil, err
		}
		switch k, body, err := s.Receive(); {
		case errors.Is(err, os.ErrDeadlineExceeded):
			return nil, ErrUnasked
		case err != nil:
			return nil, err
		case k == KindScan:
			return body, s.SetReadDeadline(time.Time{})
		case k != KindWait:
			return nil, wrongKind(k, KindScan)
		}
	}
}
