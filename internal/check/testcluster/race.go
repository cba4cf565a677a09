package testcluster

import (
	"bytes"
	"fmt"
	"os"
	"runtime/debug"
	"slices"
	"sync"
)

// DetectsRaces reports whether this program has the race detector. The programs that it builds then have it too.
var DetectsRaces = sync.OnceValue(func() bool {
	info, known := debug.ReadBuildInfo()
	return known && slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
})

// raced returns the first race in any run of the process. Its exit code would not show one, since tests kill it.
func (p *Process) raced() error {
	if !DetectsRaces() {
		return nil
	}
	log, _ := os.ReadFile(p.Log) // a process that never ran has none
	_, report, found := bytes.Cut(log, []byte("WARNING: DATA RACE"))
	if !found {
		return nil
	}
	report, _, _ = bytes.Cut(report, []byte("=========="))
	return fmt.Errorf("%s had a data race:%s", p.Name, report)
}
