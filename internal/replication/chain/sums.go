package chain

import (
	"fmt"
	"slices"

	"example.com/catena/internal/base/protocol/cluster"
)

// A replica logs no entry that fails the head's sum. Such an entry counts as never sent, and is asked for again.

// entryOf returns a message's entry. One from a predecessor that sends no sums gets its sum here.
func (r *Replica) entryOf(m *Message, i int) (_ cluster.Entry, intact bool) {
	e := cluster.Entry{Position: r.position(m.First + cluster.Seq(i)), Payload: m.Payloads[i]}
	if i >= len(m.Sums) {
		return e.Summed(), true
	}
	e.Sum = m.Sums[i]
	return e, e.Intact()
}

// checkRefused looks at the entry that the successor asks for. If the damage is here, every resend would be refused.
func (r *Replica) checkRefused(seq cluster.Seq) {
	if e := r.recent.get(seq); e != nil && !e.Intact() {
		r.host.MemoryFailed(e.Position)
	}
}

// leadingIntact cuts a fetch off at its first damaged entry. A source that sends nothing else has failed, and does not lack the entry.
func (r *Replica) leadingIntact(source cluster.Peer, entries []cluster.Entry, err error) ([]cluster.Entry, error) {
	i := slices.IndexFunc(entries, func(e cluster.Entry) bool { return !e.Intact() })
	if i < 0 {
		return entries, err
	}
	if r.host.Refused(source, entries[i].Position); i == 0 {
		return nil, fmt.Errorf("entry %v fails its checksum", entries[i].Position)
	}
	return entries[:i], err
}
