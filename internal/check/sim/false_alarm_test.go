package sim

import "testing"

func TestTwoRecoveriesInARowRaiseNoFalseAlarm(t *testing.T) {
	t.Parallel()
	if err := Run(Options{Seed: 34000261}).Err; err != nil {
		t.Fatal(err)
	}
}
