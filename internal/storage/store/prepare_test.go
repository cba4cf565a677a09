package store

import (
	"slices"
	"testing"

	"example.com/catena/internal/base/protocol/wire"
)

func TestTheGuestsOperationsBoundHowManyCallsAreDecodedAtOnce(t *testing.T) {
	ops := slices.Repeat([]wire.Op{in("guest", wire.Op{Code: wire.OpGet, Key: []byte("k")})}, 1000)
	request := readOf(ops...)
	request.Spans, request.Queued = true, true
	var w scratch
	newOffice(t).prepare(&w, slices.Repeat([]Call{{Request: request.Append(nil)}}, 50), false)
	if check(t, w.requests[0].err); len(w.ops) > 2*len(ops) {
		t.Errorf("%d operations were decoded at once", len(w.ops))
	}
}
