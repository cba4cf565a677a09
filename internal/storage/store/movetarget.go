package store

import (
	"fmt"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/storage/move"
	"example.com/catena/internal/storage/store/record"
)

func (x *moveExecution) hearAsTarget(step *record.Move) {
	m, in := &step.Message, x.overlay.Meta.Moves.In
	switch {
	case m.Verb == move.Offer && in != nil && in.Nonce == m.Nonce:
		x.mover.have.due = 0
	case m.Verb == move.Offer:
		x.mover.offered = m.Clone()
	case m.Verb == move.Piece && !in.IsAbout(m):
		x.post(m.Answer(move.Lacking), true)
	case m.Verb == move.Piece && m.Count != in.Count:
		x.mover.have.due = 0
	case m.Verb == move.Piece && x.checkRoomForCopy() != nil:
		x.refuse(m, x.checkRoomForCopy())
	case m.Verb == move.Piece && x.reaches(step):
		x.logMove(*m)
		x.mover.have = repeat{}
	case m.Verb == move.Drop && in.IsAbout(m):
		x.logMove(in.Answer(move.Drop))
	case m.Verb == move.Acquire:
		x.hearAcquire(step, in)
	}
}

func (x *moveExecution) refuse(m *move.Message, why error) {
	refusal := m.Answer(move.Refusal)
	refusal.Body = []byte(why.Error())
	x.post(refusal, true)
}

func (x *moveExecution) checkOffer(m *move.Message) error {
	switch state := &x.overlay.Meta; {
	case state.Origin.Frozen:
		return restriction(cluster.Frozen)
	case state.Moves.In != nil:
		return fmt.Errorf("shard %d is being given another range", x.ID)
	case len(x.owners().RangesOf(x.ID, m.HashRange)) > 0:
		return fmt.Errorf("shard %d owns a part of the range", x.ID)
	case cluster.IsOneHash(x.owners().RangesOf(x.ID, cluster.AllHashes)):
		return fmt.Errorf("shard %d isolates a partition", x.ID)
	case state.Moves.HasRowsIn(m.HashRange):
		return fmt.Errorf("shard %d is erasing older rows of the range", x.ID)
	}
	return x.checkRoomForCopy()
}

// checkRoomForCopy leaves the room of a low disk to the clients' writes.
func (x *moveExecution) checkRoomForCopy() error {
	if short := x.now.Shortage; short.State >= cluster.DiskLow {
		return fmt.Errorf("the disk of node %s is %v; add space or a node", short.Node, short.State)
	}
	return nil
}

// hearAcquire is stopped by no freeze and no full disk, since the range has no owner.
func (x *moveExecution) hearAcquire(step *record.Move, in *move.Message) {
	m := &step.Message
	answer := m.Answer(move.Acquired)
	switch {
	case x.latestWord(m.HashRange) > m.Version:
	case in.IsAbout(m) && in.Count == m.Count:
		if !x.reaches(step) {
			return
		}
		x.logMove(*m)
	default:
		// A forced recovery has taken pieces or the whole copy.
		if in.IsAbout(m) {
			x.logMove(in.Answer(move.Drop))
		}
		answer.Verb, answer.Version = move.Lacking, x.nextVersion()
	}
	x.post(answer, x.payload == nil)
}

func (x *moveExecution) tendArrival() {
	if offer := x.mover.offered; offer != nil {
		// The range has no owner while an Acquire waits, so its versions are provided for now.
		acquire := record.Move{Message: *offer}
		acquire.Verb = move.Acquire
		if err := x.checkOffer(offer); err != nil {
			x.refuse(offer, err)
			x.mover.offered = nil
		} else if x.reaches(&acquire) && x.mover.mayChangeRanges() {
			x.logMove(*offer)
			x.mover.offered, x.mover.have = nil, repeat{}
		}
	}
	if in := x.overlay.Meta.Moves.In; in != nil {
		x.postIfDue(&x.mover.have, in.Answer(move.Have))
	}
}
