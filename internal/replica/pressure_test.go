package replica

import (
	"slices"
	"testing"
	"time"

	"example.com/catena/internal/cluster"
	"example.com/catena/internal/wire"
)

func TestExpiredCallsDoNotHoldUpLiveOnes(t *testing.T) {
	r := newRig(t)
	a := r.start("a")
	r.open(1, a.as(cluster.Full))
	c := a.connect()
	for _, request := range [][]byte{put("id", "key", 1000), get(string(make([]byte, 1000)))} {
		var expired, live wire.Tag
		a.inside(func(*replica) {
			for range 30 {
				expired = c.sendAged(2*time.Millisecond, time.Millisecond, slices.Repeat([][]byte{request}, maxBatch/1000)...)
			}
			live = c.sendAged(2*time.Millisecond, time.Hour, request)
		})
		c.expect(expired, wire.Retryable)
		c.expect(live, wire.Applied)
	}
}
