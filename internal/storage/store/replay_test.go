package store

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/catena/internal/base/protocol/changes"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/check/testsize"
	"example.com/catena/internal/storage/store/feed"
	"example.com/catena/internal/storage/store/record"
)

func sortedRows(t *testing.T, r *replica) (all []string) {
	check(t, record.EachRow(encodeCapture(t, r.Capture()), func(row *record.Row) { all = append(all, string(row.Append(nil))) }))
	slices.Sort(all)
	return all
}

func valuesIn(reply []byte) []byte {
	d := wire.NewDecoder(reply)
	new(wire.Outcome).Decode(&d)
	return d.Rest()
}

func TestABackupAndItsFeedGiveTheSameRowsAndVersions(t *testing.T) {
	for seed := range testsize.Of(uint64(8)) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random, old := rand.New(rand.NewPCG(seed, 0)), feedReplica(t)
			for range 100 {
				old.writeAtRandom(random)
			}
			base := old.Capture()
			place := changes.Place{HashRange: cluster.AllHashes, Version: base.Version}
			r := openReplica(t, newEnv(t, vfs.NewMem(), 32<<20), "new")
			r.commitRecords(&record.BeginRestore{Backup: "b", Version: 1 << 50}, &record.LoadRows{Backup: "b", Rows: encodeCapture(t, base)})
			var reader feed.Reader
			for range 150 {
				for range random.IntN(5) {
					old.writeAtRandom(random)
				}
				page := must(old.ReadFeed(&reader, &changes.Question{Raw: true}, place, feed.Budget{Bytes: 4 << 20, Grow: func(int) error { return nil }}))
				at := r.Origin().Replayed
				step := must(record.DecodeStep(record.EncodeStep(&record.Replay{Backup: "b", At: at, Next: record.ReplayPoint{Count: at.Count + 1}, Records: bytes.Clone(page.Records)}, startClock.Wall)))
				place = page.Next[0]
				switch r.commitRecords(step, step); random.IntN(20) {
				case 0:
					r.chill()
				case 1, 2:
					r.flush()
				}
			}
			r.commitRecords(&record.FinishReplay{Backup: "b", At: r.Origin().Replayed.ReplayPoint})
			// Reads come first, since a capture flushes what memory has.
			want := sortedRows(t, old)
			check(t, record.EachRow([]byte(strings.Join(want, "")), func(row *record.Row) {
				for key := 0; row.Kind == record.KeyRow && key < 60; key += 7 {
					get := readOf(wire.Op{Code: wire.OpGet, Key: fmt.Append(nil, "k", (key+len(row.Name)+int(row.Value.Version))%60)})
					if get.Partition = row.Partition; !bytes.Equal(valuesIn(r.call(get)), valuesIn(old.call(get))) {
						t.Fatalf("a get in %q differs", row.Partition)
					}
				}
			}))
			if got := sortedRows(t, r); !slices.Equal(got, want) || len(got) == 0 {
				t.Errorf("the replay has left %d rows, which differ from the %d of the old shard", len(got), len(want))
			}
			if v := r.write(add("after", 1)).Version; v <= 1<<50 {
				t.Errorf("the first write has version %d", v)
			}
		})
	}
}

func TestAStandbysPhaseOnlyRisesAndShutsOutEarlierOnes(t *testing.T) {
	r := openReplica(t, newEnv(t, vfs.NewMem(), 8<<20), "s")
	first, second := record.ReplayPoint{From: 5, To: 5}, record.ReplayPoint{From: 9, To: 9}
	take := func(stage record.Stage, want record.Replayed, steps ...record.Record) {
		t.Helper()
		r.commitRecords(steps...)
		if r.chill(); r.Origin().Stage != stage || r.Origin().Replayed != want {
			t.Fatalf("the origin is %+v; want stage %d and %+v", r.Origin(), stage, want)
		}
	}
	take(record.Restoring, record.Replayed{}, &record.BeginRestore{Backup: "b"}, &record.FinishReplay{Backup: "b"}, &record.Replay{Backup: "b", Next: first, Rows: 1}, &record.Replay{Backup: "other", Next: first})
	take(record.Restoring, record.Replayed{ReplayPoint: first, Phase: record.Promoting}, &record.Replay{Backup: "b", Next: first}, &record.StopReplay{Backup: "b", Phase: record.Promoting}, &record.Replay{Backup: "b", At: record.Replayed{ReplayPoint: first, Phase: 0}, Next: second})
	take(record.Restoring, record.Replayed{ReplayPoint: first, Phase: record.Ending}, &record.StopReplay{Backup: "b", Phase: record.Ending}, &record.StopReplay{Backup: "b", Phase: record.Promoting}, &record.FinishReplay{Backup: "b", At: second})
	take(record.Restoring, record.Replayed{ReplayPoint: first, Phase: record.Ending}, &record.Replay{Backup: "b", At: record.Replayed{ReplayPoint: first, Phase: record.Promoting}, Next: second})
	take(record.Restored, record.Replayed{ReplayPoint: second, Phase: record.Ending}, &record.Replay{Backup: "b", At: record.Replayed{ReplayPoint: first, Phase: record.Ending}, Next: second}, &record.FinishReplay{Backup: "b", At: second})
}

func TestAReplayStaysALeapAboveItsSource(t *testing.T) {
	old, r := feedReplica(t), openReplica(t, newEnv(t, vfs.NewMem(), 32<<20), "new")
	r.commitRecords(&record.BeginRestore{Backup: "b", Version: wire.Version(cluster.Leap(uint64(old.applied.Version), 0))})
	place := changes.Place{HashRange: cluster.AllHashes, Version: old.applied.Version}
	old.commitRecords(&record.SetIssuer{Version: 1 << 59})
	archived := old.write(add("gold", 1)).Version
	page := must(old.ReadFeed(new(feed.Reader), &changes.Question{Raw: true}, place, feed.Budget{Bytes: 1 << 20}))
	step := must(record.DecodeStep(record.EncodeStep(&record.Replay{Backup: "b", Next: record.ReplayPoint{Count: 1}, Records: page.Records}, startClock.Wall)))
	r.commitRecords(step, step, &record.FinishReplay{Backup: "b", At: record.ReplayPoint{Count: 1}})
	if ahead := r.write(add("gold", 1)).Version - archived; ahead < 1<<56 || ahead > 1<<58 {
		t.Errorf("the first write is %d above the last that was replayed", ahead)
	}
}
