package gateway

import (
	"testing"

	"example.com/catena/api"
)

func TestAStreamOfSmallCallsOpensWhileLargeOnesHaveAllTheirMemory(t *testing.T) {
	n := newTestNode(t, floor)
	others := n.memory.GatewayLarge.Lease()
	others.Set(n.memory.GatewayLarge.Free())
	s, err := n.stub(nil).Stream(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _, _ = s.CloseRequest(), s.CloseResponse() }()
	_ = s.Send(&api.Calls{Calls: []*api.Call{patientSave(sound, 1)}})
	if got, err := s.Receive(); err != nil || got.GetAnswers()[0].GetApplied() == nil {
		t.Fatalf("got %v, %v", got, err)
	}
}
