package monitor_test

import (
	"maps"
	"regexp"
	"slices"
	"strings"

	"example.com/catena/internal/check/manual"
)

const referenceOpening = "# Metrics\n\n" +
	"Servers have these at `/metrics`, beside Go's runtime and process metrics. " +
	"[Monitoring](../operate/monitoring.md#metrics) says how to scrape them, and which to watch.\n\n" +
	"Only the membership leader has those that begin with catena_cluster, and nearly all others are a node's. " +
	"A time of the last backup, archive or standby is 0 until a command has told that node, so take the highest of all nodes.\n\n" +
	"| Metric | Type | Labels | Meaning |\n|---|---|---|---|\n"

// openLabels have values that depend on the cluster or the moment. Every scrape has all values of the others.
var openLabels = []string{"archive", "shard", "node", "rack", "member", "cause"}

// reference describes the metrics in the scrapes of a whole cluster.
func reference(scrapes string) string {
	rows := map[string]string{}
	for _, metric := range regexp.MustCompile(`# HELP (catena_\w+) (.*)\n# TYPE \w+ (\w+)`).FindAllStringSubmatch(scrapes, -1) {
		if name := metric[1]; rows[name] == "" {
			rows[name] = manual.Row("`"+name+"`", metric[3], describeLabels(scrapes, name), metric[2])
		}
	}
	return referenceOpening + strings.Join(slices.Sorted(maps.Values(rows)), "")
}

func describeLabels(scrapes, metric string) string {
	values, pair := map[string][]string{}, regexp.MustCompile(`(\w+)="((?:\\.|[^"\\])*)"`)
	for line := range strings.Lines(scrapes) {
		if strings.HasPrefix(line, metric+"{") {
			for _, label := range pair.FindAllStringSubmatch(line, -1) {
				values[label[1]] = append(values[label[1]], label[2])
			}
		}
	}
	var labels []string
	for _, name := range slices.Sorted(maps.Keys(values)) {
		label := "`" + name + "`"
		if !slices.Contains(openLabels, name) {
			slices.Sort(values[name])
			label += " (" + strings.Join(slices.Compact(values[name]), ", ") + ")"
		}
		labels = append(labels, label)
	}
	return strings.Join(labels, ", ")
}
