package dispatch

import (
	"example.com/catena/internal/base/cpu/prefetch"
	"example.com/catena/internal/base/fair"
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/base/ring"
)

// A lane that is full of the calls of fewer than fewPartitions still takes, and sends, quietCalls bytes for another.
const (
	fewPartitions = 8
	quietCalls    = 16 << 10
)

// waiting has a lane's calls that are not sent. While the node keeps up, they leave as they came.
// Once it does not, partitions alternate, so that a busy one does not hold up the others.
type waiting struct {
	// One of the two is empty.
	arrived ring.Queue[*Call]
	backlog fair.Queue[*Call]
}

func itemOf(k *Call) fair.Item[*Call] {
	return fair.Item[*Call]{Key: fair.KeyOf(wire.PartitionOf(k.Request)), Size: k.cost(), Value: k}
}

func (w *waiting) Len() int { return w.arrived.Len() + w.backlog.Len() }

func (w *waiting) PushBack(k *Call) {
	if w.backlog.Len() > 0 {
		w.backlog.Push(itemOf(k))
	} else {
		w.arrived.PushBack(k)
	}
}

func (w *waiting) PushFront(k *Call) {
	if w.backlog.Len() > 0 {
		w.backlog.Return(itemOf(k))
	} else {
		w.arrived.PushFront(k)
	}
}

func (w *waiting) PopFront() *Call {
	if item, ok := w.backlog.Pop(nil); ok {
		return item.Value
	}
	return w.arrived.PopFront()
}

// prefetch asks for the first calls, which their callers' cores have.
func (w *waiting) prefetch() {
	const most = 64
	count := min(w.arrived.Len(), most)
	for i := range count {
		prefetch.Write(*w.arrived.At(i))
	}
	for i := range count {
		prefetch.ReadSlice((*w.arrived.At(i)).Request)
	}
}

// alternate has the partitions alternate, until no call is left.
func (w *waiting) alternate() {
	for w.arrived.Len() > 0 {
		w.backlog.Push(itemOf(w.arrived.PopFront()))
	}
}

// crowdsOut reports whether it is the calls of a few other partitions that leave no room for k.
func (w *waiting) crowdsOut(k *Call) bool {
	w.alternate()
	own := w.backlog.SizeOf(itemOf(k).Key)
	return w.backlog.Keys() < fewPartitions && own < quietCalls && own < w.backlog.Size()
}

func (w *waiting) deleteFunc(unwanted func(*Call) bool) {
	w.backlog.DeleteFunc(unwanted)
	for range w.arrived.Len() {
		if k := w.arrived.PopFront(); !unwanted(k) {
			w.arrived.PushBack(k)
		}
	}
}
