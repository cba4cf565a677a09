package parallel

import (
	"cmp"
	"context"
	"time"
)

// First returns the earliest success of try for 0 to n-1, or else the earliest
// error. Each attempt starts when another fails or the one before it has run for
// stagger. The others are cancelled, and discard gets any that succeed all the same.
func First[T any](ctx context.Context, n int, stagger time.Duration, try func(ctx context.Context, i int) (T, error), discard func(T)) (won T, failure error) {
	type result struct {
		value T
		err   error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results, returned := make(chan result), make(chan struct{})
	defer close(returned)
	attempt := func(i int) {
		value, err := try(ctx, i)
		select {
		case results <- result{value, err}:
		case <-returned:
			if err == nil {
				discard(value)
			}
		}
	}
	for started, failed := 0, 0; failed < n; {
		if started < n {
			go attempt(started)
			started++
		}
		select {
		case r := <-results:
			if r.err == nil {
				return r.value, nil
			}
			failure, failed = cmp.Or(failure, r.err), failed+1
		case <-time.After(stagger):
		}
	}
	return won, failure
}
