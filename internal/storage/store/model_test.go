package store

import (
	"bytes"
	"fmt"
	"maps"
	"math/big"
	"slices"
	"strings"

	"example.com/catena/internal/base/wire"
	"example.com/catena/internal/storage/txn"
)

// model is the contract in plain maps. A commit replaces a partition's map, so a copy of a model is cheap.
type model struct {
	partitions map[string]partitionModel
	version    wire.Version
}

type partitionModel map[string]wire.Value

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
		if !same && first.kind != wire.KindResolve && r.Kind != wire.KindResolve {
			return m, wire.Outcome{Status: wire.Invalid, Reason: wire.ReasonIDReused, Message: errIDReused.Error()}
		}
		first.outcome.Replay = true
		return m, first.outcome
	}
	outcome := wire.Outcome{Status: wire.Refused, Reason: wire.ReasonCancelled}
	if r.Kind != wire.KindResolve {
		m, outcome = m.run(r)
	}
	if outcome.Status != wire.Conflict {
		known[idOf(r)] = remembered{r.Kind, body, outcome}
	}
	return m, outcome
}

func xxhOf(b []byte) wire.Digest {
	var sum txn.Sum
	sum.Add(b)
	return sum.Digest()
}

func parse(r *wire.Request) ([]wire.Op, int) {
	ops, guards, err := r.Parse(nil)
	if err != nil {
		panic(err)
	}
	return ops, guards
}

func (m model) run(r *wire.Request) (model, wire.Outcome) {
	p := partitionModel{}
	maps.Copy(p, m.partitions[string(r.Partition)])
	outcome := wire.Outcome{Status: wire.Applied, Version: m.version + 1}
	ops, guards := parse(r)
	for i, op := range ops {
		switch reason := p.step(op, outcome.Version); {
		case reason != wire.ReasonNone && i < guards:
			return m, wire.Outcome{Status: wire.Conflict, Reason: reason, Op: i}
		case reason != wire.ReasonNone:
			return m, wire.Outcome{Status: wire.Refused, Reason: reason, Op: i - guards}
		case op.Code == wire.OpAdd || op.Code == wire.OpSetCounter:
			outcome.Counters = append(outcome.Counters, p[string(op.Key)].Counter)
		}
	}
	next := model{map[string]partitionModel{}, outcome.Version}
	maps.Copy(next.partitions, m.partitions)
	next.partitions[string(r.Partition)] = p
	return next, outcome
}

func unless(ok bool, reason wire.Reason) wire.Reason {
	if ok {
		return wire.ReasonNone
	}
	return reason
}

func firstOf(reasons ...wire.Reason) wire.Reason {
	for _, reason := range reasons {
		if reason != wire.ReasonNone {
			return reason
		}
	}
	return wire.ReasonNone
}

// step changes p even if it fails, since a failed transaction's p is dropped.
func (p partitionModel) step(op wire.Op, version wire.Version) wire.Reason {
	key := string(op.Key)
	v, exists := p[key]
	counter := unless(v.Kind != wire.Bytes, wire.ReasonWrongKind)
	switch op.Code {
	case wire.OpPut:
		p[key] = wire.Value{Kind: wire.Bytes, Version: version, Bytes: op.Value}
	case wire.OpSetCounter:
		p[key] = wire.Value{Kind: wire.Counter, Version: version, Counter: op.N}
	case wire.OpDelete:
		delete(p, key)
	case wire.OpDeletePrefix:
		maps.DeleteFunc(p, func(k string, _ wire.Value) bool { return strings.HasPrefix(k, key) })
	case wire.OpMove:
		_, taken := p[string(op.Value)]
		delete(p, key)
		v.Version = version
		p[string(op.Value)] = v
		return firstOf(unless(exists, wire.ReasonMissing), unless(!taken, wire.ReasonExists))
	case wire.OpAdd:
		sum := new(big.Int).Add(big.NewInt(v.Counter), big.NewInt(op.N))
		p[key] = wire.Value{Kind: wire.Counter, Version: version, Counter: sum.Int64()}
		return firstOf(counter, unless(sum.IsInt64(), wire.ReasonOverflow),
			unless(sum.Int64() >= op.Min, wire.ReasonBelowFloor), unless(sum.Int64() <= op.Max, wire.ReasonAboveCeiling))
	case wire.OpExists:
		return unless(exists, wire.ReasonMissing)
	case wire.OpAbsent:
		return unless(!exists, wire.ReasonExists)
	case wire.OpVersionIs:
		return unless(int64(v.Version) == op.N, wire.ReasonVersionDiffers)
	case wire.OpValueIs:
		return firstOf(unless(exists, wire.ReasonMissing), unless(v.Kind == wire.Bytes, wire.ReasonWrongKind),
			unless(bytes.Equal(v.Bytes, op.Value), wire.ReasonValueDiffers))
	case wire.OpAtLeast:
		return firstOf(counter, unless(v.Counter >= op.N, wire.ReasonBelowFloor))
	case wire.OpAtMost:
		return firstOf(counter, unless(v.Counter <= op.N, wire.ReasonAboveCeiling))
	case wire.OpRangeIs:
		return unless(p.digest(p.keys(op.Key, op.Value)) == op.Digest, wire.ReasonRangeChanged)
	}
	return wire.ReasonNone
}

func (p partitionModel) keys(start, end []byte) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(p)), func(k string) bool {
		return k < string(start) || (len(end) > 0 && k >= string(end))
	})
}

func (p partitionModel) digest(keys []string) wire.Digest {
	var sum txn.Sum
	for _, k := range keys {
		sum.AddKey([]byte(k), p[k].Version)
	}
	return sum.Digest()
}

// read returns the reply to a read that stays under the size limit.
func (m model) read(r *wire.Request) []byte {
	p := m.partitions[string(r.Partition)]
	ops, guards := parse(r)
	for i, op := range ops[:guards] {
		if reason := p.step(op, 0); reason != wire.ReasonNone {
			return (&wire.Outcome{Status: wire.Conflict, Reason: reason, Op: i}).Append(nil)
		}
	}
	b := (&wire.Outcome{Status: wire.Applied, Version: m.version}).Append(nil)
	for _, op := range ops[guards:] {
		if v := p[string(op.Key)]; op.Code == wire.OpGet {
			b = v.Append(b)
			continue
		}
		var end wire.PageEnd
		keys := p.keys(op.Key, op.Value)
		if op.N > 0 && len(keys) > int(op.N) {
			keys = keys[:op.N]
			end.Next = []byte(keys[op.N-1] + "\x00")
		}
		for _, k := range keys {
			v := p[k]
			b = v.Append(wire.AppendBytes(b, k))
		}
		end.Digest = p.digest(keys)
		b = end.Append(b)
	}
	return b
}
