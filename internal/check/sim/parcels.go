package sim

import (
	"slices"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/storage/cross"
	"example.com/catena/internal/storage/store"
)

// isParcel counts a parcel's receipt too.
func isParcel(data []byte) bool { return data[0] == 4 || data[0] == 5 }

// awaitedEntry is one that a letter waits for.
type awaitedEntry struct {
	shard *shard
	at    cluster.Position
}

// noteLetters remembers those of an entry that its tail may send. Several entries may have the same one.
func (d *database) noteLetters(p *store.Proposal) {
	if d.network.awaited == nil {
		d.network.awaited = map[string][]awaitedEntry{}
	}
	p.Mail.Committed.Entrust(func(l *cross.Letter) bool {
		d.network.awaited[string(l.Body)] = append(d.network.awaited[string(l.Body)], awaitedEntry{d.shard, p.Position})
		return false
	})
}

// checkLetter sees that none leaves early.
func (p *process) checkLetter(data []byte) {
	entries := p.network.awaited[string(data[1:])]
	committed := func(e awaitedEntry) bool {
		if r := p.replica(e.shard.id); r != nil {
			r.observe()
		}
		return e.shard.everCommitted[e.at] != nil
	}
	if len(entries) > 0 && !slices.ContainsFunc(entries, committed) {
		p.failf("%v sends %s, whose entry %v has not committed", p.peer, p.describe(data), entries[0].at)
	}
}
