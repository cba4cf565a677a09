package main

import (
	"fmt"
	"os"
	"strconv"
	"strings"
	"time"
)

// coreTimes are running totals over all of the machine's cores.
type coreTimes struct{ stolen, all float64 }

func readCoreTimes() (t coreTimes) {
	const stealField = 8
	fields := strings.Fields(string(must(os.ReadFile("/proc/stat"))))
	for _, field := range fields[1 : stealField+1] {
		t.all += must(strconv.ParseFloat(field, 64))
	}
	t.stolen = must(strconv.ParseFloat(fields[stealField], 64))
	return t
}

func (t coreTimes) stolenSince(before coreTimes) float64 {
	return (t.stolen - before.stolen) / (t.all - before.all)
}

// readSyncs returns the waits that scripts/sync-probe.py has written down for a stretch of time.
func readSyncs(path string, from time.Time, length time.Duration) *histogram {
	waits := new(histogram)
	for line := range strings.Lines(string(must(os.ReadFile(path)))) {
		var at, millis float64
		if _, err := fmt.Sscan(line, &at, &millis); err != nil {
			continue // the probe is in the middle of this line
		}
		if since := time.UnixMilli(int64(at * 1000)).Sub(from); since >= 0 && since < length {
			waits.add(time.Duration(millis * float64(time.Millisecond)))
		}
	}
	return waits
}
