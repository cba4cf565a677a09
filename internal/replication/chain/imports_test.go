package chain

import (
	"go/ast"
	"go/parser"
	"go/token"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// A seed replays exactly only while the protocol has no source of variation.
func TestPackageIsPure(t *testing.T) {
	allowed := []string{
		`"encoding/binary"`, `"fmt"`, `"math"`, `"slices"`, `"sort"`,
		`"example.com/catena/internal/base/protocol/cluster"`, `"example.com/catena/internal/base/ring"`, `"example.com/catena/internal/base/protocol/wire"`,
	}
	names, err := filepath.Glob("*.go")
	if err != nil || len(names) == 0 {
		t.Fatalf("no source files: %v", err)
	}
	files := token.NewFileSet()
	for _, name := range names {
		if strings.HasSuffix(name, "_test.go") {
			continue
		}
		file, err := parser.ParseFile(files, name, nil, 0)
		if err != nil {
			t.Fatal(err)
		}
		ast.Inspect(file, func(node ast.Node) bool {
			switch node := node.(type) {
			case *ast.ImportSpec:
				if !slices.Contains(allowed, node.Path.Value) {
					t.Errorf("%s imports %s", name, node.Path.Value)
				}
			case *ast.GoStmt, *ast.ChanType, *ast.MapType:
				t.Errorf("%v: a goroutine, channel or map", files.Position(node.Pos()))
			}
			return true
		})
	}
}
