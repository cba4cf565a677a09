package sim

import (
	"testing"

	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/storage/txn/plain"
)

func TestAReadOnAnExhaustedDiskMustFitAWholeStateSinceItsArrival(t *testing.T) {
	request := &wire.Request{Kind: wire.KindRead, Partition: []byte("home")}
	b := ops(get(mint))
	b.in(request, []byte("guest"), ops(get(mint)))
	b.encodeInto(request)
	stateOf := func(home, guest int64) map[string]plain.Partition {
		return map[string]plain.Partition{
			"home": {string(mint): {Kind: wire.Counter, Counter: home}}, "guest": {string(mint): {Kind: wire.Counter, Counter: guest}},
		}
	}
	s := newSerial()
	for n := range int64(3) {
		s.set(stateOf(n, n))
	}
	s.exhaustedRuns = 1
	for _, c := range []struct {
		name        string
		home, guest int64
		arrival     attempt
		fits        bool
	}{
		{"the state at its arrival", 1, 1, attempt{changes: 2}, true},
		{"an older state", 0, 0, attempt{changes: 2}, false},
		{"the home's half of a commit", 2, 1, attempt{changes: 2}, false},
		{"the guest's half of a commit", 1, 2, attempt{changes: 2}, false},
		{"no exhausted disk since", 1, 1, attempt{changes: 2, exhaustedRuns: 1}, false},
	} {
		seen := newSerial()
		seen.set(stateOf(c.home, c.guest))
		if s.fitsEarlier(step{request: request, reply: seen.read(request, 1), read: &c.arrival}) != c.fits {
			t.Errorf("%s: fits is not %v", c.name, c.fits)
		}
	}
}
