package store

import (
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/catena/internal/base/protocol/changes"
	"example.com/catena/internal/base/protocol/release"
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/storage/cross"
	"example.com/catena/internal/storage/store/ids"
	"example.com/catena/internal/storage/store/record"
)

// rowFields has the fields of all that comes from another cluster, by their levels. One above level 1 needs a row in rowsOfLevel2.
var rowFields = map[reflect.Type][release.Highest + 1]string{
	reflect.TypeFor[record.Row]():     {"Kind Partition Name Value"},
	reflect.TypeFor[wire.Value]():     {"Kind Version Bytes Counter", "Deadline"},
	reflect.TypeFor[cross.Hold]():     {1: "Name Voucher Age Partition Label Follows Room Uses Effects Notes", 2: "Life"},
	reflect.TypeFor[cross.Use]():      {1: "Mode Ranged Key End Amount"},
	reflect.TypeFor[cross.Decision](): {1: "Label Guests"},
	reflect.TypeFor[cross.Guest]():    {1: "Name Voucher Partition Moved"},
	reflect.TypeFor[changes.Record](): {1: "Version Time Cause Partition ID Named Verdict Joint Changes"},
	reflect.TypeFor[changes.Change](): {1: "Space Key Prefix Value Omitted Note"},
}

func rowsOfLevel2() map[string]record.Row {
	partition, id := []byte("p"), uuidAt(startClock.Wall, 1)
	named := func(v wire.Value) record.Row {
		return record.Row{Kind: record.NamedIDRow, Partition: partition, Name: record.RemnantName(nil), Value: v}
	}
	hold := func(encoded []byte) record.Row {
		return record.Row{Kind: record.HoldRow, Partition: partition, Name: encoded[:len(cross.Name{})], Value: wire.Value{Kind: wire.Bytes, Bytes: encoded}}
	}
	held := cross.Hold{
		Voucher: 1, Partition: partition, Life: cross.Life{Began: 1},
		Label: cross.LabelOf(&wire.Request{Name: []byte("order")}, [][]byte{[]byte("home"), partition}),
	}
	return map[string]record.Row{
		"Life":       hold(held.Append(nil)),
		"a lock":     hold(cross.EncodeLock(partition, record.FirstLockVoucher, 0, record.Lock{}.Append(nil))),
		"a trace":    named(record.NamedTrace(held.Life)),
		"a remnant":  named(record.RemnantValue(ids.Erasure(record.ClockAt(startClock.Wall)))),
		"an undoing": named(record.Tombstone(partition, id[:], time.Hour).Value),
		"a marker":   named(record.Marker(partition, id[:], nil, time.Hour).Value),
	}
}

func TestEachFieldOfAForeignRowHasALevel(t *testing.T) {
	for kind, levels := range rowFields {
		for field := range kind.Fields() {
			level := slices.IndexFunc(levels[:], func(names string) bool { return slices.Contains(strings.Fields(names), field.Name) })
			if _, tried := rowsOfLevel2()[field.Name]; field.IsExported() && (level < 0 || level > int(release.Level1) && !tried) {
				t.Errorf("%v.%s has no stated level, or no row shows that it needs it", kind, field.Name)
			}
		}
	}
}

func TestAShardTakesTheForeignRowsOfLevel2(t *testing.T) {
	r := openReplica(t, newEnv(t, vfs.NewMem(), 8<<20), "shard")
	r.clock.Level = release.Level2
	for name, row := range rowsOfLevel2() {
		if row.Needs() != release.Level2 {
			t.Errorf("%s needs level %d", name, row.Needs())
		}
		space := map[record.RowKind]byte{record.NamedIDRow: record.NamedIDSpace, record.HoldRow: record.HoldSpace}[row.Kind]
		rec := changes.Record{Cause: changes.Internal, Partition: row.Partition, Changes: []changes.Change{{Space: space, Key: row.Name, Value: row.Value}}}
		for _, step := range []record.Record{&record.LoadRows{Rows: row.Append(nil)}, &record.Replay{Records: new(changes.Run).Append(nil, 1, 0, rec.AppendBody(nil))}} {
			r.commitRecords(must(record.DecodeStep(record.EncodeStep(step, r.clock.Wall))))
		}
	}
}
