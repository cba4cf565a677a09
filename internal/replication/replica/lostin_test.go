package replica

import (
	"testing"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/wire"
)

func TestAHeadGivesNoCancellationAndNoCutIfItsConfigurationNamesALoss(t *testing.T) {
	for lostIn, want := range map[cluster.Era]wire.Status{0: wire.Refused, 1: wire.Retryable} {
		r := newRig(t)
		head := r.start("head")
		head.configure(&cluster.Config{Epoch: 1, Era: 1, LostIn: lostIn, Members: []cluster.Member{head.as(cluster.Full)}, Open: true})
		r.until("the head leads", func() bool { return head.CheckHead(0) == nil })
		c, resolve := head.connect(), wire.Request{Kind: wire.KindResolve, Partition: []byte("p"), Name: []byte("order")}
		c.expect(c.call(resolve.Append(nil)), want)
		if _, err := head.Pause(0, MaxPause); (err != nil) != (lostIn != 0) {
			t.Errorf("with the loss %d, the pause for a cut gives %v", lostIn, err)
		}
	}
}
