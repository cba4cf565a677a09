package cores

import (
	"os"
	"slices"
	"strconv"
	"strings"
	"time"
)

// Idle returns for how long the cores with these ascending numbers have had nothing to do, if the system tells.
// It is called several times a second, and procfs would take ten times as long to parse the whole file.
func Idle(cores []int) (idle time.Duration, ok bool) {
	stat, _ := os.ReadFile("/proc/stat") // a file that cannot be read lists no core
	return idleIn(string(stat), cores)
}

func idleIn(stat string, cores []int) (idle time.Duration, ok bool) {
	const idleField, diskWaitField, unit = 4, 5, 10 * time.Millisecond
	found := 0
	for line := range strings.Lines(stat) {
		name, _, _ := strings.Cut(line, " ")
		core, err := strconv.Atoi(strings.TrimPrefix(name, "cpu"))
		if _, wanted := slices.BinarySearch(cores, core); err != nil || !wanted {
			continue
		}
		if fields := strings.Fields(line); len(fields) > diskWaitField {
			found++
			for _, field := range fields[idleField : diskWaitField+1] {
				units, _ := strconv.ParseInt(field, 10, 64)
				idle += time.Duration(units) * unit
			}
		}
	}
	// Some sandboxes list only zeros.
	return idle, found == len(cores) && idle > 0
}
