package protocol

import (
	"example.com/catena/internal/backup/format"
	"example.com/catena/internal/backup/target"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/release"
	"example.com/catena/internal/storage/store/engine"
)

// WriteJob is the making of the piece that follows a place in a kept cut.
type WriteJob struct {
	Shard cluster.ShardID
	// Copy names the node's copy of the cut.
	Copy string
	From engine.Cursor
	// Limit is the bytes of rows past which the piece ends in any case.
	Limit int64
	// Link is where the piece goes. Without one, it goes to the command.
	Link target.Link
}

// Written describes a new piece.
type Written struct {
	format.Content
	// Read is the size of its rows, and Level is as in a Manifest.
	Read  int64
	Level release.Level
	// Next is where the next piece begins, unless this is the Last.
	Next engine.Cursor
	Last bool
}
