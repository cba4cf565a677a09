package store

import (
	"math"

	"example.com/catena/internal/base/wire"
)

// mayHaveMissedEnd reports whether the head cannot tell the time, and the call may have begun after its ID's end.
// It could then be a new call or a repeat, so neither a replay nor a run is safe.
func (x *execution) mayHaveMissedEnd(r *request, end wire.Deadline) bool {
	return x.now.Doubt == math.MaxInt64 && end != 0 && (r.undated() || wire.Deadline(r.Began) >= end)
}
