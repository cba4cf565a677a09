package promises

import (
	"fmt"

	"github.com/prometheus/procfs"
)

// notePeak records the most memory that p has had resident in its present run. Only Linux tells.
func (p *process) notePeak() {
	proc, err := procfs.NewProc(p.PID())
	if err != nil {
		return
	}
	if status, _ := proc.NewStatus(); status.VmHWM > 0 {
		p.peaks = append(p.peaks, float64(status.VmHWM)/mebibyte)
	}
}

// memoryReport compares the nodes' runs with their budget. An excess does not fail the check:
// every run writes values of 4 MiB, and the documents leave those outside the budget.
func (c *cluster) memoryReport() string {
	runs, over, most := 0, 0, 0.0
	for _, p := range c.nodes {
		for _, peak := range p.peaks {
			runs, most = runs+1, max(most, peak)
			if peak > nodeMemory {
				over++
			}
		}
	}
	return fmt.Sprintf("%d of %d runs of a node passed the budget of %d MiB; the highest peak was %.1f MiB", over, runs, nodeMemory, most)
}
