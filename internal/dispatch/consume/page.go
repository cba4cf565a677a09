package consume

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"example.com/catena/internal/base/protocol/cluster"
)

// pageWait is how long a page keeps its records back for more. The next page asks anew, so a shard that needs longer is in none.
const pageWait = 2 * time.Second

type pageKey struct{}

// ForOnePage returns a context for Open. Once that consumer has given records, Next says why it should not be waited for any more.
func ForOnePage(ctx context.Context) context.Context { return context.WithValue(ctx, pageKey{}, true) }

var errPageTime = errors.New("the page has ended before it could catch up")

// endOfPage returns nil while waiting may still bring the page something.
func (c *Consumer[T]) endOfPage(now time.Time) error {
	if c.gaveAt.IsZero() {
		return nil
	}
	var end error
	late := now.Sub(c.gaveAt) >= pageWait
	if late {
		end = Unavailable{errPageTime}
	}
	for _, p := range c.parts {
		switch {
		case !p.confirmed && (late || c.isDown(p)):
			end = Unavailable{fmt.Errorf("the page lacks shard %d, which has not served its change feed", p.Shard)}
		case !late && (!p.confirmed || p.behind):
			return nil
		}
	}
	return end
}

// isDown reports whether a part's last poll has failed, or the map shows that its chain cannot confirm one.
func (c *Consumer[T]) isDown(p *part) bool {
	to := c.routeOf(p)
	if _, failed := c.resting[to]; failed || to.address == "" {
		return true
	}
	return slices.ContainsFunc(c.chart.Shards[p.Shard].Members, func(m cluster.Member) bool {
		return m.Role == cluster.Full && c.chart.Nodes[m.Node].State == cluster.NodeDown
	})
}
