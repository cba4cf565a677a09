package rounds

import "time"

// listeningPeriod is what a clock may add to the wait for an answer in a client's process.
const listeningPeriod = 250 * time.Microsecond

// StartListening returns a pool that only reads. Each call passes it once, so its clock is short, and goes by the census alone.
// Its loops do not give way, since in a process that is short of CPU all else makes more work for as long as answers lie unread.
func StartListening(cores int) (*Pool, error) {
	p, err := Start(cores)
	if err == nil {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.pace.listensTo = &p.poller.census
	}
	return p, err
}

const (
	// manyArrivals in one census are one and a half in a period. Fewer are served sooner, and at little more cost, without a clock.
	manyArrivals = int64(3 * censusLasts / (2 * listeningPeriod))
	// Few sockets bring those only if each has a batch, or a caller who waits. A client has up to one for each core and node.
	manySocketsPerCore, manySockets = 80, 600
)

func periodOfListening(c *census, cores int) time.Duration {
	if c.counted.Load() >= int64(min(manySocketsPerCore*cores, manySockets)) && c.arrived.Load() >= manyArrivals {
		return listeningPeriod
	}
	return 0
}
