package backup

import (
	"errors"
	"testing"

	"example.com/catena/internal/base/changes"
	"example.com/catena/internal/base/cluster"
)

// AwaitLeap returns once a partition's shard has logged that its time is ahead.
func AwaitLeap(t *testing.T, c *Cluster, partition string) {
	hash := cluster.HashOf(partition)
	place := changes.Place{HashRange: hash.Alone(), Shard: c.owners().Locate(hash), Stage: changes.Starting}
	succeed(t, c.persist(t.Context(), func() error {
		address, err := c.head(place.Shard)
		if err != nil {
			return err
		}
		result, err := c.runJob(t.Context(), address, &job{Gather: &gatherJob{Format: archiveFormat, Places: []changes.Place{place}, Probe: true}}, new([]byte))
		if err == nil && result.Gathered.Reads[0].Leap.Until == 0 {
			return errors.New("the shard knows of no leap")
		}
		return err
	}))
}
