package backup

import (
	"io"
	"testing"
	"time"

	"github.com/zeebo/xxh3"

	"example.com/catena/internal/backup/target"
	"example.com/catena/internal/base/changes"
	"example.com/catena/internal/base/cluster"
	"example.com/catena/internal/base/wire"
	"example.com/catena/internal/storage/store"
)

// OmitValue adds an entry to an archive whose command has stopped. It has a write without its bytes, in a blur that
// ends although nothing replaces the value. Release 0.6.0 made such entries of ranges that had moved.
func OmitValue(t *testing.T, dir, partition, key string) {
	t.Helper()
	AddChange(t, dir, partition, changes.Change{Space: changes.Keys, Key: []byte(key), Value: wire.Value{Kind: wire.Bytes}, Omitted: 8192})
}

// AddChange is OmitValue for any change.
func AddChange(t *testing.T, dir, partition string, c changes.Change) {
	t.Helper()
	a, err := OpenArchive(t.Context(), Options{Target: target.Folder(dir), Progress: io.Discard})
	succeed(t, err)
	number, err := a.lastNumber(t.Context())
	succeed(t, err)
	last, err := a.entry(t.Context(), number)
	succeed(t, err)
	e, at := last.next(), last.Through
	record := changes.Record{Time: at, Cause: changes.Committed, Partition: []byte(partition), Changes: []changes.Change{c}}
	for _, p := range e.Places {
		record.Version = max(record.Version, p.Version+wire.Version(e.Number))
	}
	block := new(changes.Run).Append(nil, record.Version, record.Time, record.AppendBody(nil))
	compressor, err := newCompressor(nil)
	succeed(t, err)
	content := compressor.EncodeAll(append(appendBlockHeader(nil, block), block...), nil)
	file := numbered(numbered(changesFolder, 0), e.Number) + "-A.zst"
	succeed(t, a.create(t.Context(), file, content))
	e.Sections = []section{{File: file, Size: int64(len(content)), XXH3: xxh3.Hash(content), HashRange: cluster.AllHashes, Earliest: at, Latest: at}}
	if e.Window, e.Through = last.Window, at+1; c.Omitted > 0 {
		e.Blurs = append(e.Blurs, blur{at, at + 1})
	}
	succeed(t, a.add(t.Context(), e))
}

func succeed(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// AddEntryOfRelease060 adds one without records, which does not say where the cluster is.
func AddEntryOfRelease060(t *testing.T, dir string) {
	a, err := OpenArchive(t.Context(), Options{Target: target.Folder(dir)})
	succeed(t, err)
	last, err := a.lastEntry(t.Context())
	succeed(t, err)
	succeed(t, a.add(t.Context(), last.next()))
}

// Unseal leaves the first shard of an unfinished restore as the command of release 0.6.0 would have.
func Unseal(t *testing.T, c *Cluster) {
	r, to, err := c.beginReplay(t.Context(), Options{}, nil)
	succeed(t, err)
	succeed(t, r.takeUp(t.Context(), to))
	at := r.origins[0].Replayed
	next := at.ReplayPoint
	next.Entry = bookmarkOf(next).next
	_, err = r.take(t.Context(), 0, &store.Replay{Backup: r.name, At: at, Next: next})
	succeed(t, err)
}

// InterruptPromotion leaves a standby as a promotion without the archive does that has opened no shard.
func InterruptPromotion(t *testing.T, c *Cluster) {
	r, to, err := c.beginReplay(t.Context(), Options{}, nil)
	succeed(t, err)
	succeed(t, r.takeUp(t.Context(), to))
	succeed(t, r.enter(t.Context(), store.Ending))
}

// ReplayWithoutOpening does all of a restore to a time but its last step.
func ReplayWithoutOpening(t *testing.T, c *Cluster, dir string, at time.Time) {
	ctx := t.Context()
	a, err := OpenArchive(ctx, Options{Target: target.Folder(dir), Parallel: 2, Progress: io.Discard})
	succeed(t, err)
	r, _, err := c.beginReplay(ctx, a.Options, a)
	succeed(t, err)
	b, end, before, err := a.choose(ctx, boundAt(at))
	succeed(t, err)
	succeed(t, r.takeUp(ctx, aim{archive: a.ID, base: b.number, before: before}))
	succeed(t, r.loadBase(ctx))
	succeed(t, r.advance(ctx, before, end.Number))
}
