package dispatch

import (
	"context"
	"errors"
	"net/http"
	"time"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/sleep"
)

// These are for work that no call drives, such as the change feed's, whose consumers send their polls by themselves.

// Chart returns the newest map. If there is none yet, the error may say why. final says that there never will be.
func (d *Dispatcher) Chart() (m *cluster.Map, final bool, _ error) {
	if d.life.Err() != nil {
		return nil, true, context.Cause(d.life)
	}
	if r := d.routes.Load(); r != nil {
		return r.chart, false, nil
	}
	if err := d.poller.wrongCluster(d.now()); err != nil {
		return nil, false, err
	}
	if err := d.poller.lastError.Load(); err != nil {
		return nil, false, *err
	}
	return nil, false, nil
}

// AwaitChart has the first map fetched, unless there is one. If ctx ends first, the error also says what kept it away.
func (d *Dispatcher) AwaitChart(ctx context.Context) (*cluster.Map, error) {
	for began := time.Now(); ; {
		chart, final, why := d.Chart()
		if chart != nil || final {
			return chart, why
		}
		d.DoubtChart(map[string]bool{}, 0)
		if !sleep.For(ctx, time.Millisecond+min(time.Since(began)/4, patientPeriod)) {
			return nil, errors.Join(context.Cause(ctx), why)
		}
	}
}

// DoubtChart has the map fetched, as for calls that have waited so long for the nodes at these addresses.
func (d *Dispatcher) DoubtChart(suspects map[string]bool, quiet time.Duration) {
	// Close waits for the polls once it has had this lock.
	d.mu.Lock()
	alive := d.life.Err() == nil
	if alive {
		d.running.Add(1)
	}
	if d.mu.Unlock(); alive {
		defer d.running.Done()
		d.poller.consider(&worry{suspects: suspects, urgent: quiet < urgentFor, lasting: quiet >= searchAfter}, d.now())
	}
}

// HTTP returns the client's pool of connections, the URL of a path on a node, and a context that ends with the client.
func (d *Dispatcher) HTTP() (_ *http.Client, url func(address, path string) string, life context.Context) {
	return d.poller.http, d.options.Network.URL, d.life
}
