package monitor

import "github.com/prometheus/client_golang/prometheus"

// Scrape takes the values of one scrape. Its methods put "catena_" before the
// name, and take labels as pairs of a name and a value.
type Scrape struct{ out chan<- prometheus.Metric }

// Gauge adds a value that can fall.
func (s Scrape) Gauge(name, help string, value float64, labels ...string) {
	s.add(prometheus.NewConstMetric(describe(name, help, labels), prometheus.GaugeValue, value))
}

// Flag adds a gauge that is 1 or 0.
func (s Scrape) Flag(name, help string, set bool, labels ...string) {
	value := 0.0
	if set {
		value = 1
	}
	s.Gauge(name, help, value, labels...)
}

// Counter adds a total since the process started.
func (s Scrape) Counter(name, help string, value float64, labels ...string) {
	s.add(prometheus.NewConstMetric(describe(name, help, labels), prometheus.CounterValue, value))
}

// Metric adds one that its owner keeps, under the name that it has.
func (s Scrape) Metric(m prometheus.Metric) { s.out <- m }

func (s Scrape) add(m prometheus.Metric, err error) {
	if err != nil {
		m = prometheus.NewInvalidMetric(prometheus.NewInvalidDesc(err), err)
	}
	s.out <- m
}

func describe(name, help string, pairs []string) *prometheus.Desc {
	labels := prometheus.Labels{}
	for i := 0; i < len(pairs); i += 2 {
		labels[pairs[i]] = pairs[i+1]
	}
	return prometheus.NewDesc("catena_"+name, help, nil, labels)
}
