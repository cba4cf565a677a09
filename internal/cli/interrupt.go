package cli

import (
	"bytes"
	"context"
	"io"
	"time"
)

// lastWords is how long a write to the console may still take once the command is to end.
const lastWords = time.Second

// interruptible returns what wait does, or leaves it behind once ctx has ended and grace has passed.
// The other end of a pipe or a terminal may never move, and a signal does not end such a wait.
func interruptible[T any](ctx context.Context, grace time.Duration, wait func() (T, error)) (none T, _ error) {
	var result T
	done := make(chan error, 1)
	go func() {
		var err error
		result, err = wait()
		done <- err
	}()
	select {
	case err := <-done:
		return result, err
	case <-ctx.Done():
	}
	select {
	case err := <-done:
		return result, err
	case <-time.After(grace):
		return none, context.Cause(ctx)
	}
}

type interruptibleWriter struct {
	ctx context.Context
	out io.Writer
}

func (w interruptibleWriter) Write(p []byte) (int, error) {
	// The write may outlast this call.
	own := bytes.Clone(p)
	return interruptible(w.ctx, lastWords, func() (int, error) { return w.out.Write(own) })
}
