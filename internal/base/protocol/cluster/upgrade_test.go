package cluster

import "testing"

func TestALossAfterTheUpgradeOfARebuiltClusterLeavesAGap(t *testing.T) {
	origin := Binding{Generation: 1}.FirstEpoch()
	era := Era(0).Next(origin)
	// Release 0.4.0 skipped a gap for each era, and stored the epoch itself.
	upgraded := Issuer{Era: era, Epoch: 2}.Resume(Issuer{Era: era, Epoch: origin + 1}, era.rank()*VersionGap, 0)
	emptied := Issuer{Era: era.Next(origin + 3), Epoch: 4}.Resume(Issuer{}, 0, 0)
	if emptied < upgraded+VersionGap/2 {
		t.Errorf("the lost history went on from %d, and the new one from %d", upgraded, emptied)
	}
}
