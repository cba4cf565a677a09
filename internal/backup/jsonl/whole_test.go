package jsonl

import (
	"bytes"
	"testing"
	"time"

	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/storage/store/ids"
	"example.com/catena/internal/storage/store/record"
)

func TestOnlyAWholeImportTakesTheBoundsForAllPartitions(t *testing.T) {
	const at = ids.Millis(wire.MinDeadline)
	var file bytes.Buffer
	w := &lineWriter{out: &file, window: time.Hour}
	w.addWhole(record.Carried{Lost: at + 1, Checked: at + 2, Edge: at + 3, Earliest: at + 4})
	if err := w.finish(); err != nil {
		t.Fatal(err)
	}
	for into, want := range map[string]record.Inherit{"": {Lost: at + 2, Edge: at + 3, Earliest: at + 4}, "-": {}, "other": {}} {
		b := bounds{firstGuest: ids.Never}
		err := readRows(bytes.NewReader(file.Bytes()), into, func(r row) error { b.note(r.asID(), into != ""); return nil })
		if err != nil || b != (bounds{want, ids.Never}) {
			t.Errorf("the import into %q has the bounds %+v (%v), want %+v", into, b, err, want)
		}
	}
	if lost := (record.Carried{Lost: at + 2, Checked: at + 1}).LostElsewhere(); lost != at+2 {
		t.Errorf("a loss that is later than the last check counts as from %d", lost)
	}
}
