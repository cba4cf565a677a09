package internal

import (
	"os/exec"
	"slices"
	"strings"
	"testing"
)

// orders has some folders' subfolders, from the bottom up. "." stands for the package in the folder itself.
var orders = map[string][]string{
	"internal":               {"base", "dispatch", "admin", "storage", "replication", "membership", "gateway", "backup", "node", "cli", "check"},
	"internal/backup":        {"target", "retry", "format", "scripted", "load", "protocol", "serve", "control", "take", "restore", "partition", "namedids", "jsonl", "."},
	"internal/membership":    {"state", "detect", "plan", "feed", "group", "agent", "."},
	"internal/replication":   {"chain", "wal", "mesh", "bulk", "verify", "front", "replica", "feedserver", "reshard", "traces"},
	"internal/storage/store": {"arena", "handles", "pairs", "ship", "disk", "packs", "rows", "ids", "feed", "record", "digests", "overlay", "engine", "."},
}

// rank returns the place of a package in a folder's order, which is -1 if that lacks it.
func rank(folder, path string) (place int, inside bool) {
	rest, inside := strings.CutPrefix(path+"/.", "example.com/catena/"+folder+"/")
	subfolder, _, _ := strings.Cut(rest, "/")
	return slices.Index(orders[folder], subfolder), inside
}

func TestNoPackageImportsAHigherLayer(t *testing.T) {
	out, err := exec.Command("go", "list", "-tags", "faults", "-f", `{{if .GoFiles}}{{.ImportPath}} {{join .Imports " "}}{{end}}`, "./...").Output()
	if err != nil || len(out) == 0 {
		t.Fatalf("go list: %v", err)
	}
	for line := range strings.Lines(string(out)) {
		paths := strings.Fields(line)
		for folder := range orders {
			own, inside := rank(folder, paths[0])
			if !inside {
				continue
			} else if own < 0 {
				t.Errorf("%s has no place in the order of %s", paths[0], folder)
			}
			for _, imported := range paths[1:] {
				if place, inside := rank(folder, imported); inside && place > own {
					t.Errorf("%s imports %s, which is higher in %s", paths[0], imported, folder)
				}
			}
		}
	}
}
