// Package steal tells how much CPU time the host of a virtual machine has given to others.
package steal

import "github.com/prometheus/procfs"

// Times are running totals over the cores that a process may use.
type Times struct {
	StolenSeconds float64
	AllSeconds    float64
}

// Read returns this process's Times, which are zero where the system does not keep them.
func Read() (t Times) {
	fs, err := procfs.NewDefaultFS()
	if err != nil {
		return t
	}
	self, err := fs.Self()
	if err != nil {
		return t
	}
	status, statusErr := self.NewStatus()
	stat, statErr := fs.Stat()
	if statusErr != nil || statErr != nil {
		return t
	}
	for _, core := range status.CpusAllowedList {
		c := stat.CPU[int64(core)]
		t.StolenSeconds += c.Steal
		t.AllSeconds += c.User + c.Nice + c.System + c.Idle + c.Iowait + c.IRQ + c.SoftIRQ + c.Steal
	}
	return t
}

// ShareSince returns the share of the cores' time that was stolen between two readings.
func (t Times) ShareSince(before Times) float64 {
	if t.AllSeconds <= before.AllSeconds {
		return 0
	}
	return max(t.StolenSeconds-before.StolenSeconds, 0) / (t.AllSeconds - before.AllSeconds)
}
