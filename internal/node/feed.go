package node

import (
	"fmt"
	"time"

	"example.com/catena/internal/admin/monitor"
	"example.com/catena/internal/base/protocol/changes"
	"example.com/catena/internal/replication/feedserver"
)

func (n *node) collectFeed(s monitor.Scrape, server *feedserver.Server) {
	s.Gauge("feed_polls", "Polls of the change feed that are in progress.", float64(server.Polls.Load()))
	s.Counter("feed_records_sent_total", "Transactions and parts of snapshots that were sent to consumers.", float64(server.Records.Load()))
	s.Counter("feed_sent_bytes_total", "Bytes of the answers to consumers.", float64(server.Bytes.Load()))
	for status := changes.Off; status <= changes.Rewound; status++ {
		s.Counter("feed_refusals_total", "Times that a consumer could not go on in a shard.", float64(server.Pages[status].Load()), "reason", status.String())
	}
	for _, r := range n.replicas.Readings() {
		db := n.replicas.Store(r.Shard)
		if db == nil {
			continue
		}
		reach, shard, age := db.FeedReach(), fmt.Sprint(r.Shard), time.Duration(0)
		if reach.On() {
			age = time.Since(time.UnixMilli(reach.Since))
		}
		s.Gauge("shard_feed_keep_seconds", "For how long the shard is to keep its changes.", reach.Keep.Seconds(), "shard", shard)
		s.Gauge("shard_feed_reach_seconds", "How far back the shard has every change.", age.Seconds(), "shard", shard)
		s.Gauge("shard_feed_bytes", "Space that the shard's changes take, with their large values.", float64(reach.Bytes+reach.ValueBytes), "shard", shard)
	}
}
