package node

import (
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/storage/store/record"
)

// samplePartitions is how many are taken from each database. A few dozen nearly always leave one number.
const samplePartitions = 256

// deduceShardCounts is for a folder of release 0.2.0, which does not store the number of shards. A rebuild of the
// membership service checks the operator's number against the result. Whatever cannot be read only leaves more numbers.
func (n *node) deduceShardCounts() (counts cluster.ShardCounts) {
	if b := n.folder.Binding(); b.Cluster == "" || b.Settings != (cluster.Settings{}) {
		return counts
	}
	for _, shard := range n.log.Shards() {
		var partitions [][]byte
		if db := n.replicas.Store(shard); db != nil {
			partitions = db.SomePartitions(samplePartitions)
		}
		if _, spans := n.log.Shard(shard).Held(); len(spans) > 0 {
			entries, _ := n.readLog(shard, spans[0])
			for _, e := range entries {
				partitions = append(partitions, record.PartitionsIn(e.Payload)...)
			}
		}
		for _, partition := range partitions {
			counts = counts.And(cluster.ShardCountsFor(partition, shard))
		}
	}
	return counts
}
