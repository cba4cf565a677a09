// Package knob holds the switches of a trial. KNOBS names a file with lines of "UNIXTIME name=value ...".
package knob

import (
	"os"
	"strconv"
	"strings"
	"sync/atomic"
	"time"
)

// The switches.
var NoSlack, NoAcks, NoStretch, NoRide, Hold, Linger atomic.Int64

func init() {
	all := map[string]*atomic.Int64{"noslack": &NoSlack, "noacks": &NoAcks, "nostretch": &NoStretch, "noride": &NoRide, "hold": &Hold, "linger": &Linger}
	if file := os.Getenv("KNOBS"); file != "" {
		go func() {
			for ; ; time.Sleep(200 * time.Millisecond) {
				text, _ := os.ReadFile(file)
				var now []string
				for line := range strings.Lines(string(text)) {
					if f := strings.Fields(line); len(f) > 0 {
						if at, _ := strconv.ParseInt(f[0], 10, 64); at <= time.Now().Unix() {
							now = f[1:]
						}
					}
				}
				for name, k := range all {
					var n int64
					for _, f := range now {
						if v, ok := strings.CutPrefix(f, name+"="); ok {
							n, _ = strconv.ParseInt(v, 10, 64)
						}
					}
					k.Store(n)
				}
			}
		}()
	}
}
