package torture

import (
	"fmt"
	"path/filepath"
	"time"

	"example.com/catena/internal/check/torture/timeline"
)

func millis(d time.Duration) string { return fmt.Sprintf("%.1f ms", 1000*d.Seconds()) }

// target adds a line to the report. Its figure is worked out at the end.
func (r *rig) target(what string, figure func() (text string, met bool)) {
	r.figures = append(r.figures, func() string {
		text, met := figure()
		return fmt.Sprintf("%-6s  %s: %s", map[bool]string{true: "met", false: "MISSED"}[met], what, text)
	})
}

// note adds a figure that has no target.
func (r *rig) note(what string, w timeline.Window) {
	r.figures = append(r.figures, func() string {
		s := r.line.Sum(w)
		return fmt.Sprintf("        %s: %.1f s, %.0f trades/s, p50 %s, p99 %s, longest wait %s, %d failed",
			what, (w.To - w.From).Seconds(), s.Rate, millis(s.P50), millis(s.P99), millis(s.Longest), s.Failed)
	})
}

// waitTarget bounds a wait. A trade that failed never got its answer, and so misses any bound.
func (r *rig) waitTarget(what string, w timeline.Window, wait func(timeline.Summary) time.Duration, limit time.Duration) {
	r.target(fmt.Sprintf("%s at most %v", what, limit), func() (string, bool) {
		s := r.line.Sum(w)
		text := millis(wait(s))
		if s.Failed > 0 {
			text += fmt.Sprintf(", and %d trades failed", s.Failed)
		}
		return text, wait(s) <= limit && s.Failed == 0 && s.Count > 0
	})
}

func (r *rig) longestWait(what string, w timeline.Window, limit time.Duration) {
	r.waitTarget(what+", longest wait", w, func(s timeline.Summary) time.Duration { return s.Longest }, limit)
}

func (r *rig) p99(what string, w timeline.Window, limit time.Duration) {
	r.waitTarget(what+", p99", w, func(s timeline.Summary) time.Duration { return s.P99 }, limit)
}

// undisturbed is the target that the chains which were not hit keep their waits.
func (r *rig) undisturbed(what string, w timeline.Window) {
	r.target(what+", p99 within twice the calm one", func() (string, bool) {
		s, calm := r.line.Sum(w, timeline.Spared), r.line.Sum(r.calm)
		return fmt.Sprintf("%s against %s (longest wait %s)", millis(s.P99), millis(calm.P99), millis(s.Longest)), s.P99 <= 2*calm.P99 && s.Count > 0
	})
}

func (r *rig) within(what string, w timeline.Window, limit time.Duration) {
	r.target(fmt.Sprintf("%s within %v", what, limit), func() (string, bool) {
		return fmt.Sprintf("%.1f s", (w.To - w.From).Seconds()), w.To-w.From <= limit
	})
}

func (r *rig) none(what string, count int) {
	r.target("no "+what, func() (string, bool) { return fmt.Sprint(count), count == 0 })
}

func (r *rig) report() {
	all := timeline.Window{From: r.calm.From, To: r.line.Now()}
	r.note("without faults", r.calm)
	r.note("whole run", all)
	for _, figure := range r.figures {
		r.say("%s", figure())
	}
	picture := filepath.Join(r.dir, r.name+".png")
	r.violation(r.line.Draw(picture, r.name, all))
	r.say("picture: %s", picture)
}
