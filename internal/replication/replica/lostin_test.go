package replica

import (
	"testing"

	"example.com/catena/internal/base/cluster"
	"example.com/catena/internal/base/wire"
)

func TestAHeadReportsNoCancellationIfItsConfigurationNamesALoss(t *testing.T) {
	for lostIn, want := range map[cluster.Era]wire.Status{0: wire.Refused, 1: wire.TooOld} {
		r := newRig(t)
		head := r.start("head")
		head.configure(&cluster.Config{Epoch: 1, Era: 1, LostIn: lostIn, Members: []cluster.Member{head.as(cluster.Full)}, Open: true})
		r.until("the head leads", func() bool { return head.CheckHead(0) == nil })
		c, resolve := head.connect(), wire.Request{Kind: wire.KindResolve, Partition: []byte("p"), Name: []byte("order")}
		c.expect(c.call(resolve.Append(nil)), want)
	}
}
