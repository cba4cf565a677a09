package backup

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

// finalErr marks an error that no further attempt can mend.
func finalErr(err error) error { return final{err} }

// wasMarkedFinal reports whether Final has marked the error or one that it wraps.
func wasMarkedFinal(err error) bool { return errors.As(err, new(final)) }

// gaveUp marks an error that has been retried for long enough, so that no outer call retries it.
func gaveUp(err error) error { return outOfPatience{err} }

// outOfPatience is an error that has been retried for long enough, although it may still pass.
type outOfPatience struct{ error }

func (o outOfPatience) Unwrap() error { return o.error }

func isLasting(err error) bool {
	return wasMarkedFinal(err) || target.Lasting(err) || !admin.Passing(err)
}

func isFinal(err error) bool { return isLasting(err) || errors.As(err, new(outOfPatience)) }

// retry repeats attempt until it succeeds, fails for good, or has failed for longer than patience.
func retry(ctx context.Context, patience time.Duration, attempt func() error) error {
	var deadline time.Time
	for pause := 20 * time.Millisecond; ; pause = min(2*pause, time.Second) {
		err := attempt()
		if deadline.IsZero() {
			deadline = time.Now().Add(patience)
		}
		if err == nil || isFinal(err) || time.Now().After(deadline) {
			return err
		}
		// The random part keeps two backups from spoiling each other's cuts again and again.
		if !sleep.For(ctx, pause+rand.N(pause)) {
			return context.Cause(ctx)
		}
	}
}
