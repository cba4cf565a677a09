// Package parallel runs numbered tasks side by side.
package parallel

import (
	"cmp"
	"context"

	"golang.org/x/sync/errgroup"
)

// Do runs do for 0 to n-1, at most limit at once, until one fails.
func Do(ctx context.Context, n, limit int, do func(ctx context.Context, i int) error) error {
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(limit)
	for i := 0; i < n && groupCtx.Err() == nil; i++ {
		group.Go(func() error { return do(groupCtx, i) })
	}
	err := group.Wait()
	return cmp.Or(context.Cause(ctx), err)
}
