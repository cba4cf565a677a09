package bench

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"text/tabwriter"
)

// AuditOK is a Report's Audit if it passed.
const AuditOK = "ok"

// VerdictHolds is the Verdict of a rate that held.
const VerdictHolds = "holds"

// Report is the result of a benchmark.
type Report struct {
	Summary
	// Audit is AuditOK, or says what is wrong.
	Audit string `json:"audit"`
	// Search is set if the rate was searched for.
	Search      *Search      `json:"search,omitempty"`
	Measurement *Measurement `json:"measurement"`
	// Earlier has the steps before the last, which is the report's own. The audit covers them all.
	Earlier []Result `json:"earlier_steps,omitempty"`
}

// Result is the measurement at one of several rates.
type Result struct {
	Summary
	Measurement *Measurement `json:"measurement"`
}

// Summary holds the figures of a Measurement.
type Summary struct {
	// Figures are those of the trades, or of the reads if there are no trades.
	Figures
	// Errors counts the calls of all kinds that were neither applied nor refused.
	Errors int64 `json:"errors"`
	// OfferedPerS is zero for a closed loop.
	OfferedPerS float64 `json:"offered_per_s"`
	GetsPerS    float64 `json:"gets_per_s,omitempty"`
	DurationS   float64 `json:"duration_s"`

	// Each cost is all that was used, over the calls that Figures describes.
	ServerCPUMicros float64 `json:"server_cpu_us_per_trade"`
	ClientCPUMicros float64 `json:"client_cpu_us_per_trade"`
	DiskBytes       float64 `json:"disk_bytes_per_trade"`
	PeerWrites      float64 `json:"peer_writes_per_trade"`
	ServerCores     float64 `json:"server_cores"`
	ClientCores     float64 `json:"client_cores"`
	NodesMissing    int     `json:"nodes_missing"`
	// These are shares of the cores' time that a virtual machine's host withheld. Of the servers, the worst counts.
	ServerStolen float64 `json:"server_cpu_stolen"`
	ClientStolen float64 `json:"client_cpu_stolen"`

	// Calls has the figures of each kind of call.
	Calls map[string]Figures `json:"calls"`
	// The rest is set for Kestrel's shape. Verdict is VerdictHolds, or says why the offered rate does not hold.
	Verdict string   `json:"verdict,omitempty"`
	Work    *Work    `json:"work,omitempty"`
	Storage *Storage `json:"storage,omitempty"`
}

// Figures describe one kind of call.
type Figures struct {
	AppliedPerS    float64 `json:"applied_per_s"`
	RefusedPerS    float64 `json:"refused_per_s"`
	P50            float64 `json:"p50_ms"`
	P99            float64 `json:"p99_ms"`
	P999           float64 `json:"p999_ms"`
	Max            float64 `json:"max_ms"`
	WorstWindowP99 float64 `json:"worst_window_p99_ms"`
	WaveP99        float64 `json:"wave_p99_ms,omitempty"`
	CalmP99        float64 `json:"calm_p99_ms,omitempty"`
	Shed           int64   `json:"shed"`
	Unknown        int64   `json:"unknown"`
	Failed         int64   `json:"failed"`
	// Verdict is like the Summary's, but about these calls' waits alone.
	Verdict string `json:"verdict,omitempty"`
}

func round(x float64) float64 { return math.Round(x*1000) / 1000 }

func (t *tally) figures(seconds float64) Figures {
	all := t.whole()
	f := Figures{
		AppliedPerS: round(float64(t.Applied) / seconds), RefusedPerS: round(float64(t.Refused) / seconds),
		P50: round(t.millis(all, 0.5)), P99: round(t.millis(all, 0.99)), P999: round(t.millis(all, 0.999)),
		Max: round(t.Longest.Seconds() * 1000), Shed: t.Shed, Unknown: t.Unknown, Failed: t.Failed,
		WaveP99: round(t.millis(&t.InWaves, 0.99)), CalmP99: round(t.millis(&t.Calm, 0.99)),
	}
	for i := range t.Windows {
		f.WorstWindowP99 = max(f.WorstWindowP99, round(t.millis(&t.Windows[i], 0.99)))
	}
	return f
}

// Summary works the figures out.
func (m *Measurement) Summary() Summary {
	seconds, total := m.Duration.Seconds(), m.total()
	_, main := m.main()
	each := func(used float64) float64 { return round(used / float64(max(main.answered(), 1))) }
	s := Summary{
		Figures: main.figures(seconds), Errors: total.errors(), OfferedPerS: m.Rate, DurationS: round(seconds),
		ServerCPUMicros: each(m.Cost.ServerCPUSeconds * 1e6), ClientCPUMicros: each(m.Cost.ClientCPUSeconds * 1e6),
		DiskBytes: each(m.Cost.DiskBytes), PeerWrites: each(m.Cost.PeerWrites), NodesMissing: m.Cost.NodesMissing,
		ServerCores: round(m.Cost.ServerCPUSeconds / seconds), ClientCores: round(m.Cost.ClientCPUSeconds / seconds),
		ServerStolen: round(m.Cost.ServerStolen), ClientStolen: round(m.Cost.ClientStolen),
		Calls: map[string]Figures{}, Storage: m.Storage.summary(),
	}
	judged := m.Goal != nil && m.Rate > 0
	for k, name := range kindNames {
		if t := m.Tallies[name]; t != nil {
			f := t.figures(seconds)
			if judged {
				f.Verdict = cmp.Or(m.Goal.missOf(kind(k), t), VerdictHolds)
			}
			s.Calls[name] = f
		}
	}
	s.GetsPerS = round(s.Calls[kindNames[kindRead]].AppliedPerS * float64(m.Gets))
	if m.Storage != nil {
		s.Work = m.Storage.Work.summary(float64(main.answered()) / seconds)
	}
	if judged {
		s.Verdict = cmp.Or(m.Goal.miss(m, true), VerdictHolds)
	}
	return s
}

