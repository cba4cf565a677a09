package outside

import (
	"fmt"
	"testing"

	"example.com/catena"
	"example.com/catena/internal/check/testcluster"
	"example.com/catena/internal/cli/launch"
	"example.com/catena/internal/storage/store/engine"
)

func TestReadsOfManyTablesCannotUseUpOpenFiles(t *testing.T) {
	const shards, layers = 12, 20
	r := start(t, testcluster.Options{Settings: launch.Settings{Nodes: 3, Shards: shards}, Prepare: limitFiles})
	client, heads := r.client(r.Address()), r.heads(patience)
	partitions := testcluster.PartitionsByShard("p", shards)
	// Each cut makes the heads write a table, and each scan reads all of a shard's.
	for layer := range layers {
		for _, partition := range partitions {
			_, err := client.Commit(r.ctx, catena.NewTxn(partition).Put(fmt.Sprint("a", layer), nil).Put(fmt.Sprint("z", layer), nil))
			must(t, err)
		}
		cut, err := heads.Cut(r.ctx, heads.AllShards())
		must(t, err)
		for _, part := range cut.Parts {
			must(t, part.Scan(r.ctx, engine.Selection{}, func([]byte) error { return nil }))
		}
	}
	r.crowd(idleHTTPConnection, r.Nodes())
	r.crowd(silentConnection, r.Nodes())
	r.writeEveryShard(client)
	r.run(r.Address(), "verify")
	r.expectService()
}
