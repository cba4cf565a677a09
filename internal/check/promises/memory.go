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

func (c *cluster) checkBudget() error {
	for _, p := range c.nodes {
		for run, peak := range p.peaks {
			if peak > nodeMemory {
				return fmt.Errorf("run %d of %v had %.1f MiB resident, with a budget of %d", run+1, p, peak, nodeMemory)
			}
		}
	}
	return nil
}

// memoryReport compares all the nodes' runs with their budget.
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
