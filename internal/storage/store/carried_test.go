package store

import (
	"encoding/json"
	"reflect"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/catena/internal/base/protocol/release"
	"example.com/catena/internal/storage/move"
	"example.com/catena/internal/storage/store/engine"
	"example.com/catena/internal/storage/store/ids"
	"example.com/catena/internal/storage/store/record"
)

// fate says what becomes of a field of the meta when rows go to another shard. Any text but inCarried says how else it gets there, or why it need not.
type fate struct{ move, backup, archive, export string }

const (
	inCarried = "in Carried"
	ownField  = "it describes the shard, and none of its rows"
)

var fates = map[string]fate{
	"Shard":     {ownField, ownField, ownField, ownField},
	"Position":  {ownField, ownField, ownField, ownField},
	"Issuer":    {ownField, ownField, ownField, ownField},
	"Locks":     {ownField, ownField, ownField, ownField},
	"Moves":     {ownField, ownField, ownField, ownField},
	"Level":     {"one is in force for both", "the manifest has it", "as its backup", "each line says what it needs"},
	"Origin":    {"a frozen or restoring shard moves nothing", ownField, ownField, ownField},
	"Ranges":    {"the move changes both tables", "rows are routed anew", "rows are routed anew", "rows are routed anew"},
	"Feed":      {"the offer has the settings, and records stay", "it starts anew", "it starts anew", "it starts anew"},
	"Pending":   {"with the release", "as rows", "as rows and records", "settled in the lines"},
	"Version":   {inCarried, inCarried, "as its backup, and with each record", "rows get new ones"},
	"Time":      {inCarried, inCarried, "as its backup, and with each step", "deadlines are absolute"},
	"Horizon":   {inCarried, inCarried, "as its backup, and with each step", "it has no expiring IDs"},
	"Earliest":  {inCarried, inCarried, "as its backup, and with each remnant", "as BareEarliestCallRow"},
	"Inherited": {inCarried, inCarried, "as its backup", "it has no holds"},
	"Copied":    {inCarried, "with each marker", "with each marker", "with each marker"},
	"Lost":      {"only a checked shard gives one", "it has only checked shards", "with each trace", "it has only checked shards, with their traces"},
	"Gaps":      {inCarried, inCarried, "as its backup, and with each step", "as LossRow"},
	"Resumed":   {inCarried, "the restore sets it", "the restore sets it", "deadlines are absolute"},
}

func TestEachPathKeepsWhatItIsSaidTo(t *testing.T) {
	later := record.ClockAt(startClock.Wall) + ids.RemnantLife
	source := record.Meta{Level: release.Highest, Version: 900, Time: later, Horizon: ids.Horizon{Edge: 800}, Earliest: later - 1, Inherited: 700, Resumed: 500, Copied: 400, Gaps: record.Gaps{Unsure: 300, Checked: 350}}

	acquire, moved := record.Move{Message: move.Message{Verb: move.Acquire, From: 1}}, record.Meta{Level: release.Highest}
	source.Carried().PutIn(&acquire.Message)
	header := record.Header{Level: release.Highest}
	var reader record.Reader
	check(t, reader.Open(header.AppendRecord(header.Append(nil), &acquire, 1), &moved))
	if must(reader.Next(nil)); moved.Gaps.Checked != source.Gaps.Checked {
		t.Errorf("a move has taken the time of a check from %d to %d", source.Gaps.Checked, moved.Gaps.Checked)
	}

	var stored engine.Summary
	check(t, json.Unmarshal(must(json.Marshal(engine.Summary{Carried: source.Carried()})), &stored))
	restored := openReplica(t, newEnv(t, vfs.NewMem(), 8<<20), "shard")
	restored.commitRecords(must(record.DecodeStep(record.EncodeStep(stored.Join(record.Carried{}).BeginRestore(), startClock.Wall))))

	bound := func(m record.Meta, name string) int64 {
		field := reflect.ValueOf(m).FieldByName(name)
		if field.Kind() == reflect.Struct {
			field = field.Field(0)
		}
		return field.Convert(reflect.TypeFor[int64]()).Int()
	}
	for _, field := range reflect.VisibleFields(reflect.TypeFor[record.Meta]()) {
		f := fates[field.Name]
		if min(f.move, f.backup, f.archive, f.export) == "" {
			t.Errorf("the field %s has no stated fate on some path", field.Name)
		}
		for path, target := range map[string]record.Meta{"move": moved, "backup": restored.applied} {
			if path == "move" && f.move != inCarried || path == "backup" && f.backup != inCarried {
				continue
			}
			if got, want := bound(target, field.Name), bound(source, field.Name); got < want || want == 0 {
				t.Errorf("a %s has taken the field %s from %d to %d", path, field.Name, want, got)
			}
		}
	}
}
