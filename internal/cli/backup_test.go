package cli

import (
	"strings"
	"testing"
)

func TestASmallBackupRateNeedsAUnit(t *testing.T) {
	for text, want := range map[string]backupRate{"0": 0, "200B": 200, "1KiB": 1 << 10, "1048576": 1 << 20, "200MiB": 200 << 20} {
		var got backupRate
		if err := got.UnmarshalText([]byte(text)); err != nil || got != want {
			t.Errorf("%q is read as %d: %v", text, got, err)
		}
	}
	var out strings.Builder
	code := Main(t.Context(), []string{"backup", t.TempDir(), "--rate", "200", "--cluster", "127.0.0.1:1"}, &Console{Out: &out, Err: &out})
	if code == 0 || !strings.Contains(out.String(), "give it a unit") {
		t.Errorf("exit code %d: %s", code, &out)
	}
}
