package store

import (
	"fmt"
	"maps"

	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/storage/txn"
	"example.com/catena/internal/storage/txn/plain"
)

// model is the contract in plain maps. A commit replaces a partition's map, so a copy of a model is cheap.
type model struct {
	partitions map[string]plain.Partition
	version    wire.Version
}

// remembered is what the model knows of a request ID.
type remembered struct {
	kind    wire.Kind
	body    string
	outcome wire.Outcome
}

func idOf(r *wire.Request) string { return fmt.Sprintf("%q %q %x", r.Partition, r.Name, r.Expiring) }

// commit returns the state after a write whose ID is not too old, and the outcome.
func (m model) commit(r *wire.Request, known map[string]remembered) (model, wire.Outcome) {
	body := fmt.Sprintf("%x %x", xxhOf(r.Guards), xxhOf(r.Ops))
	if first, ok := known[idOf(r)]; ok {
		same := first.kind == r.Kind && (r.Kind == wire.KindUpdate || first.body == body)
		if !same && first.kind != wire.KindResolve && !r.Kind.AsksForOutcome() {
			return m, wire.Outcome{Status: wire.Invalid, Reason: wire.ReasonIDReused, Message: errIDReused.Error()}
		}
		first.outcome.Replay = true
		return m, first.outcome
	}
	if r.Kind == wire.KindPeek {
		return m, wire.Outcome{Status: wire.Conflict, Reason: wire.ReasonNoOutcome}
	}
	outcome := wire.Outcome{Status: wire.Refused, Reason: wire.ReasonCancelled}
	if r.Kind != wire.KindResolve {
		m, outcome = m.run(r)
	}
	if outcome.Status != wire.Conflict && outcome.Status != wire.Invalid {
		known[idOf(r)] = remembered{r.Kind, body, outcome}
	}
	return m, outcome
}

func xxhOf(b []byte) wire.Digest {
	var sum txn.Sum
	sum.Add(b)
	return sum.Digest()
}

func (m model) run(r *wire.Request) (model, wire.Outcome) {
	p, outcome := m.partitions[string(r.Partition)].Commit(r, m.version+1)
	if outcome.Status != wire.Applied {
		return m, outcome
	}
	next := model{map[string]plain.Partition{}, outcome.Version}
	maps.Copy(next.partitions, m.partitions)
	next.partitions[string(r.Partition)] = p
	return next, outcome
}

func (m model) read(r *wire.Request) []byte {
	return m.partitions[string(r.Partition)].Read(r, m.version)
}
