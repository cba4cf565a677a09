package sim

import "testing"

func TestANodeThatMissesAPinBeforeThePlacementStoresTheLevelThatItKnows(t *testing.T) {
	t.Parallel()
	if err := Run(Options{Seed: 41126045}).Err; err != nil {
		t.Fatal(err)
	}
}
