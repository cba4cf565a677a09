package cli

import (
	"strings"
	"testing"
	"time"

	"github.com/alecthomas/kong"
)

func TestATimeNeedsItsZone(t *testing.T) {
	var flags struct {
		At       time.Time
		Optional *time.Time
	}
	parser := kong.Must(&flags, strictValues()...)
	want := time.Date(2027, 1, 8, 10, 0, 0, 5e6, time.UTC)
	if _, err := parser.Parse([]string{"--at", "2027-01-08T11:00:00.005+01:00"}); err != nil || !flags.At.Equal(want) || flags.Optional != nil {
		t.Errorf("got %v, %v", flags, err)
	}
	if _, err := parser.Parse([]string{"--optional", "2027-01-08T10:00:00.005Z"}); err != nil || !flags.Optional.Equal(want) {
		t.Errorf("got %v, %v", flags, err)
	}
	for _, flag := range []string{"--at", "--optional"} {
		for _, text := range []string{"2027-01-08", "2027-01-08 10:00", "2027-01-08T10:00:00", "20m", ""} {
			if _, err := parser.Parse([]string{flag, text}); err == nil || !strings.Contains(err.Error(), "write it like") {
				t.Errorf("%s %q gave %v", flag, text, err)
			}
		}
	}
}

func TestATimeIsReadAsPeopleTypeItUnlessItIsUnset(t *testing.T) {
	var flags struct{ At time.Time }
	parser := kong.Must(&flags, strictValues()...)
	for _, text := range []string{"2027-01-08 10:00:00Z", "2027-01-08t10:00:00z", "2027-01-08T15:30:00+0530", "2027-01-08 05:00:00 -05", "2027-01-08 10:00 UTC\n"} {
		if _, err := parser.Parse([]string{"--at", text}); err != nil || !flags.At.Equal(time.Date(2027, 1, 8, 10, 0, 0, 0, time.UTC)) {
			t.Errorf("%q gave %v, %v", text, flags.At, err)
		}
	}
	for _, text := range []string{"0001-01-01T00:00:00Z", "0001-01-01T01:00:00+01:00", "1970-01-01T00:00:00Z"} {
		if _, err := parser.Parse([]string{"--at", text}); err == nil || !strings.Contains(err.Error(), "never set") {
			t.Errorf("%q gave %v", text, err)
		}
	}
}

func TestADurationIsReadAsPeopleTypeIt(t *testing.T) {
	var flags struct{ Keep *time.Duration }
	parser := kong.Must(&flags, strictValues()...)
	for text, want := range map[string]time.Duration{"30d": 720 * time.Hour, "1h 30m": 90 * time.Minute, "1.5h": 90 * time.Minute, "1d 2h": 26 * time.Hour, "0": 0} {
		if _, err := parser.Parse([]string{"--keep", text}); err != nil || *flags.Keep != want {
			t.Errorf("%q gave %v, %v", text, flags.Keep, err)
		}
	}
	for _, text := range []string{"30", "1 5m", "1M", "2 days", ""} {
		if _, err := parser.Parse([]string{"--keep", text}); err == nil || !strings.Contains(err.Error(), "with the units") {
			t.Errorf("%q gave %v", text, err)
		}
	}
}
