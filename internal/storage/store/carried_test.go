package store

import (
	"encoding/json"
	"reflect"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/catena/internal/base/release"
	"example.com/catena/internal/storage/move"
	"example.com/catena/internal/storage/store/ids"
)

// fate says what becomes of a field of the meta when rows go to another shard. Any text but inCarried says how else it gets there, or why it need not.
type fate struct{ move, backup, archive, export string }

const (
	inCarried = "in Carried"
	ownField  = "it describes the shard, and none of its rows"
)

var fates = map[string]fate{
	"shard":     {ownField, ownField, ownField, ownField},
	"position":  {ownField, ownField, ownField, ownField},
	"issuer":    {ownField, ownField, ownField, ownField},
	"locks":     {ownField, ownField, ownField, ownField},
	"moves":     {ownField, ownField, ownField, ownField},
	"level":     {"one is in force for both", "the manifest has it", "as its backup", "each line says what it needs"},
	"origin":    {"a frozen or restoring shard moves nothing", ownField, ownField, ownField},
	"ranges":    {"the move changes both tables", "rows are routed anew", "rows are routed anew", "rows are routed anew"},
	"feed":      {"the offer has the settings, and records stay", "it starts anew", "it starts anew", "it starts anew"},
	"pending":   {"with the release", "as rows", "as rows and records", "settled in the lines"},
	"version":   {inCarried, inCarried, "as its backup, and with each record", "rows get new ones"},
	"time":      {inCarried, inCarried, "as its backup, and with each step", "deadlines are absolute"},
	"horizon":   {inCarried, inCarried, "as its backup, and with each step", "it has no expiring IDs"},
	"earliest":  {inCarried, inCarried, "as its backup, and with each mark", "as BareEarliestCallRow"},
	"inherited": {inCarried, inCarried, "as its backup", "it has no holds"},
	"copied":    {inCarried, "with each stand-in", "with each stand-in", "with each stand-in"},
	"lost":      {inCarried, inCarried, "as its backup, and with each trace", "it has only checked shards, with their traces"},
	"resumed":   {inCarried, "the restore sets it", "the restore sets it", "deadlines are absolute"},
}

func TestEachPathKeepsWhatItIsSaidTo(t *testing.T) {
	later := clockAt(startClock.Wall) + ids.MarkLife
	source := meta{level: release.Highest, version: 900, time: later, horizon: ids.Horizon{Edge: 800}, earliest: later - 1, inherited: 700, resumed: 500, copied: 400, lost: loss{before: 300}}

	acquire, moved := Move{Message: move.Message{Verb: move.Acquire, From: 1}}, meta{level: release.Highest}
	source.carried().putIn(&acquire.Message)
	header := entryHeader{level: release.Highest}
	var reader entryReader
	check(t, reader.open(header.appendRecord(header.append(nil), &acquire, 1), &moved))
	must(reader.next(nil))

	var stored Summary
	check(t, json.Unmarshal(must(json.Marshal(Summary{Carried: source.carried()})), &stored))
	restored := openReplica(t, newEnv(t, vfs.NewMem(), 8<<20), "shard")
	restored.commitRecords(must(DecodeStep(EncodeStep(stored.Join(Carried{}).BeginRestore(), startClock.Wall))))

	bound := func(m meta, name string) int64 {
		field := reflect.ValueOf(m).FieldByName(name)
		if field.Kind() == reflect.Struct {
			field = field.Field(0)
		}
		return field.Convert(reflect.TypeFor[int64]()).Int()
	}
	for _, field := range reflect.VisibleFields(reflect.TypeFor[meta]()) {
		f := fates[field.Name]
		if min(f.move, f.backup, f.archive, f.export) == "" {
			t.Errorf("the field %s has no stated fate on some path", field.Name)
		}
		for path, target := range map[string]meta{"move": moved, "backup": restored.applied} {
			if path == "move" && f.move != inCarried || path == "backup" && f.backup != inCarried {
				continue
			}
			if got, want := bound(target, field.Name), bound(source, field.Name); got < want || want == 0 {
				t.Errorf("a %s has taken the field %s from %d to %d", path, field.Name, want, got)
			}
		}
	}
}
