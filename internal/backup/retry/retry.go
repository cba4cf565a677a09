package retry

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"example.com/catena/internal/admin"
	"example.com/catena/internal/backup/target"
	"example.com/catena/internal/base/sleep"
)

// final is an error that no further attempt can mend.
type final struct{ error }

func (f final) Unwrap() error { return f.error }

// Final marks an error that no further attempt can mend.
func Final(err error) error { return final{err} }

// IsMarkedFinal reports whether Final has marked the error or one that it wraps.
func IsMarkedFinal(err error) bool { return errors.As(err, new(final)) }

// OutOfPatience marks an error that has been retried for long enough, so that no outer call retries it.
func OutOfPatience(err error) error { return outOfPatience{err} }

// outOfPatience is an error that has been retried for long enough, although it may still pass.
type outOfPatience struct{ error }

func (o outOfPatience) Unwrap() error { return o.error }

// IsLasting reports whether waiting would not mend an error.
func IsLasting(err error) bool {
	return IsMarkedFinal(err) || target.Lasting(err) || !admin.Passing(err)
}

// IsFinal reports whether Do gives up on an error at once.
func IsFinal(err error) bool { return IsLasting(err) || errors.As(err, new(outOfPatience)) }

// Do repeats attempt until it succeeds, fails for good, or has failed for longer than patience.
func Do(ctx context.Context, patience time.Duration, attempt func() error) error {
	var deadline time.Time
	for pause := 20 * time.Millisecond; ; pause = min(2*pause, time.Second) {
		err := attempt()
		if deadline.IsZero() {
			deadline = time.Now().Add(patience)
		}
		if err == nil || IsFinal(err) || time.Now().After(deadline) {
			return err
		}
		// The random part keeps two backups from spoiling each other's cuts again and again.
		if !sleep.For(ctx, pause+rand.N(pause)) {
			return context.Cause(ctx)
		}
	}
}
