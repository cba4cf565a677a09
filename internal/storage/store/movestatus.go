package store

import (
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/storage/move"
)

// MoveStatus is what a head knows of its shard's ranges and moves.
type MoveStatus struct {
	// Ranges is the range table, as of the last entry applied.
	Ranges cluster.RangeTable `json:"ranges,omitempty"`
	// Sending is the range that the shard is handing over, with its target. Receiving is the one that it is being given, with its source.
	Sending   *cluster.Ownership `json:"sending,omitempty"`
	Receiving *cluster.Ownership `json:"receiving,omitempty"`
	// Sent is the bytes that the target has confirmed.
	Sent int64 `json:"sent,omitzero"`
	// Obstacle says what the move waits for, or why the last was given up.
	Obstacle string `json:"obstacle,omitempty"`
	// Erasing says that the shard has rows of ranges that are not its own.
	Erasing bool `json:"erasing,omitzero"`
	// Keeping says that it has met one which it does not erase before an operator has discarded it.
	Keeping bool `json:"keeping,omitzero"`
	// Surveying says that it is comparing its ranges with the others'. Awaited are those that have not answered.
	Surveying bool              `json:"surveying,omitzero"`
	Awaited   []cluster.ShardID `json:"awaited,omitempty"`
	// TellsAccess is false from a head of release 0.6.0, which leaves Access out.
	TellsAccess bool           `json:"tells_access,omitzero"`
	Access      cluster.Access `json:"access,omitempty"`
}

// MoveStatus is for a head.
func (s *Shard) MoveStatus() MoveStatus {
	v, state := &s.mover, &s.applied.Moves
	status := MoveStatus{Ranges: s.applied.Ranges, Obstacle: v.abandoned, Erasing: len(state.Litter) > 0, Surveying: v.adopt || s.inDoubt(&s.applied)}
	status.TellsAccess, status.Access, status.Keeping = true, s.Access(), v.metKeptRow && len(s.erasable(&s.applied)) == 0
	if in := state.In; in != nil {
		status.Receiving = &cluster.Ownership{HashRange: in.HashRange, Shard: in.From}
	}
	if out := s.mover.departure(); out != nil {
		status.Sending = &cluster.Ownership{HashRange: out.HashRange, Shard: out.To}
	} else if w := v.sending; w != nil {
		status.Sending, status.Sent, status.Obstacle = &cluster.Ownership{HashRange: w.HashRange, Shard: w.To}, w.sent, w.refusal
		if w.refusal == "" && !s.mover.mayChangeRanges() {
			status.Obstacle = "the membership service has yet to record the move"
		}
	}
	if v.survey != nil {
		status.Awaited = v.survey.Awaited()
	}
	return status
}

// departure returns the release that the target may lack, whether or not it is applied.
func (v *mover) departure() *move.Message {
	if v.shard.applied.Moves.Out == nil && v.shard.overlay.Unapplied() > 0 {
		return v.shard.overlay.Meta.Moves.Out
	}
	return v.shard.applied.Moves.Out
}

// Spell returns what a leading head must report of its moves, or zero.
func (s *Shard) Spell() cluster.Spell {
	v, state := &s.mover, &s.applied.Moves
	moving := v.sending != nil || v.offered != nil || v.adopt || state.In != nil || state.Out != nil ||
		s.spell.Moving() && v.decidedAt > s.applied.Position.Seq
	if moving != s.spell.Moving() {
		s.spell++
	}
	if !moving && !s.spellKnown {
		return 0
	}
	if s.spell == 0 {
		s.spell = 2
	}
	return s.spell
}

// mayChangeRanges reports whether the service has recorded the present spell, and so would notice a loss in it.
func (v *mover) mayChangeRanges() bool {
	return v.shard.spell.Moving() && v.shard.spell == v.shard.recordedSpell
}
