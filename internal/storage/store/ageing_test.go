package store

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/catena/internal/base/protocol/changes"
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/storage/store/feed"
	"example.com/catena/internal/storage/store/packs"
	"example.com/catena/internal/storage/store/record"
)

const (
	ageingDay   = 24 * time.Hour
	ageingMonth = 30 * ageingDay
	// ageingSessions are renewed in each flush, and so many rounds make a day.
	ageingSessions, roundsInDay = 20, 3
)

// playRound is one flush of a game whose live data levels off after a month.
func (r *replica) playRound(round int, s saves) {
	commit := func(name string, ops ...wire.Op) {
		request := commitAt(r.clock.Wall, uint64(r.Applied().Seq), ops...)
		if name != "" {
			request.Name, request.Expiring = []byte(name), wire.UUID{}
			request.Began, request.Keep = r.clock.Wall.UnixMilli(), ageingMonth.Milliseconds()
		}
		if status, reason := wire.Peek(r.beside(request)); status != wire.Applied {
			r.t.Fatalf("round %d has the outcome %v, %v", round, status, reason)
		}
	}
	var sessions []wire.Op
	for i := range ageingSessions {
		sessions = append(sessions, putFor(fmt.Sprintf("session/%0200d", i), 12*ageingMonth))
	}
	commit("", sessions...)
	commit(fmt.Sprint("order-", round), putFor(fmt.Sprint("offer/", round), ageingMonth))
	player, save := round%8, saveOf(round)[:5000]
	s[saveKey(player)] = save
	commit("", put(saveKey(player), save), put(fmt.Sprint("mail/", round), nil), wire.Op{Code: wire.OpDelete, Key: fmt.Append(nil, "mail/", round-10)})
	r.flush()
	r.wait(ageingDay / roundsInDay)
	r.sweepAll()
}

func (r *replica) tablesIn(first, end byte) func() int {
	return func() int { return len(must(r.Database().Disk.Tables([]byte{first}, []byte{end}))) }
}

func TestFilesAndBytesLevelOffOverMonths(t *testing.T) {
	t.Parallel()
	const rounds = 4 * 30 * roundsInDay
	for name, settings := range map[string]changes.Settings{
		"without the feed": {},
		"with the feed":    {Keep: ageingMonth, KeepValues: ageingMonth, Size: 1 << 30},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r, s := openReplica(t, newEnv(t, vfs.NewMem(), 16<<20), "s"), saves{}
			r.forgetful = true
			r.commitRecords(&record.SetFeed{Settings: settings})
			for round := range rounds {
				if r.playRound(round, s); round%100 == 99 {
					r.chill()
				}
			}
			// Level 0 takes up to 40 layers, of two files each. The feed's tables are those of its month.
			r.awaitAtMost(100, "tables of rows and deadlines", r.tablesIn(0, packs.Space))
			r.awaitAtMost(20, "packs", r.tablesIn(packs.Space, feed.Space))
			r.awaitAtMost(31*roundsInDay, "tables of the feed", r.tablesIn(feed.Space, 0xff))
			// Each round of the last month has an offer and an ID. Those that have just ended may have left theirs.
			r.awaitAtMost(4*30*roundsInDay, "items in the index", func() int { return len(r.indexedDeadlines()) })
			r.awaitAtMost(2<<20, "bytes", func() int { return int(r.env.SizeOf(r.Database().Dir)) })
			s.check(r)
		})
	}
}

func TestTheRecordOfPastFlushesStaysShort(t *testing.T) {
	t.Parallel()
	r := expiringReplica(t)
	for range 800 {
		r.write(putFor(fmt.Sprintf("%01024d", 0), time.Hour))
		r.flush()
	}
	dir, size := r.Database().Dir, int64(0)
	for _, name := range must(r.env.FS.List(dir)) {
		if strings.HasPrefix(name, "MANIFEST") {
			size += r.env.SizeOf(r.env.FS.PathJoin(dir, name))
		}
	}
	if size > 1<<20 {
		t.Errorf("the manifests of one key have %d bytes", size)
	}
	if r.chill(); len(r.keys()) != 1 {
		t.Error("the key is gone")
	}
}
