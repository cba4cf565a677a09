package retry

import (
	"fmt"
	"io"
	"sync"
	"time"
)

// ComplainEvery is how often a command that goes on trying says why.
const ComplainEvery = 10 * time.Second

// Complainer passes on the first of many troubles.
type Complainer struct {
	Notes io.Writer

	mu   sync.Mutex
	last time.Time
	// open says that the last note was a trouble.
	open bool
}

// Over takes back the last trouble that was passed on, if there is one.
func (c *Complainer) Over(note string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.open {
		c.open = false
		fmt.Fprintln(c.Notes, note)
	}
}

// Say passes a trouble on, at most once in ComplainEvery.
func (c *Complainer) Say(what string, cause error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if time.Since(c.last) >= ComplainEvery {
		c.last, c.open = time.Now(), true
		fmt.Fprintf(c.Notes, "%s: %v\n", what, cause)
	}
}
