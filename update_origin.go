package catena

import (
	"slices"
	"strings"
	"time"

	"example.com/catena/internal/base/protocol/wire"
)

// origin says how a run's changes produce a key's value: from the stored value
// of key or from written, and then by adding sum. It takes each change to
// succeed, since the commit is refused otherwise.
type origin struct {
	stored         bool
	partition, key string
	written        Value
	rewritten      bool
	added          bool
	sum            int64
}

// trace follows a key back through the changes of all partitions.
func trace(changes []wire.Op, partition, key string) origin {
	o := origin{partition: partition, key: key}
	for i := len(changes) - 1; i >= 0; i-- {
		switch op := &changes[i]; {
		case op.Code == wire.OpMove && string(op.Value) == o.key && string(op.ToPartition) == o.partition:
			o.partition, o.key, o.rewritten = string(op.Partition), string(op.Key), true
		case string(op.Partition) != o.partition:
		case op.Code == wire.OpDeletePrefix && strings.HasPrefix(o.key, string(op.Key)):
			return o
		case string(op.Key) != o.key:
		case op.Code == wire.OpAdd || op.Code == wire.OpCredit:
			o.added, o.sum = true, o.sum+op.N
		case op.Code == wire.OpRenew || op.Code == wire.OpExpireAt:
			o.rewritten = true
		case op.Code == wire.OpPut || op.Code == wire.OpPutFor:
			o.written = Value{Kind: Bytes, Bytes: op.Value}
			return o
		case op.Code == wire.OpSetCounter:
			o.written = Value{Kind: Counter, Counter: op.N}
			return o
		default: // deleted, or moved away
			return o
		}
	}
	o.stored = true
	return o
}

// value returns a copy, which the function may change without harm to the run.
func (o *origin) value(r *Run) Value {
	v := o.written
	if o.stored {
		v, _ = r.In(o.partition).seen.value(o.key)
	}
	if o.added && v.Kind != Bytes {
		v = Value{Kind: Counter, Counter: v.Counter + o.sum}
	}
	if v.Bytes = slices.Clone(v.Bytes); o.rewritten {
		v.Version, v.ExpiresAt = 0, time.Time{}
	}
	return v
}
