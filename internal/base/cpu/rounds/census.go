package rounds

import (
	"sync/atomic"
	"time"
)

// censusLasts is the time in which a stream must have had bytes to be in use.
const censusLasts = 100 * time.Millisecond

// census counts the streams in use.
type census struct {
	began time.Time
	// span numbers the present count from one. counted is the result of the one before.
	span, counting int
	counted        atomic.Int64
	// arriving and arrived are the same for every time that any stream has had bytes.
	arriving int
	arrived  atomic.Int64
}

func (c *census) advance(now time.Time) {
	if now.Sub(c.began) >= censusLasts {
		c.counted.Store(int64(c.counting))
		c.arrived.Store(int64(c.arriving))
		c.began, c.span, c.counting, c.arriving = now, c.span+1, 0, 0
	}
}

// count takes a stream that has had bytes, by the span in which it was last counted.
func (c *census) count(countedIn *int) {
	if c.arriving++; *countedIn != c.span {
		*countedIn = c.span
		c.counting++
	}
}