// Err returns why the benchmark has no result, if that is so. It does not look at the audit.
func (r *Report) Err() error {
	_, main := r.Measurement.main()
	switch {
	case r.Search != nil && !r.Search.Held:
		return fmt.Errorf("no rate that was tried held a p99 of %v ms; at the last, %s", r.Search.LimitMillis, r.Search.Steps[len(r.Search.Steps)-1].Miss)
	case main.answered() == 0 && main.errors() > 0:
		return errors.New("no call was answered: " + main.FirstError)
	}
	return nil
}

// WriteText writes the report for people.
func (r *Report) WriteText(out io.Writer) error {
	w := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	for _, step := range r.Earlier {
		step.writeText(w)
		fmt.Fprintln(w)
	}
	Result{r.Summary, r.Measurement}.writeText(w)
	fmt.Fprintf(w, "audit:\t%s\n", r.Audit)
	return w.Flush()
}

func (r Result) writeText(w io.Writer) {
	fmt.Fprintln(w, "CALL\tAPPLIED/S\tREFUSED/S\tP50 MS\tP99 MS\tMAX MS\tWORST 10 S P99\tERRORS")
	for _, name := range kindNames {
		if f, ok := r.Calls[name]; ok {
			fmt.Fprintf(w, "%s\t%.0f\t%.0f\t%.2f\t%.2f\t%.2f\t%.2f\t%d\n", name, f.AppliedPerS, f.RefusedPerS, f.P50, f.P99, f.Max, f.WorstWindowP99, f.Shed+f.Unknown+f.Failed)
		}
	}
	fmt.Fprintln(w)
	if r.OfferedPerS > 0 {
		unit := "calls"
		if r.Storage != nil {
			unit = "trades"
		}
		fmt.Fprintf(w, "offered:\t%.0f %s/s for %g s\n", r.OfferedPerS, unit, r.DurationS)
	}
	if r.Measurement.Gets > 1 {
		fmt.Fprintf(w, "gets:\t%.0f/s\n", r.GetsPerS)
	}
	main, _ := r.Measurement.main()
	fmt.Fprintf(w, "servers:\t%.1f cores; for each %s %.1f µs of CPU, %.0f bytes to disk and %.3f writes to peers\n",
		r.ServerCores, kindNames[main], r.ServerCPUMicros, r.DiskBytes, r.PeerWrites)
	if r.NodesMissing > 0 {
		fmt.Fprintf(w, "\tnot counting %d of the nodes, which were away or restarted\n", r.NodesMissing)
	}
	fmt.Fprintf(w, "load:\t%.1f cores\n", r.ClientCores)
	fmt.Fprintf(w, "stolen CPU:\t%.1f%% of the worst server's, and %.1f%% of the load's\n", 100*r.ServerStolen, 100*r.ClientStolen)
	if r.Work != nil {
		r.Work.writeText(w)
	}
	if r.Storage != nil {
		r.Storage.writeText(w)
	}
	if r.WaveP99 > 0 {
		fmt.Fprintf(w, "waves:\tthe trades' p99 is %.2f ms in them, and %.2f ms outside\n", r.WaveP99, r.CalmP99)
	}
	if r.Verdict != "" {
		fmt.Fprintf(w, "verdict:\t%s\n", r.Verdict)
	}
	for _, name := range kindNames {
		if t := r.Measurement.Tallies[name]; t != nil && t.errors() > 0 {
			fmt.Fprintf(w, "%s errors:\t%d shed, %d unknown, %d failed, such as: %s\n", name, t.Shed, t.Unknown, t.Failed, t.FirstError)
		}
	}
}

// ParseReport reads the JSON of a Report.
func ParseReport(text []byte) (*Report, error) {
	r := new(Report)
	if err := json.Unmarshal(bytes.TrimPrefix(text, []byte("\ufeff")), r); err != nil {
		return nil, err
	}
	if err := r.Measurement.check(); err != nil {
		return nil, err
	}
	for i, step := range r.Earlier {
		if err := step.Measurement.check(); err != nil {
			return nil, fmt.Errorf("step %d: %w", i+1, err)
		}
		r.Earlier[i].Summary = step.Measurement.Summary()
	}
	if r.Search != nil && len(r.Search.Steps) == 0 {
		return nil, errors.New("its search has no steps")
	}
	if r.Audit == "" {
		return nil, errors.New(`it has no "audit"`)
	}
	r.Summary = r.Measurement.Summary()
	return r, nil
}

// Merge adds the report of a run that took place beside r. The audit passes only if both did.
func (r *Report) Merge(other *Report) error {
	if r.Search != nil || other.Search != nil {
		return errors.New("a search with --p99 cannot be merged; use --rate")
	}
	if len(other.Earlier) != len(r.Earlier) {
		return fmt.Errorf("it has %d steps, and the first has %d", len(other.Earlier)+1, len(r.Earlier)+1)
	}
	for i, step := range r.Earlier {
		if err := step.Measurement.merge(other.Earlier[i].Measurement); err != nil {
			return fmt.Errorf("step %d: %w", i+1, err)
		}
		r.Earlier[i].Summary = step.Measurement.Summary()
	}
	if err := r.Measurement.merge(other.Measurement); err != nil {
		return err
	}
	if r.Summary = r.Measurement.Summary(); r.Audit == AuditOK {
		r.Audit = other.Audit
	}
	return nil
}
