package internal

import (
	"os/exec"
	"slices"
	"strings"
	"testing"
)

// layers are this folder's subfolders, from the bottom up.
var layers = []string{"base", "dispatch", "admin", "storage", "replication", "membership", "gateway", "backup", "node", "cli", "check"}

func TestNoPackageImportsAHigherLayer(t *testing.T) {
	out, err := exec.Command("go", "list", "-tags", "faults", "-f", `{{if .GoFiles}}{{.ImportPath}} {{join .Imports " "}}{{end}}`, "./...").Output()
	if err != nil || len(out) == 0 {
		t.Fatalf("go list: %v", err)
	}
	layer := func(path string) int {
		inside, _ := strings.CutPrefix(path, "example.com/catena/internal/")
		folder, _, _ := strings.Cut(inside, "/")
		return slices.Index(layers, folder)
	}
	for line := range strings.Lines(string(out)) {
		paths := strings.Fields(line)
		own := layer(paths[0])
		if own < 0 {
			t.Errorf("%s is in no layer", paths[0])
		}
		for _, imported := range paths[1:] {
			if layer(imported) > own {
				t.Errorf("%s imports %s, from a higher layer", paths[0], imported)
			}
		}
	}
}
