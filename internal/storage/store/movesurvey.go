package store

import (
	"slices"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/storage/move"
	"example.com/catena/internal/storage/store/record"
)

// OpenLostRanges has a head take, with no rows, the ranges that were last given to its shard and that no shard has any more.
func (s *Shard) OpenLostRanges() {
	if s.shardCount > 0 && !s.mover.adopt {
		s.mover.adopt, s.mover.survey, s.mover.stirred = true, nil, true
	}
}

// Forfeited is move.State.Forfeited, as of the last entry applied.
func (s *Shard) Forfeited() cluster.RangeTable { return s.applied.Moves.Forfeited }

// KeepsForfeited reports whether an erasure waits for an operator unless it finds no row, as of the last entry applied.
func (s *Shard) KeepsForfeited() bool {
	return len(s.erasable(&s.applied)) < len(s.applied.Moves.Litter)
}

// erasable returns the litter up to the first forfeited range that may have the only copy of acknowledged writes.
func (s *Shard) erasable(state *record.Meta) []cluster.HashRange {
	litter := state.Moves.Litter
	if !state.KeepsForfeits(state.Level) {
		return litter
	}
	for _, o := range state.Moves.Forfeited {
		if i := slices.IndexFunc(litter, o.Overlaps); i >= 0 && o.Since > s.forfeitsSeen {
			litter = litter[:i]
		}
	}
	return litter
}

// hearAsk is for a closed shard too, or two of them would wait for each other.
func (x *moveExecution) hearAsk(m *move.Message) {
	state := &x.overlay.Meta
	// The asker's lost history may have released this copy's range, and an Acquire of that may still come.
	if in := state.Moves.In; in != nil && in.From == m.From && in.Doubt < m.Doubt && !in.IsAbout(m) {
		x.logMove(in.Answer(move.Drop))
	}
	// An asker that is in doubt may have a copy again that it has said it lacks.
	if m.Count > 0 {
		x.mover.query = 0
	}
	table := m.Answer(move.Table)
	table.Version, table.Body = x.nextVersion(), new(state.Moves.StandingOf(state.Ranges, x.now.Issuer)).Append(nil)
	x.post(table, true)
}

func (x *moveExecution) hearTable(m *move.Message) {
	if v := &x.mover; v.survey != nil && v.survey.Take(m) {
		v.ask = repeat{}
	}
}

func (x *moveExecution) tendSurvey() {
	v, state := &x.mover, &x.overlay.Meta
	doubted := x.inDoubt(state)
	if !doubted && !v.adopt || v.adopt && !x.mover.mayChangeRanges() || x.accessIn(state).LacksRestore() || x.doubt == cluster.EndlessDoubt {
		return
	}
	if v.survey == nil {
		v.survey, v.ask = move.NewSurvey(x.ID, x.shardCount, x.random()), repeat{}
	}
	if v.survey.Complete() {
		// The query is random, and the same when the end comes within reach.
		if end := v.survey.End(x.now.Issuer, x.nextVersion(), state.Base(), v.survey.Query); x.reaches(&record.Move{Message: end}) {
			x.conclude(end, doubted)
			v.survey, v.adopt = nil, false
		}
		return
	}
	// It names the one copy that the shard still stands by.
	ask := move.Message{Verb: move.Ask, Query: v.survey.Query}
	if doubted {
		ask.Count = 1
	}
	if out := state.Moves.Out; out != nil {
		ask.Nonce, ask.Number = out.Nonce, out.Number
	}
	var asks []move.Message
	for _, ask.To = range v.survey.Awaited() {
		asks = append(asks, ask)
	}
	x.postIfDue(&v.ask, asks...)
}

// conclude logs a survey's result. A shard that is not in doubt only adopts: its ranges may have moved since the others have answered.
func (x *moveExecution) conclude(end move.Message, doubted bool) {
	v, owners := &x.mover, x.owners()
	state := &x.overlay.Meta
	steps := v.survey.Conclude(owners, &state.Moves, v.adopt)
	end.Doubt = x.doubt
	x.logMove(end)
	if doubted && state.Lost.Before != 0 && v.survey.MayHaveLeft(owners) {
		x.raiseGaps(record.Gaps{Lacks: x.shardTime() + 1})
	}
	for _, step := range steps {
		owned := owners.Locate(step.First) == x.ID
		if owned {
			step.Count = 1
		}
		if doubted || step.Verb == move.Claim && !owned {
			x.logMove(step)
		}
		if step.Verb == move.Claim && !owned {
			x.uncheck()
		}
	}
}
