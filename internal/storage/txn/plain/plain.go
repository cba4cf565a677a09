// Package plain says in the plainest way what transactions and reads do to one partition.
// Tests and the simulator hold the real executor to it.
package plain

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"maps"
	"math/big"
	"slices"
	"strings"

	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/storage/txn"
)

// Partition has a value for each key that exists. Only Step changes it.
type Partition map[string]wire.Value

// Commit returns the partition after a valid request whose ID is new, and the outcome. If that is applied, it has the version.
func (p Partition) Commit(r *wire.Request, version wire.Version) (Partition, wire.Outcome) {
	next := maps.Clone(p)
	if next == nil {
		next = Partition{}
	}
	outcome := wire.Outcome{Status: wire.Applied, Version: version}
	ops, guards := parse(r)
	for i, op := range ops {
		switch reason := next.Step(op, version); {
		case reason != wire.ReasonNone && i < guards:
			return p, wire.Outcome{Status: wire.Conflict, Reason: reason, Op: i}
		case reason != wire.ReasonNone:
			return p, wire.Outcome{Status: wire.Refused, Reason: reason, Op: i - guards}
		case op.Code == wire.OpAdd || op.Code == wire.OpSetCounter:
			outcome.Counters = append(outcome.Counters, next[string(op.Key)].Counter)
		case op.Code == wire.OpGet:
			outcome.Got = new(next[string(op.Key)]).Append(outcome.Got)
		}
	}
	if len(outcome.Got) > wire.MaxGot {
		return p, wire.Outcome{Status: wire.Invalid, Reason: wire.ReasonBadRequest, Message: txn.ErrGotTooMuch.Error()}
	}
	return next, outcome
}

func parse(r *wire.Request) ([]wire.Op, int) {
	ops, guards, err := r.Parse(nil)
	if err != nil {
		panic(err)
	}
	return ops, guards
}

func unless(ok bool, reason wire.Reason) wire.Reason {
	if ok {
		return wire.ReasonNone
	}
	return reason
}

// Step runs one operation. It changes p even if it fails, since a failed transaction's p is dropped.
// It has no clock, so a lifetime counts from zero: see CountedFrom.
func (p Partition) Step(op wire.Op, version wire.Version) wire.Reason {
	key := string(op.Key)
	v, exists := p[key]
	counter := unless(v.Kind != wire.Bytes, wire.ReasonWrongKind)
	switch op.Code {
	case wire.OpPut:
		p[key] = wire.Value{Kind: wire.Bytes, Version: version, Bytes: op.Value}
	case wire.OpPutFor:
		p[key] = wire.Value{Kind: wire.Bytes, Version: version, Bytes: op.Value, Deadline: wire.Deadline(op.N)}
	case wire.OpRenew, wire.OpExpireAt:
		v.Version, v.Deadline = version, wire.Deadline(op.N)
		p[key] = v
		return unless(exists, wire.ReasonMissing)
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
		return cmp.Or(unless(exists, wire.ReasonMissing), unless(!taken, wire.ReasonExists))
	case wire.OpCredit:
		return p.Step(wire.Op{Code: wire.OpAdd, Key: op.Key, N: op.N, Min: wire.NoFloor, Max: wire.NoCeiling}, version)
	case wire.OpAdd:
		sum := new(big.Int).Add(big.NewInt(v.Counter), big.NewInt(op.N))
		p[key] = wire.Value{Kind: wire.Counter, Version: version, Counter: sum.Int64(), Deadline: v.Deadline}
		return cmp.Or(counter, unless(sum.IsInt64(), wire.ReasonOverflow),
			unless(sum.Int64() >= op.Min, wire.ReasonBelowFloor), unless(sum.Int64() <= op.Max, wire.ReasonAboveCeiling))
	case wire.OpExists:
		return unless(exists, wire.ReasonMissing)
	case wire.OpAbsent:
		return unless(!exists, wire.ReasonExists)
	case wire.OpVersionIs:
		return unless(int64(v.Version) == op.N, wire.ReasonVersionDiffers)
	case wire.OpValueIs:
		return cmp.Or(unless(exists, wire.ReasonMissing), unless(v.Kind == wire.Bytes, wire.ReasonWrongKind),
			unless(bytes.Equal(v.Bytes, op.Value), wire.ReasonValueDiffers))
	case wire.OpAtLeast:
		return cmp.Or(counter, unless(v.Counter >= op.N, wire.ReasonBelowFloor))
	case wire.OpAtMost:
		return cmp.Or(counter, unless(v.Counter <= op.N, wire.ReasonAboveCeiling))
	case wire.OpRangeIs:
		return unless(p.Digest(op.Key, op.Value) == op.Digest, wire.ReasonRangeChanged)
	}
	return wire.ReasonNone
}

func (p Partition) keys(start, end []byte) (keys []string) {
	for k := range p {
		if k >= string(start) && (len(end) == 0 || k < string(end)) {
			keys = append(keys, k)
		}
	}
	slices.Sort(keys)
	return keys
}

// Digest returns the one with which a condition on the range holds.
func (p Partition) Digest(start, end []byte) wire.Digest { return p.digest(p.keys(start, end)) }

func (p Partition) digest(keys []string) wire.Digest {
	var sum txn.Sum
	for _, k := range keys {
		sum.AddKey([]byte(k), p[k].Version)
	}
	return sum.Digest()
}

// Read returns the reply of a shard at that version to a read that stays under the size limit.
func (p Partition) Read(r *wire.Request, version wire.Version) []byte {
	ops, guards := parse(r)
	for i, op := range ops[:guards] {
		if reason := p.Step(op, 0); reason != wire.ReasonNone {
			return (&wire.Outcome{Status: wire.Conflict, Reason: reason, Op: i}).Append(nil)
		}
	}
	b := (&wire.Outcome{Status: wire.Applied, Version: version}).Append(nil)
	for _, op := range ops[guards:] {
		if v := p[string(op.Key)]; op.Code == wire.OpGet {
			b = v.Append(b)
			continue
		}
		var end wire.PageEnd
		keys := p.keys(op.Key, op.Value)
		reverse := op.Code == wire.OpScanReverse
		if reverse {
			slices.Reverse(keys)
		}
		if op.N > 0 && len(keys) > int(op.N) {
			keys = keys[:op.N]
			if end.Next = []byte(keys[op.N-1]); !reverse {
				end.Next = append(end.Next, 0)
			}
		}
		if op.Code == wire.OpCount {
			b = binary.AppendUvarint(b, uint64(len(keys)))
		} else {
			for _, k := range keys {
				b = new(p[k]).Append(wire.AppendBytes(b, k))
			}
		}
		end.Digest = p.digest(keys)
		b = end.Append(b)
	}
	return b
}

// CountedFrom returns a valid request with each lifetime replaced by the deadline that it gives at this moment.
func CountedFrom(r *wire.Request, now wire.Deadline) *wire.Request {
	return CountedBy(r, func(*wire.Op) wire.Deadline { return now })
}

// CountedBy is CountedFrom with a moment for each operation.
func CountedBy(r *wire.Request, moment func(*wire.Op) wire.Deadline) *wire.Request {
	counted := *r
	counted.Ops = nil
	var op wire.Op
	for d := wire.NewDecoder(r.Ops); d.More(); {
		if op.Decode(&d); op.Code == wire.OpPutFor || op.Code == wire.OpRenew {
			op.N += int64(moment(&op))
		}
		counted.Ops = op.Append(counted.Ops)
	}
	return &counted
}
