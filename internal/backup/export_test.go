package backup

import (
	"context"
	"time"
)

// Hold takes only the first half of a cut, and returns the second.
func (c *Cluster) Hold(ctx context.Context, limit time.Duration) (finish func() error, _ error) {
	cut := &Cut{Parts: make([]*Part, c.Settings.Shards)}
	ask := func(k kind) error { return cut.askAll(ctx, k, time.Minute, func(*Part, []byte) error { return nil }) }
	if err := c.dial(ctx, cut, c.AllShards(), limit); err != nil {
		return nil, err
	}
	return func() error {
		defer cut.Close()
		return ask(kindCut)
	}, ask(kindHold)
}
