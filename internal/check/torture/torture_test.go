package torture

import (
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/catena/internal/check/testcluster"
)

// TestScenarios checks only safety and recovery. The targets that it logs mean nothing at this size.
func TestScenarios(t *testing.T) {
	binary := testcluster.Binary(t, "faults")
	t.Cleanup(testcluster.RemoveBuilds)
	run := func(label, scenario string, kestrel bool) {
		t.Run(label, func(t *testing.T) {
			if slices.Contains([]string{"disks", "join", "stalled-copy"}, scenario) {
				testcluster.Large(t)
			} else {
				testcluster.Long(t)
			}
			o := Options{Short: true, Kestrel: kestrel, Seed: 1, Duration: time.Hour, Out: t.TempDir(), Binary: binary}
			if err := Run(t.Context(), scenario, o, t.Output()); err != nil {
				t.Error(err)
			}
		})
	}
	for _, s := range Scenarios {
		run(s.Name, s.Name, false)
	}
	for name := range onKestrel {
		run(name+"-kestrel", name, true)
	}
}

func TestBadOptionsAreNamed(t *testing.T) {
	for _, c := range []struct {
		scenario string
		options  Options
		want     string
	}{
		{"earthquake", Options{}, `no scenario "earthquake"`},
		{"disk-stall", Options{Trial: "warm"}, `no trial "warm", only ["cached" "cold" "no-spare" "erasing"]`},
		{"crash", Options{Kestrel: true}, `only for the scenarios ["disk-stall" "join" "power-loss"]`},
		{"crash", Options{Rate: -1}, "--rate"},
	} {
		if err := Run(t.Context(), c.scenario, c.options, io.Discard); err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("%s with %+v: got %v, want %s", c.scenario, c.options, err, c.want)
		}
	}
}
