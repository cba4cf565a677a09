package replica

import "testing"

func TestJoinersTakeTurnsToCatchUp(t *testing.T) {
	set := &Set{catchUpSlots: make(chan struct{}, 1)}
	first, second := &replica{set: set}, &replica{set: set}
	for _, r := range []*replica{first, second} {
		r.inbox.woken = make(chan struct{}, 1)
	}
	if !first.mayCatchUp(2*catchUpSlice) || first.mayCatchUp(1) || second.mayCatchUp(1) {
		t.Fatal("want one entry of any size applied, and then none by either replica")
	}
	for _, r := range []*replica{first, second} {
		r.endCatchUp()
		<-r.inbox.woken
	}
	if !second.mayCatchUp(1) || !second.mayCatchUp(2) || first.mayCatchUp(1) {
		t.Fatal("the slot did not pass to the second replica")
	}
}
