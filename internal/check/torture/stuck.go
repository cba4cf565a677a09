package torture

import (
	"time"

	"example.com/catena/internal/admin"
	"example.com/catena/internal/base/fault"
)

// rejoinWhileErasing brings a node back into a chain while it cannot erase its old copy.
// Its databases stay stalled until the chain has opened with it.
func rejoinWhileErasing(r *rig) {
	chain := r.wholeChain()
	victim := chain[2]
	r.set(func(s *fault.Switches) { s.StallDatabase = true }, victim)
	r.operate((*admin.Client).Drain, victim)
	r.awaitReplaced(victim)
	r.awaitWhole()
	// The order to erase follows the whole chain at once, and leaves no trace while the stall lasts.
	r.sleep(time.Second)
	r.operate((*admin.Client).Undrain, victim)
	w := r.during("a member is killed, and only the stalled node can stand in", func() {
		r.kill(chain[1])
		r.awaitStatus("the chain is open with "+victim.Name, func(s *admin.Status) bool {
			return s.Ready && inChain(s.Shards[0], victim) && !inChain(s.Shards[0], chain[1])
		})
		r.sleep(time.Second)
	})
	r.longestWait("the stalled node stands in", w, 500*time.Millisecond)
}
