package replica

import (
	"bytes"
	"context"
	"slices"

	"example.com/catena/internal/base/net/transport"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/storage/cross"
	"example.com/catena/internal/storage/move"
	"example.com/catena/internal/storage/store"
)

// moves is what a head has for the next entry of its moves.
type moves struct {
	heard      [][]byte
	heardBytes int
	ticked     bool
	// hadTurn says that the last entry was one of those. The next is then for calls.
	hadTurn bool
	// made has the positions of those that may still be in flight.
	made []cluster.Position
}

// hear loses a letter if a whole frame's worth is waiting.
func (m *moves) hear(letter []byte) {
	if m.heardBytes < transport.MaxFrame {
		m.heard, m.heardBytes = append(m.heard, bytes.Clone(letter)), m.heardBytes+len(letter)
	}
}

// proposeMove makes an entry for the shard's moves, and reports whether it has.
func (r *replica) proposeMove(shortage store.Shortage) bool {
	m := &r.writes.moves
	if len(m.heard) == 0 && !r.store.Moving(m.ticked) {
		m.ticked, m.hadTurn = false, false
		return false
	}
	// Letters that are repeated would otherwise pile entries onto a chain that is stuck.
	flying := r.writes.proposed
	m.made = slices.DeleteFunc(m.made, func(at cluster.Position) bool { return len(flying) == 0 || at.Compare(flying[0].at) < 0 })
	if len(m.made) >= 2*eagerEntries {
		return false
	}
	if r.more = true; m.hadTurn {
		m.hadTurn = false
		return false
	}
	now := r.beginEntry(shortage)
	now.Heard = m.heard
	entry := r.store.ExecuteMove(now)
	if *m = (moves{hadTurn: entry.Made(), made: m.made}); entry.Made() {
		m.made = append(m.made, now.At)
		r.logProposal(entry, proposal{moves: entry.Letters})
	}
	return entry.Made()
}

// MoveOrder is an operator's word to a head. The zero value only asks for its status.
type MoveOrder struct {
	// Begin is a range to hand over, and the shard that is to have it.
	Begin *cluster.Ownership `json:"begin,omitempty"`
	// Cancel gives up the shard's move, unless it has released the range.
	Cancel bool `json:"cancel,omitzero"`
	// OpenLost is store.Shard.OpenLostRanges.
	OpenLost bool `json:"open_lost,omitzero"`
}

// OrderMove gives an order to a shard that this node leads. The status is of a state that has committed since the call.
// If the head turns the order down, the status has the reason as its obstacle.
func (s *Set) OrderMove(ctx context.Context, shard cluster.ShardID, order MoveOrder) (store.MoveStatus, error) {
	var status store.MoveStatus
	err := s.asHead(ctx, shard, func(r *replica, done func(error)) {
		var refusal error
		switch {
		case order.Cancel:
			r.store.CancelMove()
		case order.OpenLost:
			r.store.OpenLostRanges()
		case order.Begin != nil:
			refusal = r.store.BeginMove(order.Begin.HashRange, order.Begin.Shard)
		}
		r.proposeRecord(nil, func(err error) {
			if err == nil {
				if status = r.store.MoveStatus(); refusal != nil {
					status.Obstacle = refusal.Error()
				}
			}
			done(err)
		})
	})
	if err != nil {
		return store.MoveStatus{}, err
	}
	return status, nil
}

func (r *replica) postMoves(letters []move.Letter) {
	for i := 0; i < len(letters) && r.set.ConfigOf != nil; i++ {
		r.postTo(r.set.ConfigOf(letters[i].To), &cross.Letter{Body: letters[i].Body, Repeated: letters[i].Repeated})
	}
}
