package promises

import (
	"go/parser"
	"go/token"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// A checker that shared the product's types or logic would share its mistakes.
func TestTheCheckerImportsOnlyThePublicInterfaces(t *testing.T) {
	const module = "example.com/catena"
	files, err := filepath.Glob("*.go")
	if err != nil || len(files) == 0 {
		t.Fatalf("no source files: %v", err)
	}
	for _, name := range files {
		allowed := []string{"", "/api"}
		if name == "processes.go" || name == "run_test.go" {
			allowed = []string{"/internal/check/testcluster", "/internal/cli/launch"}
		}
		if name == "packets.go" {
			allowed = []string{"", "/internal/check/packets"}
		}
		file, err := parser.ParseFile(token.NewFileSet(), name, nil, parser.ImportsOnly)
		if err != nil {
			t.Fatal(err)
		}
		for _, spec := range file.Imports {
			if inside, is := strings.CutPrefix(strings.Trim(spec.Path.Value, `"`), module); is && !slices.Contains(allowed, inside) {
				t.Errorf("%s imports %s", name, spec.Path.Value)
			}
		}
	}
}
