package restore

import (
	"errors"
	"testing"

	"example.com/catena/internal/backup/control"
	"example.com/catena/internal/backup/format"
	"example.com/catena/internal/backup/protocol"
	"example.com/catena/internal/base/protocol/changes"
	"example.com/catena/internal/base/protocol/cluster"
)

// AwaitLeap returns once a partition's shard has logged that its time is ahead.
func AwaitLeap(t *testing.T, c *control.Cluster, partition string) {
	hash := cluster.HashOf(partition)
	place := changes.Place{HashRange: hash.Alone(), Shard: c.Owners().Locate(hash), Stage: changes.Starting}
	succeed(t, c.Persist(t.Context(), func() error {
		address, err := c.Head(place.Shard)
		if err != nil {
			return err
		}
		result, err := c.RunJob(t.Context(), address, &protocol.Job{Gather: &protocol.GatherJob{Format: format.ArchiveFormat, Places: []changes.Place{place}, Probe: true}}, new([]byte))
		if err == nil && result.Gathered.Reads[0].Leap.Until == 0 {
			return errors.New("the shard knows of no leap")
		}
		return err
	}))
}
