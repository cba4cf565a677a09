package dispatch

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"example.com/catena/internal/base/parallel"
	"example.com/catena/internal/base/sleep"
)

const (
	// connectPeriod is how often Connect looks at a link.
	connectPeriod = 2 * time.Millisecond
	// connectTurns is the most handshakes that Connect makes one after another.
	connectTurns = 64
)

// Connect returns once each link that the map calls for has been open. It opens only a small share of them at
// a time, so that many clients which start together do not crowd a node with handshakes.
func (d *Dispatcher) Connect(ctx context.Context) error {
	if _, err := d.AwaitChart(ctx); err != nil {
		return err
	}
	for tried := map[endpoint]bool{}; ; {
		links := d.linksBeyond(tried)
		if len(links) == 0 {
			return context.Cause(d.life)
		}
		// At a deadline, Do's own error would not name the link that has waited longest.
		errs := make([]error, len(links))
		ended := parallel.Do(ctx, len(links), (len(links)+connectTurns-1)/connectTurns, func(ctx context.Context, i int) error {
			errs[i] = d.awaitOpen(ctx, links[i])
			return errs[i]
		})
		if ended != nil {
			return cmp.Or(cmp.Or(errs...), ended)
		}
	}
}

// linksBeyond returns the links that are not among these, and adds them.
func (d *Dispatcher) linksBeyond(these map[endpoint]bool) (links []*link) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for to, n := range d.links {
		if !these[to] {
			these[to], links = true, append(links, n)
		}
	}
	return links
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
	return n.conn != nil
}
