package chain

import (
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/ring"
)

// window holds consecutive entries in memory.
type window struct{ ring.Queue[resident] }

type resident struct {
	cluster.Entry
	// end is the running total of payload bytes, this entry's included.
	end uint64
}

// add takes the entry after the window's last.
func (w *window) add(e cluster.Entry) {
	end := uint64(len(e.Payload))
	if w.Len() > 0 {
		end += w.At(w.Len() - 1).end
	}
	w.PushBack(resident{e, end})
}

// get returns the entry numbered seq, or nil.
func (w *window) get(seq cluster.Seq) *cluster.Entry {
	if w.Len() == 0 || seq-w.At(0).Seq >= cluster.Seq(w.Len()) {
		return nil
	}
	return &w.At(int(seq - w.At(0).Seq)).Entry
}

func (w *window) bytes() int { return w.bytesThrough(endless) }

// bytesThrough sums the payloads of the entries up to seq.
func (w *window) bytesThrough(seq cluster.Seq) int {
	if w.Len() == 0 || seq < w.At(0).Seq {
		return 0
	}
	first, last := w.At(0), w.At(int(min(seq-w.At(0).Seq, cluster.Seq(w.Len()-1))))
	return int(last.end-first.end) + len(first.Payload)
}

func (w *window) dropThrough(seq cluster.Seq) {
	for w.Len() > 0 && w.At(0).Seq <= seq {
		w.PopFront()
	}
}

func (w *window) dropFrom(seq cluster.Seq) {
	for w.Len() > 0 && w.At(w.Len()-1).Seq >= seq {
		w.DropBack()
	}
}
