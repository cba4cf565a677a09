package wire

import (
	"bytes"
	"errors"
	"fmt"
	"iter"
	"slices"
)

// A request over several partitions is a list of operations like any other, some of which name a guest.
// Each has one encoding, since a fingerprint covers the bytes: a partition is never named where it is implied.
// Results, and the index of a failure, are in the order of the whole list.

// Spans reports whether the operation names a partition.
func (o *Op) Spans() bool { return len(o.Partition)|len(o.ToPartition) != 0 }

// appendPartitions follows the operation's first byte.
func (o *Op) appendPartitions(b []byte) []byte {
	first := len(b) - 1
	if len(o.Partition) > 0 {
		b[first] |= hasPartition
		b = AppendBytes(b, o.Partition)
	}
	if len(o.ToPartition) > 0 {
		b[first] |= hasToPartition
		b = AppendBytes(b, o.ToPartition)
	}
	return b
}

// decodePartitions finds the operation's first byte in Code.
func (o *Op) decodePartitions(d *Decoder) {
	name := func(bit OpCode) (name []byte) {
		if o.Code&bit != 0 {
			if name = d.Bytes(); len(name) == 0 {
				d.Fail()
			}
		}
		return name
	}
	o.Partition, o.ToPartition = name(hasPartition), name(hasToPartition)
	o.Code &^= hasPartition | hasToPartition
}

// In returns the partition of one of the request's operations.
func (r *Request) In(op *Op) []byte {
	if len(op.Partition) > 0 {
		return op.Partition
	}
	return r.Partition
}

// Partitions appends the home to names, which must be empty, and then each guest that ops name, once and in their order.
// It stops at one more than MaxPartitions.
func (r *Request) Partitions(names [][]byte, ops []Op) [][]byte {
	names = append(names, r.Partition)
	for i := range ops {
		for _, name := range [...][]byte{ops[i].Partition, ops[i].ToPartition} {
			if len(name) > 0 && len(names) <= MaxPartitions {
				names = withName(names, name)
			}
		}
	}
	return names
}

func withName(names [][]byte, name []byte) [][]byte {
	if indexOf(names, name) < 0 {
		return append(names, name)
	}
	return names
}

func indexOf(names [][]byte, name []byte) int {
	return slices.IndexFunc(names, func(other []byte) bool { return bytes.Equal(name, other) })
}

// PartitionsOf yields every partition that an encoded request can reach, some perhaps more than once. It need not be valid.
func PartitionsOf(request []byte) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		var r Request
		if !yield(PartitionOf(request)) || !Spans(request) || r.Decode(request) != nil {
			return
		}
		var op Op
		for _, encoded := range [...][]byte{r.Guards, r.Ops} {
			for d := NewDecoder(encoded); d.More(); {
				op.Decode(&d)
				if len(op.Partition) > 0 && !yield(op.Partition) || len(op.ToPartition) > 0 && !yield(op.ToPartition) {
					return
				}
			}
		}
	}
}

// Spans returns that field of an encoded request.
func Spans(request []byte) bool { return request[0]&spansBit != 0 }

// IsQueued returns that field of an encoded request.
func IsQueued(request []byte) bool { return request[0]&queuedBit != 0 }

// Queue sets it in an encoded read that has met ReasonHeld.
func Queue(read []byte) { read[0] |= queuedBit }

// checkSpan has the rules for a request that names guests, or says that it does.
func (r *Request) checkSpan(ops []Op, guards int) error {
	var space [MaxPartitions + 1][]byte
	names := r.Partitions(space[:0], ops)
	if len(names) > MaxPartitions {
		return fmt.Errorf("the request names more than %d partitions", MaxPartitions)
	}
	var written [MaxPartitions]int
	for i := range ops {
		op, index := &ops[i], i
		if i >= guards {
			index -= guards
		}
		if err := r.checkPartitions(op); err != nil {
			return errorAt(i < guards, index, err)
		}
		if op.Code.IsChange() && len(op.Partition) > 0 {
			written[indexOf(names, op.Partition)] += len(op.Key) + len(op.Value)
		}
		if len(op.ToPartition) == 0 {
			continue
		}
		// The value reaches its target only once the commit is decided.
		for j := i + 1; j < len(ops); j++ {
			if r.names(&ops[j], op.ToPartition, op.Value) {
				return errorAt(false, j-guards, fmt.Errorf("it names the key %q, to which operation %d moves a value from another partition", op.Value, index))
			}
		}
	}
	for i, size := range written {
		if size > MaxPart {
			return fmt.Errorf("the commit writes %d bytes to partition %q, over the limit of %d for any partition but its first", size, names[i], MaxPart)
		}
	}
	if !r.Spans || len(names) == 1 {
		return ErrMalformed
	}
	return nil
}

func (r *Request) checkPartitions(op *Op) error {
	switch size := max(len(op.Partition), len(op.ToPartition)); {
	case size > MaxPartition:
		return TooLong("partition", size, MaxPartition)
	case len(op.ToPartition) > 0 && op.Code != OpMove:
		return errors.New("only a move has a target partition")
	case bytes.Equal(op.Partition, r.Partition), bytes.Equal(op.ToPartition, r.In(op)):
		return ErrMalformed
	}
	return nil
}

// names reports whether op reads or writes a key of a partition.
func (r *Request) names(op *Op, partition, key []byte) bool {
	if len(op.ToPartition) > 0 && bytes.Equal(op.Value, key) && bytes.Equal(op.ToPartition, partition) {
		return true
	}
	var named bool
	switch {
	case op.Code == OpDeletePrefix:
		named = bytes.HasPrefix(key, op.Key)
	case op.Code.HasRange():
		named = bytes.Compare(key, op.Key) >= 0 && Before(key, op.Value)
	default:
		named = bytes.Equal(op.Key, key) || op.Code == OpMove && len(op.ToPartition) == 0 && bytes.Equal(op.Value, key)
	}
	return named && bytes.Equal(r.In(op), partition)
}
