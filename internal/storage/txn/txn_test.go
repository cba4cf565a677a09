package txn

import (
	"errors"
	"maps"
	"math"
	"slices"
	"testing"

	"example.com/catena/internal/base/protocol/wire"
)

// The store's property test compares the executor with a model. These cases pin down the rules.

type mapState map[string]wire.Value

var errBroken = errors.New("broken")

func (m mapState) Get(key []byte, _ bool, v *wire.Value) error {
	if *v = m[string(key)]; string(key) == "broken" {
		return errBroken
	}
	return nil
}

func (m mapState) Scan(start, end []byte, _ bool, _ int64, visit func([]byte, *wire.Value) bool) error {
	for _, key := range slices.Sorted(maps.Keys(m)) {
		if v := m[key]; key >= string(start) && wire.Before([]byte(key), end) && !visit([]byte(key), &v) {
			break
		}
	}
	return nil
}

var state = mapState{
	"gold": {Kind: wire.Counter, Version: 3, Counter: 10},
	"name": {Kind: wire.Bytes, Version: 4, Bytes: []byte("ann")},
}

func op(code wire.OpCode, key, value string, n int64) wire.Op {
	return wire.Op{Code: code, Key: []byte(key), Value: []byte(value), N: n, Min: 0, Max: 100}
}

func TestLastOperationIsRefused(t *testing.T) {
	for name, c := range map[string]struct {
		want wire.Reason
		ops  []wire.Op
	}{
		"floor after an earlier add":  {wire.ReasonBelowFloor, []wire.Op{op(wire.OpAdd, "gold", "", -6), op(wire.OpAdd, "gold", "", -6)}},
		"missing counter is zero":     {wire.ReasonBelowFloor, []wire.Op{op(wire.OpAtMost, "x", "", 0), op(wire.OpAtLeast, "x", "", 1)}},
		"ceiling":                     {wire.ReasonAboveCeiling, []wire.Op{op(wire.OpAdd, "gold", "", 91)}},
		"overflow":                    {wire.ReasonOverflow, []wire.Op{op(wire.OpAdd, "gold", "", math.MaxInt64)}},
		"add to bytes":                {wire.ReasonWrongKind, []wire.Op{op(wire.OpAdd, "name", "", 1)}},
		"value of a counter":          {wire.ReasonWrongKind, []wire.Op{op(wire.OpValueIs, "gold", "10", 0)}},
		"move onto itself":            {wire.ReasonExists, []wire.Op{op(wire.OpMove, "name", "name", 0)}},
		"move twice":                  {wire.ReasonMissing, []wire.Op{op(wire.OpMove, "name", "a", 0), op(wire.OpMove, "name", "b", 0)}},
		"deleted by prefix":           {wire.ReasonMissing, []wire.Op{op(wire.OpPut, "ga", "", 0), op(wire.OpDeletePrefix, "g", "", 0), op(wire.OpExists, "ga", "", 0)}},
		"own write has a new version": {wire.ReasonVersionDiffers, []wire.Op{op(wire.OpAdd, "gold", "", 0), op(wire.OpVersionIs, "gold", "", 3)}},
		"own write changes a range":   {wire.ReasonRangeChanged, []wire.Op{op(wire.OpRangeIs, "x", "", 0), op(wire.OpPut, "y", "", 0), op(wire.OpRangeIs, "x", "", 0)}},
	} {
		r, err := new(Executor).Commit(state, nil, c.ops, 5)
		if o := r.Outcome; err != nil || o.Status != wire.Refused || o.Reason != c.want || o.Op != len(c.ops)-1 || len(r.Writes)+len(r.Prefixes) > 0 {
			t.Errorf("%s: got %+v and %v", name, r, err)
		}
	}
}

func TestEffectsAreFinalValues(t *testing.T) {
	ops := []wire.Op{op(wire.OpAdd, "gold", "", 5), op(wire.OpMove, "gold", "bank", 0), op(wire.OpDeletePrefix, "g", "", 0), op(wire.OpAdd, "bank", "", 1)}
	r, err := new(Executor).Commit(state, nil, ops, 5)
	if err != nil || r.Outcome.Version != 5 || !slices.Equal(r.Outcome.Counters, []int64{15, 16}) ||
		len(r.Prefixes) != 1 || len(r.Writes) != 1 || string(r.Writes[0].Key) != "bank" || r.Writes[0].Value.Counter != 16 {
		t.Fatalf("got %+v and %v", r, err)
	}
}

func TestFailedGuardIsConflict(t *testing.T) {
	guards := []wire.Op{op(wire.OpVersionIs, "gold", "", 3), op(wire.OpVersionIs, "name", "", 3)}
	if r, err := new(Executor).Commit(state, guards, nil, 5); err != nil || r.Outcome.Status != wire.Conflict || r.Outcome.Op != 1 {
		t.Fatalf("got %+v and %v", r, err)
	}
}

func TestStateErrorEndsTheCall(t *testing.T) {
	if _, err := new(Executor).Commit(state, nil, []wire.Op{op(wire.OpMove, "name", "broken", 0)}, 5); !errors.Is(err, errBroken) {
		t.Fatal(err)
	}
}
