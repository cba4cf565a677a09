package protocol

import (
	"example.com/catena/internal/backup/format"
	"example.com/catena/internal/backup/target"
	"example.com/catena/internal/base/protocol/changes"
	"example.com/catena/internal/base/protocol/release"
	"example.com/catena/internal/storage/store/feed"
)

// GatherJob is the making of a file of the records that follow some places in the node's own shards.
type GatherJob struct {
	Places []changes.Place
	// Format is the newest of an archive that the command knows. That of release 0.6.0 names none.
	Format int `json:",omitzero"`
	// Link is as in a WriteJob. With Probe nothing is stored.
	Link  target.Link
	Probe bool
	// Restorable is the time up to which the archive can be restored, for the node's metric.
	Restorable int64
	// Harmed is when the command last met damage or a gap, for another metric.
	Harmed int64 `json:",omitzero"`
	// Stored is the Through of the archive's last entry. The feeds keep what follows.
	Stored int64 `json:",omitzero"`
	// Archive is its ID. A command of release 0.7.0 names none.
	Archive changes.ArchiveID `json:",omitempty"`
	// Pass is the latest time that any shard has had. Its records can be restored only once all shards are past it.
	Pass int64 `json:",omitzero"`
}

// Gathered describes the file, whose name the sections lack.
type Gathered struct {
	// Reads has one for each place.
	Reads    []PlaceRead
	Sections []format.Section
	// Level is as in an entry. A node of release 0.6.0 names none.
	Level release.Level `json:",omitzero"`
}

// PlaceRead is like a page that has all the pages of a job. Unless it is Behind, it has all that was committed before the job.
type PlaceRead struct {
	// Level is that of its job.
	Level  release.Level `json:"-"`
	Status changes.Status
	Next   []changes.Place
	Time   int64
	Behind bool
	// BlurFrom is the time of the first record that lacks a large value.
	BlurFrom int64
	// Leap is the shard's last. NeverOn says that it has had no feed, as when a forced recovery has emptied it.
	Leap    feed.Leap `json:",omitzero"`
	NeverOn bool      `json:",omitzero"`
	// Losses are the shard's, once the records had been read.
	Losses feed.Losses `json:",omitzero"`
}
