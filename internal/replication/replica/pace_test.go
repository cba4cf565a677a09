package replica

import (
	"strconv"
	"testing"

	"example.com/catena/internal/base/protocol/cluster"
)

// Otherwise the clock would wake an idle node thousands of times a second, and
// delay the calls of its other chains, for as long as the chain cannot be repaired.
func TestCallsThatAreStuckDoNotSetThePace(t *testing.T) {
	const calls = 30
	for name, request := range map[string]func(string) []byte{"writes": increment, "reads": get} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			a, b := r.start("a"), r.start("b")
			r.open(1, a.as(cluster.Full), b.as(cluster.Full))
			r.write(a, "first")
			r.cut.Store(true)
			var requests [][]byte
			for i := range calls {
				requests = append(requests, request(strconv.Itoa(i)))
			}
			a.connect().call(requests...)
			r.until("the calls wait for the chain, and are not counted", func() (done bool) {
				a.inside(func(r *replica) { done = r.writes.calls+len(r.reads.confirming) == calls && r.counted == 0 })
				return done
			})
		})
	}
}
