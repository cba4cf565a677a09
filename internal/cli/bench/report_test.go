package bench

import (
	"encoding/json"
	"math"
	"strings"
	"testing"
	"time"

	"example.com/catena"
)

// calls are some trades that were all due at one time, and fared alike.
type calls struct {
	count     int
	due, wait time.Duration
	outcome   catena.Outcome
}

// measured returns what a Bench with this prefix would make of the calls.
func measured(prefix string, p Phase, all ...calls) *Measurement {
	run := &phase{Phase: p, recorders: []*recorder{{}, {}}}
	run.endsAfter.Store(int64(p.WarmUp + p.Duration))
	for _, c := range all {
		s := &slot{intended: c.due, ending: ending{ended: c.due + c.wait, err: &catena.Error{Outcome: c.outcome}}}
		for i := range c.count {
			run.recorders[i%2].record(s, c.outcome, p.WarmUp, run.end())
		}
	}
	b := &Bench{config: Config{Workload: Reference()}, world: &world{prefix: prefix}}
	return b.measure(run, cost{ServerCPUSeconds: 2, ClientCPUSeconds: 1})
}

func expectNear(t *testing.T, what string, got, want float64) {
	t.Helper()
	if math.Abs(got-want) > want/100 {
		t.Errorf("%s is %v, want %v", what, got, want)
	}
}

func TestASummaryCoversTheMeasuredCalls(t *testing.T) {
	s := measured("a-", Phase{WarmUp: 2 * time.Second, Duration: 20 * time.Second},
		calls{500, time.Second, 700 * time.Millisecond, catena.Applied},
		calls{7, time.Second, time.Millisecond, catena.Unknown},
		calls{9000, 3 * time.Second, 2 * time.Millisecond, catena.Applied},
		calls{1000, 13 * time.Second, 4 * time.Millisecond, catena.Refused},
		// These end after the measurement, so they add to the waits but not to the rate.
		calls{50, 21900 * time.Millisecond, 300 * time.Millisecond, catena.Applied},
	).Summary()
	expectNear(t, "the rate", s.AppliedPerS, 450)
	expectNear(t, "the rate of refusals", s.RefusedPerS, 50)
	expectNear(t, "p50", s.P50, 2)
	expectNear(t, "p99", s.P99, 4)
	expectNear(t, "the longest wait", s.Max, 300)
	expectNear(t, "the worst window's p99", s.WorstWindowP99, 300)
	expectNear(t, "the CPU for each trade", s.ServerCPUMicros, 200)
	expectNear(t, "the number of errors", float64(s.Errors), 0)
}

func TestShedAndUnknownTradesAreMissesHoweverQuick(t *testing.T) {
	for _, outcome := range []catena.Outcome{catena.Retryable, catena.Unknown, catena.TooOld} {
		for misses, want := range map[int]bool{0: true, 10: true, 11: false} {
			m := measured("a-", Phase{Duration: time.Second},
				calls{1000 - misses, 0, time.Millisecond, catena.Applied}, calls{misses, 0, time.Microsecond, outcome})
			if got := m.holds(0.99, 10*time.Millisecond); got != want || m.Summary().Errors != int64(misses) {
				t.Errorf("with %d of 1,000 %v: holds is %t, with %d errors", misses, outcome, got, m.Summary().Errors)
			}
		}
	}
}

func reportJSON(t testing.TB, prefix, audit string, c calls) []byte {
	text, err := json.Marshal(Report{Audit: audit, Measurement: measured(prefix, Phase{Rate: 100, Duration: 10 * time.Second}, c)})
	if err != nil {
		t.Fatal(err)
	}
	return text
}

func parsed(t *testing.T, prefix, audit string, c calls) *Report {
	t.Helper()
	r, err := ParseReport(reportJSON(t, prefix, audit, c))
	if err != nil {
		t.Fatal(err)
	}
	return r
}

func TestMergingJoinsHistogramsAndAudits(t *testing.T) {
	quick, slow := calls{990, 0, time.Millisecond, catena.Applied}, calls{20, 0, time.Second, catena.Applied}
	r := parsed(t, "a-", AuditOK, quick)
	for _, other := range []*Report{parsed(t, "b-", "failed: gold", slow), parsed(t, "c-", AuditOK, quick)} {
		if err := r.Merge(other); err != nil {
			t.Fatal(err)
		}
	}
	expectNear(t, "the rate", r.AppliedPerS, 200)
	expectNear(t, "the offered rate", r.OfferedPerS, 300)
	expectNear(t, "p99", r.P99, 1)
	expectNear(t, "p99.9", r.P999, 1000)
	expectNear(t, "the servers' cores", r.ServerCores, 0.2)
	expectNear(t, "the load's cores", r.ClientCores, 0.3)
	if r.Audit != "failed: gold" {
		t.Errorf("the audit is %q", r.Audit)
	}
	for want, spoil := range map[string]func(*Measurement){
		"already included": func(m *Measurement) { m.Partitions = []string{"b-"} },
		"--start-at":       func(m *Measurement) { m.Began = m.Began.Add(-time.Second) },
		"it ran for":       func(m *Measurement) { m.Duration *= 2 },
		"another workload": func(m *Measurement) { m.Rate = 0 },
	} {
		other := parsed(t, "d-", AuditOK, quick)
		spoil(other.Measurement)
		if err := r.Merge(other); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want an error with %q", err, want)
		}
	}
}

func FuzzParseReport(f *testing.F) {
	f.Add(reportJSON(f, "a-", AuditOK, calls{5, 0, time.Millisecond, catena.Applied}))
	f.Add([]byte(`{"audit":"ok","measurement":{"format":1,"duration_ns":1,"partitions":["a"],"tallies":{"trade":{"windows":[{"hdr_us":{}}]}}}}`))
	f.Fuzz(func(t *testing.T, text []byte) {
		r, err := ParseReport(text)
		if err != nil {
			return
		}
		if err := r.WriteText(new(strings.Builder)); err != nil || r.Merge(r) == nil {
			t.Errorf("the report cannot be written (%v), or merges with itself", err)
		}
	})
}
