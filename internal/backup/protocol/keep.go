package protocol

import (
	"time"

	"example.com/catena/internal/base/protocol/changes"
	"example.com/catena/internal/base/protocol/cluster"
)

const (
	// CutLife is how long a node keeps a cut for a command that has fallen silent, and so how long that has to carry on.
	CutLife = time.Hour
	// ShortCutLife is for a disk that is short of space, and for a cut that no command has asked for.
	ShortCutLife = time.Minute
)

// Reminder says that a backup's cuts are still wanted.
type Reminder struct {
	Name string
	// Drop has copies that are not. Release stands for all.
	Drop    []string `json:",omitempty"`
	Release bool     `json:",omitempty"`
	// Finished is the time of the backup, once it is complete.
	Finished int64 `json:",omitempty"`
	// ReleasedArchive, in a word of its own, is one that needs no more alerts.
	ReleasedArchive changes.ArchiveID `json:",omitempty"`
}

// HeldCut is one that a node has, or is making.
type HeldCut struct {
	Shard    cluster.ShardID
	Position cluster.Position
	Copy     string
}
