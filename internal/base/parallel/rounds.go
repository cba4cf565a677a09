package parallel

import (
	"context"
	"sync"

	"golang.org/x/time/rate"
)

// Several rounds may run at once, so that one which waits for a silent peer does
// not hold up the next. Their rate is bounded too, since each connection that a
// round closes keeps a local port in use for a minute.
const (
	roundsAtOnce    = 3
	roundsPerSecond = 100
)

// Shared returns a form of ask whose cost has a bound, however many call it.
// Callers that find it busy share the next round and its result, which they must
// not change. So no result is older than the call. ask must end by itself.
func Shared[T any](ask func(context.Context) T) func() T {
	slots, pace := make(chan struct{}, roundsAtOnce), rate.NewLimiter(roundsPerSecond, roundsPerSecond)
	var mu sync.Mutex
	var next func() T
	round := func() T {
		slots <- struct{}{}
		defer func() { <-slots }()
		_ = pace.Wait(context.Background()) // it fails only when its context ends
		mu.Lock()
		next = nil
		mu.Unlock()
		return ask(context.Background())
	}
	return func() T {
		mu.Lock()
		if next == nil {
			next = sync.OnceValue(round)
		}
		joined := next
		mu.Unlock()
		return joined()
	}
}
