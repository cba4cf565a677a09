//go:build !linux

package threads

import "time"

// Tune does nothing on this system.
func Tune() {}

func tuned() bool            { return false }
func cpuTime() time.Duration { return 0 }
func setBusy(bool)           {}
