package release

import (
	"errors"
	"fmt"
)

// Level numbers the sets of records, messages and formats that releases have added. A build reads
// those of all levels that it knows, and writes and sends none above its cluster's level in force.
type Level uint8

const (
	// Level0 is that of release 0.5.0.
	Level0 Level = iota
	// Level1 is that of release 0.6.0.
	Level1
	// Level2 is that of release 0.7.0.
	Level2
	// Level3 is that of release 0.8.0. It lets a cluster cede its shards to a standby, and a recovered shard learn what its guests applied.
	Level3
	// Level4 lets the membership service keep more of what a shard was told, beyond the loss of its disks.
	Level4

	// Lowest is the lowest level at which this build runs a cluster. It reads the stored data of all earlier ones.
	Lowest = Level2
	// Highest is the highest level that this build knows.
	Highest = Level4
)

// Levels is how far a cluster's upgrades have come. Neither ever falls, and InForce never passes Pinned.
type Levels struct {
	// Pinned is the level that a process must know to take part.
	Pinned Level `json:"pinned,omitzero"`
	// InForce is the level that processes may use. Every member of a chain has its pin on disk.
	InForce Level `json:"in_force,omitzero"`
}

// At returns the levels of a cluster that has no upgrade under way.
func At(l Level) Levels { return Levels{Pinned: l, InForce: l} }

// Join returns the higher of each level.
func (l Levels) Join(other Levels) Levels {
	return Levels{Pinned: max(l.Pinned, other.Pinned), InForce: max(l.InForce, other.InForce)}
}

// Covers reports whether neither level is below other's.
func (l Levels) Covers(other Levels) bool { return l.Join(other) == l }

// ErrTooOld is part of each refusal to run beside older programs below Lowest.
var ErrTooOld = errors.New("to upgrade node by node, first run release 0.7.0 on every node and member, and then `catena upgrade`, " +
	"and then release 0.8.0; or stop them all, and start them all with the new program")

// ErrLevel is part of each error of Allows.
var ErrLevel = errors.New("run the new program on every node and member, and then `catena upgrade`")

// Allows returns an error if a feature, such as "retiring a cluster", needs a higher level than l.
func (l Level) Allows(feature string, needs Level) error {
	if l >= needs {
		return nil
	}
	return fmt.Errorf("%s needs level %d, and the cluster is at level %d: %w", feature, needs, l, ErrLevel)
}
