package promises

import (
	"fmt"
	"io"
	"maps"
	"math"
	"net/http"
	"strconv"
	"strings"
	"time"
)

// The series that the checker reads, as docs/reference/metrics.md names them.
const (
	diskReads     = "catena_disk_reads_total"
	draftBytes    = `catena_disk_work_bytes_total{work="drafts"}`
	reservedBytes = "catena_memory_reserved_bytes"
)

// scrape returns a node's series whose names begin with prefix. There must be one.
func (l *workload) scrape(address, prefix string) (map[string]float64, error) {
	response, err := l.http.Get(l.url(address, "/metrics"))
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	if err != nil || response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("the metrics of %s: %s: %w", address, response.Status, err)
	}
	series := map[string]float64{}
	for line := range strings.Lines(string(text)) {
		if name, number, _ := strings.Cut(strings.TrimSpace(line), " "); strings.HasPrefix(name, prefix) {
			if series[name], err = strconv.ParseFloat(number, 64); err != nil {
				return nil, fmt.Errorf("%s of %s: %w", name, address, err)
			}
		}
	}
	if len(series) == 0 {
		return nil, fmt.Errorf("%s does not report %s", address, prefix)
	}
	return series, nil
}

// total sums a series over the nodes.
func (l *workload) total(name string) (sum float64, err error) {
	for _, address := range l.addresses {
		series, err := l.scrape(address, name)
		if err != nil {
			return 0, err
		}
		sum += series[name]
	}
	return sum, nil
}

// proveDrafts demands that saves go to drafts, without which the crashes say nothing about those.
func (l *workload) proveDrafts() error {
	if l.options.Saves == 0 {
		return nil
	}
	for deadline := time.Now().Add(patience); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		if written, err := l.total(draftBytes); err != nil || written > 0 {
			return err
		}
	}
	return fmt.Errorf("the run proves too little: no save went to a draft in %v", patience)
}

// demandEmptyLedgers stops the calls until each account of each node has been seen empty.
// A reservation that outlives its work would in the end leave a node no memory.
func (l *workload) demandEmptyLedgers() error {
	l.lullEnd.Store(math.MaxInt64)
	defer l.lullEnd.Store(0)
	began := time.Now()
	for _, address := range l.addresses {
		held, err := l.scrape(address, reservedBytes)
		for ; err == nil && len(held) > 0; time.Sleep(50 * time.Millisecond) {
			if time.Since(began) > patience {
				return fmt.Errorf("%v after the last call began, %s still holds %v", patience, address, held)
			}
			var now map[string]float64
			now, err = l.scrape(address, reservedBytes)
			maps.DeleteFunc(held, func(account string, _ float64) bool { return now[account] == 0 })
		}
		if err != nil {
			return err
		}
	}
	l.logf("every ledger was empty within %v", time.Since(began).Round(time.Millisecond))
	return nil
}
