package replica

import (
	"fmt"
)

// takeLosses deals with entries that the log could not read back. A replica
// that has applied them only has to flush. Any other is rebuilt.
func (r *replica) takeLosses() {
	for _, loss := range r.log.Losses() {
		r.damaged = r.chain.Lost(loss.Span)
		r.logger.Error("entries of the log cannot be read", "entries", fmt.Sprint(loss.First, "-", loss.Last),
			"rebuilding", r.damaged, "cause", loss.Cause)
		if r.store != nil {
			r.store.Flush()
		}
	}
}
