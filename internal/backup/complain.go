package backup

import (
	"fmt"
	"io"
	"sync"
	"time"
)

// complainEvery is how often a command that goes on trying says why.
const complainEvery = 10 * time.Second

// complainer passes on the first of many troubles.
type complainer struct {
	notes io.Writer

	mu   sync.Mutex
	last time.Time
	// open says that the last note was a trouble.
	open bool
}

// over takes back the last trouble that was passed on, if there is one.
func (c *complainer) over(note string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.open {
		c.open = false
		fmt.Fprintln(c.notes, note)
	}
}

func (c *complainer) say(what string, cause error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if time.Since(c.last) >= complainEvery {
		c.last, c.open = time.Now(), true
		fmt.Fprintf(c.notes, "%s: %v\n", what, cause)
	}
}
