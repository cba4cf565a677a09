package monitor_test

import (
	"encoding/json"
	"html"
	"os/exec"
	"regexp"
	"strings"
	"testing"
	"time"

	"connectrpc.com/grpchealth"

	"example.com/catena"
	"example.com/catena/internal/admin/monitor"
	"example.com/catena/internal/base/net/transport"
	"example.com/catena/internal/check/manual"
	"example.com/catena/internal/check/testcluster"
)

func TestWatchingAClusterUnderLoad(t *testing.T) {
	r := newRig(t)
	r.checkEndpoints()
	r.checkMetrics()
	r.checkStalledDisk()
	r.checkRackFlap()
	r.checkLostQuorum()
	r.audit()

	r.must(r.Nodes()[0].Stop(10 * time.Second))
	for line := range strings.Lines(r.await(r.logs, `"handing its roles over"`, `"stopped"`)) {
		var record struct{ Time, Level, Msg string }
		if err := json.Unmarshal([]byte(line), &record); err != nil || record.Time == "" || record.Level == "" || record.Msg == "" {
			t.Errorf("this line of a log is no record: %s", line)
		}
	}
}

func (r *rig) checkEndpoints() {
	operator := r.Certs().Network(transport.Admin).HTTPClient()
	for _, p := range []*testcluster.Process{r.Nodes()[0], r.Members()[0]} {
		r.await(r.page(p, monitor.HealthPath), "200 OK")
		r.await(r.page(p, monitor.ReadyPath), "200 OK")
		r.probe(p, "200 OK", grpchealth.StatusServing)
		r.await(r.page(p, monitor.ProfilePath+"heap"), "403 Forbidden")
		r.await(func() string { return fetch(operator, p, monitor.ProfilePath+"goroutine?debug=1") }, "200 OK", "goroutine profile")
		r.await(r.page(p, "/assets/page.js"), "200 OK", "refresh")
		page := r.await(r.page(p, "/"), "All is well", html.EscapeString(oddRack), `class="heat"`)
		if strings.Contains(page, oddRack) || strings.Contains(page, "://") {
			r.Errorf("the page has a name as markup, or points at another site:\n%s", page)
		}
	}
}

// checkMetrics also holds the alert rules, the dashboard and the manual to the metrics that exist.
func (r *rig) checkMetrics() {
	for _, name := range []string{"catena_shard_writes_total", "catena_shard_reads_total", "catena_commit_duration_seconds_count", "catena_read_duration_seconds_count", "catena_disk_written_bytes_total"} {
		r.awaitRise(name)
	}
	metrics := r.await(r.metrics, `catena_cluster_shards{condition="whole"} 6`, `rack="<script>alert(\"1\")</script>"`)
	manual.Generated(r.T, "../../../docs/reference/metrics.md", reference(metrics))
	rules, pages := r.file("../../../deploy/alerts.yml"), r.file("../../../docs/operate/monitoring.md")+r.file("../../../docs/operate/capacity.md")
	panels := strings.Join(dashboardQueries(r.T), "\n")
	// The second group is the first label that a selector tests for equality.
	for _, use := range regexp.MustCompile(`\b((?:catena|process)_\w+)(?:\{(\w+="\w+"))?`).FindAllStringSubmatch(rules+pages+panels, -1) {
		if !regexp.MustCompile(`(?m)^(# TYPE )?` + use[1] + `[ {].*` + use[2]).MatchString(metrics) {
			r.Errorf("the rules, the dashboard or the manual name %s, which no process exports", use[0])
		}
	}
}

func (r *rig) checkStalledDisk() {
	stalled := r.Process("node2")
	hear := r.watch(stalled)
	hear(grpchealth.StatusServing)
	r.stallDisk(stalled, true)
	hear(grpchealth.StatusNotServing)
	r.probe(stalled, "503 Service Unavailable\nnot ready\n", grpchealth.StatusNotServing)
	r.await(r.page(stalled, monitor.ReadyPath), "503", "the disk has not answered")
	r.await(r.page(stalled, monitor.HealthPath), "200 OK")
	r.awaitRise("catena_disk_stall_seconds")
	r.await(r.status, "node node2 is stalled: its disk has not answered", "wait for node2")
	r.await(r.page(stalled, "/"), "Serving, with copies missing", `class="chip stalled"`, "(stand-in)")
	r.await(r.logs, `"the disk has stalled","node":"node2"`, `"node is stalled"`, `"to":"stand-in"`)

	r.stallDisk(stalled, false)
	hear(grpchealth.StatusServing)
	r.must(r.WaitWhole(r.ctx))
	r.await(r.page(stalled, monitor.ReadyPath), "200 OK")
	r.await(r.logs, `"the disk answers again"`)
}

func (r *rig) checkRackFlap() {
	viewer := r.Process("node1")
	testcluster.Kill(r.Process("node3"), r.Process("node6"))
	r.await(r.status, "6 take writes", "all 2 nodes of rack rack3 are down", "wait for node3, node6")
	r.await(r.page(viewer, "/"), "Serving, with copies missing", "0 of 2 up")
	r.await(r.metrics, `catena_cluster_shards{condition="degraded"} 6`, `node="node3",rack="rack3",state="down"} 1`)
	r.await(r.page(viewer, monitor.ReadyPath), "200 OK")
	r.await(r.logs, `"node is down"`, `"degraded":6`)

	// At the rig's copy rate, this gap stays open for several refreshes of the page.
	for range 40 {
		txn := catena.NewTxn("saves")
		txn.Put("game", make([]byte, 256<<10))
		_, err := r.writer.Commit(r.ctx, txn)
		r.must(err)
	}
	r.must(r.StartAll())
	r.await(r.page(viewer, "/"), "<progress value=", " entries")
	r.await(r.status, "(joiner, lacks ", " entries)")
	r.must(r.WaitWhole(r.ctx))
	r.await(r.page(viewer, "/"), "All is well")
}

func (r *rig) checkLostQuorum() {
	members, node := r.Members(), r.Nodes()[0]
	testcluster.Kill(members[1:]...)
	r.await(r.page(members[0], monitor.ReadyPath), "503", "no leader")
	r.await(r.page(node, monitor.MetricsPath), "catena_node_in_contact 0")
	r.await(r.page(node, monitor.ReadyPath), "200 OK")
	r.await(r.status, "As last known", "has no quorum", "membership member membership2 is down")
	r.await(r.page(node, "/"), "No word from the membership service", `class="heat"`)

	r.must(r.StartAll())
	r.await(r.page(members[1], monitor.ReadyPath), "200 OK")
}

func TestAlertRules(t *testing.T) { promtool(t, "test", "rules", "testdata/alerts.yml") }

func promtool(t *testing.T, args ...string) {
	program, err := exec.LookPath("promtool")
	if err != nil {
		t.Skip("promtool, which comes with Prometheus, is not installed")
	}
	if output, err := exec.CommandContext(t.Context(), program, args...).CombinedOutput(); err != nil {
		t.Errorf("%v\n%s", err, output)
	}
}
