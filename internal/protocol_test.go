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

	"example.com/catena/internal/base/release"
	"example.com/catena/internal/membership/feed"
	"example.com/catena/internal/membership/group"
	"example.com/catena/internal/membership/plan"
	"example.com/catena/internal/replication/chain"
)

var update = flag.Bool("update", false, "record the fields of the servers' messages")

// TestMessagesAreThoseOfTheirProtocol is a reminder. It sees fields, and not what they mean or how they are encoded.
func TestMessagesAreThoseOfTheirProtocol(t *testing.T) {
	fields := map[string]bool{}
	for _, message := range []any{chain.Message{}, feed.Up{}, feed.Down{}, group.Answer{}, plan.Change{}} {
		listFields(reflect.TypeOf(message), fields)
	}
	now := strings.Join(slices.Sorted(maps.Keys(fields)), "\n") + "\n"
	file := fmt.Sprintf("testdata/protocol-%d.txt", release.Protocol)
	if *update {
		if err := os.WriteFile(file, []byte(now), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	if recorded, err := os.ReadFile(file); err != nil || strings.ReplaceAll(string(recorded), "\r", "") != now {
		t.Errorf("the messages between servers are not those in %s. If a release has had protocol %d, raise release.Protocol. "+
			"Then run: go test ./internal -update", file, release.Protocol)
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
