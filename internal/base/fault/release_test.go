//go:build !faults

package fault

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
)

func TestOnlyTheTaggedBinaryHasSwitches(t *testing.T) {
	for tags, want := range map[string]bool{"": false, "faults": true} {
		path := filepath.Join(t.TempDir(), "catena")
		if out, err := exec.Command("go", "build", "-tags", tags, "-o", path, "example.com/catena/cmd/catena").CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, out)
		}
		binary, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		for _, mark := range []string{Variable, "StallDatabase", "fault.(*conn)", "faultfs.(*disk)"} {
			if got := bytes.Contains(binary, []byte(mark)); got != want {
				t.Errorf("with the tags %q, the binary contains %q: %v", tags, mark, got)
			}
		}
	}
}

// The wrappers' own tests need the tag, and would otherwise not run with the rest.
func TestSwitches(t *testing.T) {
	if out, err := exec.Command("go", "test", "-tags", "faults", "./...").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
}
