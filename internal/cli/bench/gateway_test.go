package bench

import (
	"testing"

	"example.com/catena"
	"example.com/catena/internal/gateway"
)

func TestAFailureReadsTheSameThroughAGateway(t *testing.T) {
	for _, want := range []*catena.Error{
		{Outcome: catena.Retryable, Reason: catena.ReasonOverloaded, Op: -1, Message: "no room"},
		{Outcome: catena.Refused, Reason: catena.ReasonBelowFloor, Key: "gold"},
		{Outcome: catena.TooOld, Op: -1},
	} {
		got := new(trade).failed(gateway.CommitResponse(catena.Result{}, want))
		if got.Error() != want.Error() || catena.OutcomeOf(got) != want.Outcome {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}
