package disk

import (
	"reflect"
	"sync"

	"github.com/cockroachdb/pebble/v2"
)

// suspendOwnMerges sets whether Pebble leaves out the compactions that it would choose itself.
//
// Pebble takes those before any that is ordered, and picks a failed merge of level 0 again for ever. It
// offers this option only at Open, where it copies the options, but reads it under its lock at each pick.
// So this reaches into the version that go.mod names. The tests of full disks fail on one that differs.
func suspendOwnMerges(db *pebble.DB, suspended bool) {
	fields := reflect.ValueOf(db).Elem()
	mu := fieldOf[sync.Mutex](fields.FieldByName("mu"), "Mutex")
	mu.Lock()
	defer mu.Unlock()
	(*fieldOf[*pebble.Options](fields, "opts")).DisableAutomaticCompactions = suspended
}

// fieldOf returns the address of a field that need not be exported. It panics unless that is a T.
func fieldOf[T any](parent reflect.Value, name string) *T {
	field := parent.FieldByName(name)
	return reflect.NewAt(field.Type(), field.Addr().UnsafePointer()).Interface().(*T)
}
