package main

import (
	"math/rand/v2"
	"time"
)

// These follow the defaults of `catena bench kestrel --wave-every`.
const (
	waveLength = 5 * time.Second
	waveRate   = 1000
	waveBatch  = 8
)

// offerWaves sends one lane's share of a wave in the middle of each period. Its saves wait as long as they must.
func (s *step) offerWaves(l *lane, begin time.Time) {
	gap, end := time.Second*time.Duration(realms)/time.Duration(waveRate*len(l.realms)), begin.Add(s.length)
	for start := begin.Add((s.waveEvery - waveLength) / 2); start.Before(end); start = start.Add(s.waveEvery) {
		time.Sleep(time.Until(start))
		s.lanesInWave.Add(1)
		for arrivals := (&schedule{next: start.Add(rand.N(gap)), gap: gap}); arrivals.next.Sub(start) < waveLength && time.Now().Before(end); {
			first, n := arrivals.take(min(waveBatch, 1+int((waveLength-arrivals.next.Sub(start))/gap)))
			l.autosave(l.waveConnection, n, mixedSize)
			s.mutex.Lock()
			for i := range n {
				s.waveSaves.add(time.Since(first) - time.Duration(i)*gap)
			}
			s.mutex.Unlock()
		}
		s.lanesInWave.Add(-1)
	}
}
