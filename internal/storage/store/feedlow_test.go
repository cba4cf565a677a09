package store

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/catena/internal/base/knownbug"
	"example.com/catena/internal/storage/store/feed"
)

func TestALowDiskKeepsWhatAnArchiveLacks(t *testing.T) {
	r := openReplica(t, newEnv(t, vfs.NewMem(), 128<<20), "s")
	r.commitRecords(&SetFeed{smallFeed})
	r.NoteArchived(r.clock.Wall.UnixMilli() - 1000)
	r.idleFor(time.Minute)
	version := r.writeTable(put("save", bytes.Repeat([]byte("s"), 1<<20)))
	r.writeTable(put("save", nil))
	r.settleFeed(func(marks []feed.Mark) bool { return len(marks) == 2 })
	keepsWith := func(room feed.Room) bool {
		r.clock.Shortage.Room = room
		r.idleFor(time.Minute)
		return r.hasValue(version) && r.applied.feed.Floors.Records < version
	}
	if !keepsWith(feed.Room{Scarce: true}) {
		t.Fatal("the commit has gone before the disk is low")
	}
	var broken error
	if !keepsWith(feed.Room{Scarce: true, Low: true}) {
		broken = errors.New("a commit that is in no archive has left the feed")
	}
	knownbug.Shows(t, "while the archiver is away, a low disk drops what the archive lacks", broken)
}
