package feed

// Losses says which of the states that a feed leads to may lack the traces of commits that a forced recovery has lost.
// It is no record, since the guests have those commits' parts from before the recovery on. Each field only rises, and is zero for never.
type Losses struct {
	// Unsure is the time of the last loss whose check had a gap.
	Unsure int64 `json:"unsure_ms,omitzero"`
	// Unchecked is past the last time at which a check had yet to end.
	Unchecked int64 `json:"unchecked_ms,omitzero"`
}

// Join returns the losses of both.
func (l Losses) Join(o Losses) Losses {
	return Losses{max(l.Unsure, o.Unsure), max(l.Unchecked, o.Unchecked)}
}

// At returns the loss that a shard must go by if it takes the records before a time, or zero.
// That is never past the time, since those records have no part of a later call.
func (l Losses) At(before int64) int64 {
	if before < l.Unchecked {
		return before
	}
	return min(l.Unsure, before)
}
