package cluster

import (
	"fmt"
	"slices"
)

// DiskState says what a node's disk still has room for.
type DiskState byte

// The states of a disk. A higher one is worse.
const (
	DiskOK DiskState = iota
	// DiskLow takes all writes, but is given no further shard by choice.
	DiskLow
	// DiskFull takes no write that adds data.
	DiskFull
	// DiskOverfull takes no delete of a single key either. Those take space before they free any, and merges need the rest.
	DiskOverfull
	// DiskExhausted has used up most of its reserve, and takes no new write of any kind.
	DiskExhausted
)

var diskStates = [...]string{"ok", "low", "full", "overfull", "exhausted"}

func (s DiskState) String() string { return diskStates[min(s, DiskExhausted)] }

// MarshalText implements encoding.TextMarshaler.
func (s DiskState) MarshalText() ([]byte, error) { return []byte(s.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *DiskState) UnmarshalText(text []byte) error {
	i := slices.Index(diskStates[:], string(text))
	if i < 0 {
		return fmt.Errorf("the disk state %q is unknown", text)
	}
	*s = DiskState(i)
	return nil
}

// Disk is a node's account of its disk, in bytes. The zero value says that nothing is known.
type Disk struct {
	State DiskState `json:",omitempty"`
	// JustFilled says that the disk has become full so lately that other nodes may yet take this one's place.
	JustFilled bool `json:"-"`
	// Size and Free are those of the file system.
	Size, Free int64
	// Room is how much data the node can still take. It is negative once the node is past that.
	Room int64
	// Margin is the Room below which the disk is low, however little data it has.
	Margin int64
	// Slack is what Room sets aside for the writes that are on their way when it ends, and for deletes after that.
	Slack int64 `json:",omitempty"`
	// Claimable is what new copies can still take. It reaches past Room, since a missing copy is worse than a refused write.
	Claimable int64 `json:",omitempty"`
	// MergeLimit bounds what Room sets aside for a merge: a second copy of the largest shard, up to this size.
	MergeLimit int64 `json:",omitempty"`
	// Shards has what each copy takes, or has reserved.
	Shards map[ShardID]int64 `json:",omitempty"`
	// Refused lists, in order, the shards for whose copies there has lately been no space.
	Refused []ShardID `json:",omitempty"`
}
