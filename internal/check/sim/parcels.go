package sim

import (
	"bytes"
	"encoding/binary"
	"slices"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/wire"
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

// sealedRun stands for a datagram that a head has sealed.
type sealedRun struct {
	client  *client
	answers []byte
}

// Seal leaves out one of the process's clients, which stands for those that have only a stream.
func (c *client) Seal(b []byte, _ cluster.ShardID, answers []byte) []byte {
	if c == c.clients[0] {
		return b
	}
	c.network.sealed = append(c.network.sealed, sealedRun{c, bytes.Clone(answers)})
	return binary.AppendUvarint(b, uint64(len(c.network.sealed)-1))
}

// relay gives clients their answers from a tail, also if their head has died.
func (p *process) relay(sealed []byte) bool {
	for runs := wire.NewDecoder(sealed); runs.More(); {
		run := p.network.sealed[runs.Uvarint()]
		for d := wire.NewDecoder(run.answers); d.More(); {
			tag, reply := wire.DecodeAnswer(&d)
			p.takeRelayed(run.client.attempts[tag], reply)
		}
	}
	return true
}

func (p *process) takeRelayed(a *attempt, reply []byte) {
	p.placeFor(a.to.shard.id).checkAnswer(a, reply)
	if a.answer == 0 && !a.to.dead {
		p.counts[RelayedAnswers]++
		a.relayed = true
		a.to.takeAnswer(a, reply)
	}
}

// checkSecondAnswer takes the head's answer to a call that the tail has answered.
func (r *replica) checkSecondAnswer(a *attempt, reply []byte) {
	if status := outcomeOf(reply).Status; status != wire.Unknown && status != a.answer {
		r.failf("%v answers request %d of shard %d with %v, and its tail has said %v", r.peer, a.id, r.shard.id, status, a.answer)
	}
}
