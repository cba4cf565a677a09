package timeline

import (
	"image/png"
	"os"
	"path/filepath"
	"testing"
	"time"
)

// stalled has 1,000 trades a second for 3 s. The ones on hit chains wait out a stall from 1 s to 1.5 s.
func stalled() *Timeline {
	t := New()
	for i := range 3000 {
		at := time.Duration(i) * time.Millisecond
		class, wait := Class(i%2), 500*time.Microsecond
		if class == Hit && at >= time.Second && at < 1500*time.Millisecond {
			wait = 1500*time.Millisecond - at
		}
		t.Add(class, t.start.Add(at), wait)
	}
	t.Add(Failed, t.start.Add(1200*time.Millisecond), 5*time.Second)
	t.Mark(Window{time.Second, 1500 * time.Millisecond}, "stall")
	return t
}

func TestWaitsBelongToTheirStartAndAnswersToTheirEnd(t *testing.T) {
	line, stall := stalled(), Window{time.Second, 1500 * time.Millisecond}
	if s := line.Sum(stall); s.Longest != 499*time.Millisecond || s.Count != 500 || s.Rate != 500 || s.Failed != 1 {
		t.Errorf("during the stall: %+v", s)
	}
	if s := line.Sum(stall, Hit); s.P50 < 249*time.Millisecond || s.P50 > 267*time.Millisecond {
		t.Errorf("the hit chains: %+v", s)
	}
	if s := line.Sum(stall, Spared); s.P99 != 500*time.Microsecond {
		t.Errorf("the spared chains: %+v", s)
	}
	if s := line.Sum(Window{time.Minute, time.Hour}); s != (Summary{}) {
		t.Errorf("after the end: %+v", s)
	}
}

func TestDrawWritesAPicture(t *testing.T) {
	for _, line := range []*Timeline{stalled(), New()} {
		path := filepath.Join(t.TempDir(), "plot.png")
		if err := line.Draw(path, "test", Window{0, 3 * time.Second}); err != nil {
			t.Fatal(err)
		}
		f, err := os.Open(path)
		if err != nil {
			t.Fatal(err)
		}
		defer f.Close()
		if _, err := png.Decode(f); err != nil {
			t.Fatal(err)
		}
	}
}
