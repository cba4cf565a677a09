package group

import (
	"context"
	"time"

	"example.com/catena/internal/base/sleep"
)

const exerciseEvery = 5 * time.Second

// ExerciseDisks has an idle group log an entry now and then, while this member leads. Only a write shows that a member's disk
// has hung, and that must be known before an operator stops another member. It returns when ctx ends.
func (g *Group) ExerciseDisks(ctx context.Context) error {
	for last := g.disk.standing().Last; sleep.For(ctx, exerciseEvery); last = g.disk.standing().Last {
		if g.disk.standing().Last == last {
			committing, cancel := context.WithTimeout(ctx, exerciseEvery)
			// A follower is refused, and a member that cannot log the entry says so itself.
			_ = g.commitFreshEntry(committing)
			cancel()
		}
	}
	return ctx.Err()
}
