package control

import (
	"context"
	"errors"
	"net/http"

	"example.com/catena/internal/admin"
	"example.com/catena/internal/backup/format"
	"example.com/catena/internal/backup/protocol"
	"example.com/catena/internal/backup/retry"
	"example.com/catena/internal/base/net/seeds"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/release"
	"example.com/catena/internal/storage/store/record"
)

// A cluster cedes its place to a standby by an entry in each shard's log. It then serves no call until an operator takes it back.

// MayCede returns an error unless the cluster's level lets it cede its place to a standby.
func (c *Cluster) MayCede() error {
	return c.Newest().Level.Allows("ceding to a standby", release.Level3)
}

// cessionsIn returns all that the service and those shards know of.
func (c *Cluster) cessionsIn(seen map[cluster.ShardID]record.Origin) (all cluster.Cessions) {
	for _, shard := range c.Newest().Shards {
		all = all.Join(shard.Cessions).Join(seen[shard.ID].Cessions)
	}
	return all
}

// noteCessions gives a shard any that its answer lacks, and then replaces that answer.
func (c *Cluster) noteCessions(ctx context.Context, client *http.Client, shard cluster.ShardID, news cluster.Cessions, answer *protocol.RestoreAnswer) error {
	if answer.Cessions.Covers(news) {
		return nil
	} else if err := c.SwitchShard(ctx, client, shard, record.Switch{Kind: record.NoteCessions, Cessions: news}, answer); err != nil {
		return err
	} else if !answer.Cessions.Covers(news) {
		return errSwitching
	}
	return nil
}

// Cede has every shard note a promotion that has happened. It reports whether the cluster is closed
// then, which it need not be if an operator has taken it back from that promotion.
// Its error is marked final only if the cluster is retired, or its leader says that it cannot cede.
func (c *Cluster) Cede(ctx context.Context, to cluster.Promotion) (ceded bool, _ error) {
	status, err := c.renew(ctx)
	if other, is := errors.AsType[*seeds.Mismatch](err); is && other.Retired {
		return false, retry.Final(err)
	} else if err == nil && status.Current && c.MayCede() != nil {
		// Any other status may be from before an upgrade, and a shard knows its own level.
		return false, retry.Final(c.MayCede())
	}
	// A shard that has yet to hear of a take-back must not be frozen meanwhile.
	news := c.cessionsIn(c.glance(ctx)).Join(cluster.Cessions{{To: to}})
	if !news.Ceded() {
		return false, nil
	}
	c.offerCession(ctx, to)
	err = c.UntilAllKnown(func() (int, error) {
		answers := make([]protocol.RestoreAnswer, c.Shards)
		err := c.EachShard(ctx, func(ctx context.Context, client *http.Client, shard cluster.ShardID) error {
			if err := c.Post(ctx, client, shard, nil, &answers[shard]); err != nil {
				return err
			}
			return c.noteCessions(ctx, client, shard, news, &answers[shard])
		})
		named := 0
		for _, answer := range answers {
			named, news = max(named, answer.Shards), news.Join(answer.Cessions)
		}
		return named, err
	})
	if err == nil {
		err = c.StoreCession(ctx, to)
	}
	return news.Ceded(), err
}

// TakesCessions reports whether the service can be told of a promotion directly. Otherwise it hears of one from the shards.
func (c *Cluster) TakesCessions() bool {
	status := c.Newest()
	return status.Current && status.Level >= release.Level4
}

// offerCession closes even the shards that are down. Only the status tells what has come of it.
func (c *Cluster) offerCession(ctx context.Context, to cluster.Promotion) {
	if c.TakesCessions() && !c.Newest().Shards[0].Cessions.Has(cluster.Cession{To: to}) {
		ctx, cancel := context.WithTimeout(ctx, tellFor)
		defer cancel()
		_ = c.Operator.Call(ctx, admin.CedePath, admin.Request{Promotion: to})
	}
}

// StoreCession returns once the membership service has stored a promotion for every shard.
func (c *Cluster) StoreCession(ctx context.Context, to cluster.Promotion) error {
	c.offerCession(ctx, to)
	return c.awaitStored(ctx, func(s admin.Shard) bool { return s.Cessions.Has(cluster.Cession{To: to}) })
}

// Site returns the addresses of the cluster's nodes and members, by which a promotion can find it later.
func (c *Cluster) Site() format.Site {
	s, status := format.Site{Cluster: c.ID}, c.Newest()
	for _, n := range status.Nodes {
		s.Servers = append(s.Servers, n.Address)
	}
	for _, m := range status.Membership {
		s.Servers = append(s.Servers, m.Address)
	}
	return s
}
