package dispatch

import (
	"context"
	"errors"
	"fmt"
	"time"

	"example.com/catena/internal/base/sleep"
)

// connectPeriod is how often Connect looks at a link.
const connectPeriod = 2 * time.Millisecond

// Connect returns once each link that the map calls for has been open. It opens one at a time, so
// that many clients which start together do not crowd a node with handshakes.
func (d *Dispatcher) Connect(ctx context.Context) error {
	if _, err := d.AwaitChart(ctx); err != nil {
		return err
	}
	for reached := map[endpoint]bool{}; ; {
		n := d.linkBeyond(reached)
		if n == nil {
			return context.Cause(d.life)
		}
		if err := d.awaitOpen(ctx, n); err != nil {
			return err
		}
		reached[n.endpoint] = true
	}
}

// linkBeyond returns any link that is not among these, or nil.
func (d *Dispatcher) linkBeyond(these map[endpoint]bool) *link {
	d.mu.Lock()
	defer d.mu.Unlock()
	for to, n := range d.links {
		if !these[to] {
			return n
		}
	}
	return nil
}

// awaitOpen also returns when a newer map has done away with the link.
func (d *Dispatcher) awaitOpen(ctx context.Context, n *link) error {
	for began := time.Now(); !n.isOpen(); {
		d.mu.Lock()
		wanted := n.life.Err() == nil
		if wanted {
			n.connect()
		}
		if d.mu.Unlock(); !wanted {
			return nil
		}
		if quiet := time.Since(began); quiet > searchAfter {
			d.DoubtChart(map[string]bool{n.address: true}, quiet)
		}
		if !sleep.For(ctx, connectPeriod) {
			err := context.Cause(ctx)
			if last := n.lastError.Load(); last != nil {
				err = errors.Join(err, *last)
			}
			return fmt.Errorf("connect to %s at %s: %w", n.peer.Node, n.address, err)
		}
	}
	return nil
}

func (n *link) isOpen() bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.hangUp != nil
}
