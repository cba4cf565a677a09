// Package progress tells a person how a long command is getting on. It writes
// whole lines, so that a log file reads as well as a terminal.
package progress

import (
	"fmt"
	"io"
	"sync"
	"time"
)

const every = time.Second

// Show writes what describe says about once a second, from a goroutine of its own, until stop is called.
func Show(out io.Writer, describe func() string) (stop func()) {
	var running sync.WaitGroup
	done := make(chan struct{})
	running.Go(func() {
		for ticks := time.Tick(every); ; {
			select {
			case <-ticks:
				fmt.Fprintln(out, describe())
			case <-done:
				return
			}
		}
	})
	return func() {
		close(done)
		running.Wait()
	}
}
