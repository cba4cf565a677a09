package testcluster

import (
	"context"
	"fmt"
	"testing"
	"time"

	"example.com/catena/internal/admin"
	"example.com/catena/internal/base/sleep"
)

// Await asks until holds says yes, and fails the test if ctx ends first.
func Await(ctx context.Context, t testing.TB, what string, holds func() bool) {
	t.Helper()
	for pause := 5 * time.Millisecond; !holds(); pause = min(pause+time.Millisecond, 50*time.Millisecond) {
		if !sleep.For(ctx, pause) {
			t.Fatalf("waited in vain until %s", what)
		}
	}
}

// AwaitWithin is Await with a limit of its own, and so also works in a cleanup. The limit ends a test that hangs, and is no measure of speed.
func AwaitWithin(t testing.TB, patience time.Duration, what string, holds func() bool) {
	t.Helper()
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	Await(ctx, t, what, holds)
}

// AwaitStatus returns the first status of which holds says yes, and fails the test if ctx ends first.
// That status may be a stale one, unless holds asks for Current.
func (c *Cluster) AwaitStatus(ctx context.Context, t testing.TB, what string, holds func(*admin.Status) bool) *admin.Status {
	t.Helper()
	status, err := c.Wait(ctx, func(s *admin.Status) error {
		if !holds(s) {
			return fmt.Errorf("it is not so that %s: %s", what, s.Problem)
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	return status
}
