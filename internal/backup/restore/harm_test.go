package restore

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io"
	"testing"
	"time"

	"github.com/zeebo/xxh3"

	"example.com/catena/internal/backup/control"
	"example.com/catena/internal/backup/format"
	"example.com/catena/internal/backup/target"
	"example.com/catena/internal/base/protocol/changes"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/storage/store/record"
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
	a, err := format.OpenArchive(t.Context(), format.Options{Target: target.Folder(dir), Progress: io.Discard})
	succeed(t, err)
	number, err := a.LastNumber(t.Context())
	succeed(t, err)
	last, err := a.Entry(t.Context(), number)
	succeed(t, err)
	e, at := last.Next(), last.Through
	record := changes.Record{Time: at, Cause: changes.Committed, Partition: []byte(partition), Changes: []changes.Change{c}}
	for _, p := range e.Places {
		record.Version = max(record.Version, p.Version+wire.Version(e.Number))
	}
	block := new(changes.Run).Append(nil, record.Version, record.Time, record.AppendBody(nil))
	compressor, err := format.NewCompressor(nil)
	succeed(t, err)
	content := compressor.EncodeAll(append(format.AppendBlockHeader(nil, block), block...), nil)
	file := format.Numbered(format.Numbered(format.ChangesFolder, 0), e.Number) + "-A.zst"
	succeed(t, a.Create(t.Context(), file, content))
	e.Sections = []format.Section{{File: file, Size: int64(len(content)), XXH3: xxh3.Hash(content), HashRange: cluster.AllHashes, Earliest: at, Latest: at}}
	if e.Window, e.Through = last.Window, at+1; c.Omitted > 0 {
		e.Blurs = append(e.Blurs, format.Blur{From: at, Until: at + 1})
	}
	succeed(t, a.Add(t.Context(), e))
}

func succeed(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// AddEntryOfRelease060 adds one without records, which does not say where the cluster is.
func AddEntryOfRelease060(t *testing.T, dir string) {
	a, err := format.OpenArchive(t.Context(), format.Options{Target: target.Folder(dir)})
	succeed(t, err)
	last, err := a.LastEntry(t.Context())
	succeed(t, err)
	succeed(t, a.Add(t.Context(), last.Next()))
}

// Unseal leaves the first shard of an unfinished restore as the command of release 0.6.0 would have.
func Unseal(t *testing.T, c *control.Cluster) {
	r, to, err := beginReplay(t.Context(), c, format.Options{}, nil)
	succeed(t, err)
	succeed(t, r.takeUp(t.Context(), to))
	at := r.origins[0].Replayed
	next := at.ReplayPoint
	next.Entry = bookmarkOf(next).next
	_, err = r.take(t.Context(), 0, &record.Replay{Backup: r.name, At: at, Next: next})
	succeed(t, err)
}

// InterruptPromotion leaves a standby as a promotion without the archive does that has opened no shard.
func InterruptPromotion(t *testing.T, c *control.Cluster) {
	r, to, err := beginReplay(t.Context(), c, format.Options{}, nil)
	succeed(t, err)
	succeed(t, r.takeUp(t.Context(), to))
	succeed(t, r.enter(t.Context(), record.Ending))
}

// ReplayWithoutOpening does all of a restore to a time but its last step.
func ReplayWithoutOpening(t *testing.T, c *control.Cluster, dir string, at time.Time) {
	ctx := t.Context()
	a, err := format.OpenArchive(ctx, format.Options{Target: target.Folder(dir), Parallel: 2, Progress: io.Discard})
	succeed(t, err)
	r, _, err := beginReplay(ctx, c, a.Options, a)
	succeed(t, err)
	b, end, before, err := a.Choose(ctx, format.BoundAt(at))
	succeed(t, err)
	succeed(t, r.takeUp(ctx, aim{archive: a.ID, base: b.Number, before: before}))
	succeed(t, r.loadBase(ctx))
	succeed(t, r.advance(ctx, before, end.Number))
}

// TakeOver leaves the progress as a successor does that is interrupted.
func TakeOver(t *testing.T, dir string) {
	const name = "unfinished"
	file, err := target.Read(t.Context(), target.Folder(dir), name)
	succeed(t, err)
	_, encoded, _ := bytes.Cut(file, []byte("\n"))
	var fields map[string]json.RawMessage
	succeed(t, json.Unmarshal(encoded, &fields))
	delete(fields, "owner")
	encoded, err = json.Marshal(fields)
	succeed(t, err)
	succeed(t, target.Folder(dir).Put(t.Context(), name, fmt.Appendf(nil, "%x\n%s", sha256.Sum256(encoded), encoded)))
}
