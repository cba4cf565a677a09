package cross

import (
	"bytes"
	"slices"
	"time"

	"github.com/zeebo/xxh3"
)

// OldHolds spares most parts a look at every hold. It has the labels of all that are old enough to have outlasted a recovery.
type OldHolds struct {
	labels []uint64
	due    time.Duration
}

// oldHoldAge is far less than a forced recovery takes.
const oldHoldAge = 250 * time.Millisecond

// HasEarlier reports whether such a hold is of another call with the Prepare's ID.
func (o *OldHolds) HasEarlier(head *Head, m *Message, now time.Duration) bool {
	if now >= o.due {
		o.labels, o.due = o.labels[:0], now+oldHoldAge
		for _, held := range head.Holds() {
			o.labels = append(o.labels, xxh3.Hash(held.Label))
		}
		slices.Sort(o.labels)
	}
	_, found := slices.BinarySearch(o.labels, xxh3.Hash(m.Label))
	return found && slices.ContainsFunc(head.Holds(), func(h *Hold) bool { return h.Age != m.Age && bytes.Equal(h.Label, m.Label) })
}
