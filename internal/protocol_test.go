package internal

import (
	"flag"
	"fmt"
	"maps"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"

	"example.com/catena/internal/base/protocol/release"
	"example.com/catena/internal/membership/feed"
	"example.com/catena/internal/membership/group"
	"example.com/catena/internal/membership/state"
	"example.com/catena/internal/replication/chain"
)

var update = flag.Bool("update", false, "record the fields of the servers' messages")

// TestMessagesKeepTheFieldsOfTheLastRelease is a reminder, since the two releases run side by side in an upgrade.
// It sees fields, and not what they mean or how they are encoded. Run it with -update at each release.
func TestMessagesKeepTheFieldsOfTheLastRelease(t *testing.T) {
	fields := map[string]bool{}
	for _, message := range []any{chain.Message{}, feed.Up{}, feed.Down{}, group.Answer{}, state.Change{}} {
		listFields(reflect.TypeOf(message), fields)
	}
	now := strings.Join(slices.Sorted(maps.Keys(fields)), "\n") + "\n"
	file := fmt.Sprintf("testdata/protocol-%d.txt", release.Protocol)
	if *update {
		if err := os.WriteFile(file, []byte(now), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	recorded, err := os.ReadFile(file)
	if err != nil {
		t.Fatal(err)
	}
	for line := range strings.Lines(string(recorded)) {
		if field := strings.TrimSpace(line); !fields[field] {
			t.Errorf("the field %q is gone or has changed. If the last release works without it, delete it from %s", field, file)
		}
	}
}

func listFields(t reflect.Type, fields map[string]bool) {
	switch t.Kind() {
	case reflect.Pointer, reflect.Slice, reflect.Array, reflect.Map:
		listFields(t.Elem(), fields)
	case reflect.Struct:
		for f := range t.Fields() {
			line := strings.TrimSpace(fmt.Sprintf("%v.%s %v %s", t, f.Name, f.Type, f.Tag.Get("json")))
			if (f.IsExported() || f.Anonymous) && !fields[line] {
				fields[line] = true
				listFields(f.Type, fields)
			}
		}
	default:
	}
}
