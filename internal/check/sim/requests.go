package sim

import (
	"encoding/binary"
	"time"

	"example.com/catena/internal/base/cluster"
	"example.com/catena/internal/base/wire"
	"example.com/catena/internal/storage/txn/plain"
)

// requestID numbers a shard's writes from one. It is the end of their IDs.
type requestID uint32

const nameSize = 4

func requestIDOf(id []byte) requestID {
	return requestID(binary.BigEndian.Uint32(id[len(id)-nameSize:]))
}

// book lists the writes of one shard, or of all if ranges move.
type book struct {
	requests []*wire.Request
	readBy   []*shard
}

const partitionsInShard = 3

func (w *world) namePartitions() {
	for i, left := 0, len(w.shards)*partitionsInShard; left > 0; i++ {
		name := numbered("p", i)
		if s := w.shards[cluster.ShardOf(string(name), len(w.shards))]; len(s.partitions) < partitionsInShard {
			s.partitions, left = append(s.partitions, name), left-1
			w.partitions = append(w.partitions, name)
		}
	}
	for _, s := range w.shards {
		if w.moveGap > 0 {
			s.book = w.shards[0].book
		}
		s.readBy = append(s.readBy, s)
	}
}

// newRequest returns a write that applies in any state, and whose ID never expires.
func (s *shard) newRequest() requestID {
	id := len(s.requests) + 1
	r := &wire.Request{Kind: wire.KindCommit, Partition: s.partitions[0], Name: binary.BigEndian.AppendUint32(nil, uint32(id))}
	ops(add(mint, -10), add(gold(id%players), 10)).encodeInto(r)
	s.requests = append(s.requests, r)
	for _, reader := range s.readBy {
		reader.seqOf = append(reader.seqOf, 0)
	}
	return requestID(id)
}

// drawRequest returns any move of the game, under any kind of ID.
func (w *world) drawRequest(s *shard) requestID {
	id := s.newRequest()
	r := s.requests[id-1]
	r.Kind, r.Partition = pick(w.random, wire.KindCommit, wire.KindCommit, wire.KindUpdate), w.drawPartition(s)
	if w.expiring && w.chance(0.3) {
		w.drawLifetimes().encodeInto(r)
	} else if w.chance(w.spanning) {
		w.drawSpanning(r)
	} else if w.chance(w.spanning / 2) {
		ops(credit(mint, -1), credit(gold(0), 1)).encodeInto(r)
	} else if w.chance(0.9) {
		w.drawTransaction(w.drawSeen(s, r.Partition)).encodeInto(r)
	}
	if w.chance(0.7) {
		const version7 = 7 << 12
		made := origin.Add(w.now + pick(w.random, 0, 0, 0, 0, 0, -time.Second, time.Second, pick(w.random, w.nodes...).clockError(w.now)))
		binary.BigEndian.PutUint64(r.Expiring[:], uint64(made.UnixMilli())<<16|version7)
		copy(r.Expiring[len(r.Expiring)-len(r.Name):], r.Name)
		r.Name = nil
	}
	return id
}

// drawPartition makes the first the busiest.
func (w *world) drawPartition(s *shard) []byte {
	if w.moveGap > 0 {
		if owned := w.ownedIn(s, s.newest()); len(owned) > 0 && w.chance(0.9) {
			return pick(w.random, owned...)
		}
		return pick(w.random, w.partitions...)
	}
	return pick(w.random, s.partitions[0], pick(w.random, s.partitions...))
}

// drawSeen returns a partition as a client may have read it lately.
func (w *world) drawSeen(s *shard, partition []byte) plain.Partition {
	age := min(pick[cluster.Seq](w.random, 0, 0, 0, 3), s.committed())
	return s.stateAt(s.position(s.committed() - age)).partitions[string(partition)]
}

// drawRepeat returns another call under the ID of a request: the same again, a resolve, a peek, or one with a new body.
func (w *world) drawRepeat(s *shard, id requestID) *wire.Request {
	r := *s.requests[id-1]
	switch w.random.IntN(6) {
	case 0:
		r.Kind, r.Spans, r.Guards, r.Ops = pick(w.random, wire.KindResolve, wire.KindResolve, wire.KindPeek), false, nil, nil
	case 1:
		w.drawTransaction(w.drawSeen(s, r.Partition)).encodeInto(&r)
	}
	return &r
}

func (w *world) drawRead(s *shard) *wire.Request {
	r := &wire.Request{Kind: wire.KindRead, Partition: w.drawPartition(s)}
	w.drawQueries(w.drawSeen(s, r.Partition)).encodeInto(r)
	return r
}

// request returns a write as it was first made, or for zero a read of a whole partition.
func (s *shard) request(id requestID) *wire.Request {
	if id != 0 {
		return s.requests[id-1]
	}
	r := &wire.Request{Kind: wire.KindRead, Partition: s.partitions[0]}
	ops(scan("")).encodeInto(r)
	return r
}
