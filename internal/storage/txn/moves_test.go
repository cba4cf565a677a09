package txn

import (
	"bytes"
	"errors"
	"fmt"
	"testing"

	"example.com/catena/internal/base/protocol/wire"
)

// meteredState gives bytes only when they are asked for, and counts them.
type meteredState struct {
	mapState
	read int
}

func (m *meteredState) Get(key []byte, content bool, v *wire.Value) error {
	if *v = m.mapState[string(key)]; !content {
		v.Bytes = nil
	}
	m.read += len(v.Bytes)
	return nil
}

const saveSize = 1 << 20

// manySaves has the keys a0, a1 and so on, and the moves that rename them to b0, b1 and so on.
func manySaves() (saves *meteredState, moves []wire.Op) {
	saves = &meteredState{mapState: mapState{}}
	for i := range 40 {
		saves.mapState[fmt.Sprint("a", i)] = wire.Value{Kind: wire.Bytes, Version: 1, Bytes: bytes.Repeat([]byte{byte(i)}, saveSize)}
		moves = append(moves, op(wire.OpMove, fmt.Sprint("a", i), fmt.Sprint("b", i), 0))
	}
	return saves, moves
}

func TestACommitThatMovesTooMuchReadsLittleMoreThanTheLimit(t *testing.T) {
	saves, moves := manySaves()
	if _, err := new(Executor).Commit(saves, nil, moves, 2); !errors.Is(err, ErrEffectsTooLarge) || saves.read > MaxEffects+saveSize {
		t.Errorf("the commit has read %d MiB, and got %v", saves.read>>20, err)
	}
}

// The store reserves a result's size.
func TestARefusedCommitHasNoSize(t *testing.T) {
	saves, moves := manySaves()
	e := new(Executor)
	if r, err := e.Commit(saves, nil, moves[:1], 2); err != nil || r.Size < saveSize {
		t.Fatalf("the move got %+v and %v", r.Outcome, err)
	}
	if r, err := e.Commit(saves, nil, []wire.Op{op(wire.OpExists, "none", "", 0)}, 3); err != nil || r.Size != 0 {
		t.Errorf("the refused commit has size %d, and got %v", r.Size, err)
	}
}

func TestOnlyTheMovedValuesThatRemainCount(t *testing.T) {
	saves, moves := manySaves()
	seventh, eighth := saves.mapState["a7"].Bytes, saves.mapState["a8"].Bytes
	moves = append(moves,
		op(wire.OpPut, "a7", "new", 0), op(wire.OpMove, "b7", "c", 0), op(wire.OpValueIs, "c", string(seventh), 0),
		op(wire.OpMove, "b8", "a9", 0), op(wire.OpMove, "b9", "d", 0), op(wire.OpPut, "d", "over", 0), op(wire.OpDeletePrefix, "b", "", 0))
	r, err := new(Executor).Commit(saves, nil, moves, 2)
	if err != nil || r.Outcome.Status != wire.Applied {
		t.Fatalf("the commit got %+v and %v", r, err)
	}
	want := map[string][]byte{"a7": []byte("new"), "c": seventh, "a9": eighth, "d": []byte("over")}
	for _, w := range r.Writes {
		if !bytes.Equal(w.Value.Bytes, want[string(w.Key)]) {
			t.Errorf("%s has %d bytes, beginning with %.4q", w.Key, len(w.Value.Bytes), w.Value.Bytes)
		}
		delete(want, string(w.Key))
	}
	if len(want) > 0 {
		t.Errorf("%d keys are not written", len(want))
	}
}
