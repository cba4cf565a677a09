package bench

import (
	"errors"
	"fmt"
	"time"

	"example.com/catena"
)

// Waves are bursts of saves of mixed sizes, beside the steady traffic.
type Waves struct {
	Every  time.Duration `placeholder:"DURATION" help:"Add a wave of saves of 1 KiB to 1 MiB this often, as when a season ends."`
	Length time.Duration `default:"5s" help:"How long a wave's saves keep falling due."`
	Rate   float64       `default:"1000" help:"Saves that fall due each second of a wave."`
}

func (w *Waves) check() error {
	if w.Every == 0 {
		return nil
	}
	if w.Every <= w.Length {
		return fmt.Errorf("--wave-every is %v; it must be more than --wave-length, which is %v", w.Every, w.Length)
	}
	return errors.Join(within("--wave-every", w.Every, 0, mostDuration),
		within("--wave-length", w.Length, time.Millisecond, mostDuration), within("--wave-rate", w.Rate, 1, mostRate))
}

// waveInFlight is how many of a wave's saves are sent at once. The others wait, and that counts towards their time.
const waveInFlight = 64

// sendWaves puts a wave in the middle of each period of the measurement. A wave lasts until its last save has ended.
func (w *worker) sendWaves(waves *Waves) {
	p, gap := w.phase, max(time.Duration(float64(time.Second)/waves.Rate), 1)
	for start := p.WarmUp + (waves.Every-waves.Length)/2; w.awaitSlot(start); start += waves.Every {
		p.inWave.Store(true)
		for due := start; due < start+waves.Length && w.awaitSlot(due); due += gap {
			s := w.take(due)
			if err := s.send(); err != nil {
				s.committed(catena.Result{}, err)
			}
		}
		w.drain()
		p.inWave.Store(false)
	}
}

// awaitSlot waits until a call that is due then may be sent. It reports false if the phase ends first.
func (w *worker) awaitSlot(due time.Duration) bool {
	for w.collect(w.inFlight == w.limit); w.phase.now() < w.phase.end(); w.collect(false) {
		wait := due - w.phase.now()
		if wait <= 0 {
			return true
		}
		time.Sleep(min(wait, longestSleep))
	}
	return false
}
