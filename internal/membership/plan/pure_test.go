package plan

import (
	"go/ast"
	"go/build"
	"go/parser"
	"go/token"
	"slices"
	"testing"
)

// TestPackagesArePure keeps out goroutines, clocks, I/O and unseeded randomness.
// TestSameEventsGiveSameChanges covers the order of maps.
func TestPackagesArePure(t *testing.T) {
	checkPurity(t, ".")
	checkPurity(t, "../detect")
	checkPurity(t, "../state")
}

func checkPurity(t *testing.T, dir string) {
	imports := []string{
		"cmp", "encoding/json", "errors", "fmt", "math", "math/bits", "math/rand/v2", "slices", "sort", "strings", "time",
		"example.com/catena/internal/base/protocol/cluster", "example.com/catena/internal/base/protocol/release",
		"example.com/catena/internal/membership/detect", "example.com/catena/internal/membership/state",
	}
	only := map[string][]string{
		"time": {"Duration", "Millisecond", "Second", "Minute"},
		"rand": {"Rand", "New", "NewPCG"},
		"fmt":  {"Errorf", "Sprintf"},
	}
	pkg, err := build.ImportDir(dir, 0)
	if err != nil {
		t.Fatal(err)
	}
	for _, path := range pkg.Imports {
		if !slices.Contains(imports, path) {
			t.Errorf("the package imports %s", path)
		}
	}
	for _, name := range pkg.GoFiles {
		file, err := parser.ParseFile(token.NewFileSet(), dir+"/"+name, nil, 0)
		if err != nil {
			t.Fatal(err)
		}
		for node := range ast.Preorder(file) {
			switch node := node.(type) {
			case *ast.GoStmt:
				t.Errorf("%s starts a goroutine", name)
			case *ast.SelectorExpr:
				if x, ok := node.X.(*ast.Ident); ok && only[x.Name] != nil && !slices.Contains(only[x.Name], node.Sel.Name) {
					t.Errorf("%s uses %s.%s", name, x.Name, node.Sel.Name)
				}
			}
		}
	}
}
