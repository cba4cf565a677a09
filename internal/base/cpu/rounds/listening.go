package rounds

import "time"

// listeningPeriod is what a clock may add to the wait for an answer in a client's process.
const listeningPeriod = 250 * time.Microsecond

// StartListening returns a pool that only reads. Each call passes it once, so its clock is short, and goes by the streams alone.
func StartListening(cores int) (*Pool, error) {
	p, err := Start(cores)
	if err == nil {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.pace.listens = true
	}
	return p, err
}

// manyStreams bring at least one and a half answers in a period. Fewer are served sooner, and at little more cost, without a clock.
const manyStreams = 600

func periodOfListening(streams int) time.Duration {
	if streams >= manyStreams {
		return listeningPeriod
	}
	return 0
}
