package monitor_test

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"example.com/catena"
	"example.com/catena/internal/admin/monitor"
	"example.com/catena/internal/base/fault"
	"example.com/catena/internal/base/net/transport"
	"example.com/catena/internal/check/testcluster"
	"example.com/catena/internal/cli"
	"example.com/catena/internal/cli/bench"
	"example.com/catena/internal/cli/launch"
)

func TestMain(m *testing.M) {
	defer testcluster.RemoveBuilds()
	m.Run()
}

// oddRack stands in for rack1, since a name must stay text wherever it goes.
const oddRack = `<script>alert("1")</script>`

// rig is a cluster under mutual TLS and under load, as a reader sees it.
type rig struct {
	*testing.T
	*testcluster.Cluster
	ctx      context.Context
	switches string
	reader   *http.Client
	writer   *catena.Client
	audit    func()
}

func newRig(t *testing.T) *rig {
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	t.Cleanup(cancel)
	r := &rig{T: t, ctx: ctx, switches: t.TempDir()}
	logFlags := []string{"--log-format", "json"}
	r.Cluster = testcluster.New(t, testcluster.Options{
		Binary: testcluster.Binary(t, "faults"), TLS: true, Settings: launch.Settings{Nodes: 6, Racks: 3, Shards: 6},
		NodeFlags: append([]string{"--copy-rate", "1MiB"}, logFlags...), MemberFlags: append(logFlags, testcluster.PatientService...),
		Prepare: func(c *launch.Command) {
			if i := slices.Index(c.Args, "rack1"); i >= 0 {
				c.Args[i] = oddRack
			}
			path := filepath.Join(r.switches, c.Name)
			r.must((&fault.Switches{Self: c.Address}).Write(path))
			c.Env = append(c.Env, fault.Variable+"="+path)
		},
	})
	r.reader = r.Certs().Network(transport.Reader).HTTPClient()
	r.startLoad()
	return r
}

func (r *rig) must(err error) {
	r.Helper()
	if err != nil {
		r.Fatal(err)
	}
}

func (r *rig) startLoad() {
	client, err := catena.NewClient(r.Address(), &catena.Options{Network: r.Certs().Network(transport.Writer)})
	r.must(err)
	r.Cleanup(client.Close)
	r.writer = client
	config := bench.Config{Workload: bench.Reference(), Clients: []*catena.Client{client}}
	config.Realms, config.Players, config.Reads, config.Gets = 32, 20, 0.5, 1
	b, err := bench.New(config)
	r.must(err)
	r.must(b.Load(r.ctx))
	running, stop := context.WithCancel(r.ctx)
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		b.Run(running, bench.Phase{Rate: 1000})
	}()
	r.audit = func() {
		stop()
		<-stopped
		r.must(b.Audit(r.ctx))
	}
}

func (r *rig) stallDisk(p *testcluster.Process, stalled bool) {
	r.must((&fault.Switches{Self: p.Address, StallDisk: stalled}).Write(filepath.Join(r.switches, p.Name)))
	process, err := os.FindProcess(p.PID())
	r.must(err)
	r.must(process.Signal(fault.Signal))
}

// await reads a text until it has all the wanted parts, and returns it.
func (r *rig) await(read func() string, wanted ...string) string {
	r.Helper()
	for {
		text := read()
		missing := slices.IndexFunc(wanted, func(part string) bool { return !strings.Contains(text, part) })
		if missing < 0 {
			return text
		}
		select {
		case <-r.ctx.Done():
			r.Fatalf("never saw %q in:\n%s", wanted[missing], text)
		case <-time.After(50 * time.Millisecond):
		}
	}
}

// fetch returns the status line and the body, or the error.
func fetch(client *http.Client, p *testcluster.Process, path string) string {
	return fetchURL(client, "https://"+p.Address+path)
}

func fetchURL(client *http.Client, url string) string {
	response, err := client.Get(url)
	if err != nil {
		return err.Error()
	}
	defer response.Body.Close()
	body, _ := io.ReadAll(response.Body)
	return response.Status + "\n" + string(body)
}

func (r *rig) page(p *testcluster.Process, path string) func() string {
	return func() string { return fetch(r.reader, p, path) }
}

// metrics scrapes every process that runs.
func (r *rig) metrics() (text string) {
	for _, p := range r.All() {
		if p.Running() {
			text += fetch(r.reader, p, monitor.MetricsPath)
		}
	}
	return text
}

// sum adds up the series of a metric.
func sum(metrics, name string) (total float64) {
	for line := range strings.Lines(metrics) {
		if fields := strings.Fields(line); strings.HasPrefix(line, name+" ") || strings.HasPrefix(line, name+"{") {
			value, _ := strconv.ParseFloat(fields[len(fields)-1], 64)
			total += value
		}
	}
	return total
}

func (r *rig) awaitRise(name string) {
	r.Helper()
	before := sum(r.metrics(), name)
	r.await(func() string { return fmt.Sprint(name, " rose: ", sum(r.metrics(), name) > before) }, "rose: true")
}

func (r *rig) status() string {
	var out strings.Builder
	args := append([]string{"status", "--cluster", r.Address()}, r.Certs().Flags(transport.Reader)...)
	cli.Main(r.ctx, args, &cli.Console{Out: &out, Err: &out})
	return out.String()
}

func (r *rig) logs() (text string) {
	for _, p := range r.All() {
		text += r.file(p.Log)
	}
	return text
}

func (r *rig) file(path string) string {
	text, err := os.ReadFile(path)
	r.must(err)
	return string(text)
}
