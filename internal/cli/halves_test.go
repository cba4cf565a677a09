package cli

import (
	"testing"

	"example.com/catena"
)

func TestAPartThatWasAppliedTwiceMakesItsCommitUneven(t *testing.T) {
	found := uneven{}
	for i, partition := range []string{"guest", "home", "guest"} {
		found.add(&catena.Transaction{ID: catena.NamedID("order"), Partition: partition, Partitions: []string{"home", "guest"}})
		if even := i == 1; (len(found) == 0) != even {
			t.Errorf("after %d parts, %d commits are uneven", i+1, len(found))
		}
	}
}
