package sim

import (
	"encoding/binary"
	"time"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/wire"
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

func (mv *moves) namePartitions() {
	for i, left := 0, len(mv.shards)*partitionsInShard; left > 0; i++ {
		name := numbered("p", i)
		if s := mv.shards[cluster.ShardOf(string(name), len(mv.shards))]; len(s.partitions) < partitionsInShard {
			s.partitions, left = append(s.partitions, name), left-1
			mv.partitions = append(mv.partitions, name)
		}
	}
	for _, s := range mv.shards {
		if mv.moveGap > 0 {
			s.book = mv.shards[0].book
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
func (app *application) drawRequest(s *shard) requestID {
	id := s.newRequest()
	r := s.requests[id-1]
	r.Kind, r.Partition = pick(app.random, wire.KindCommit, wire.KindCommit, wire.KindUpdate), app.drawPartition(s)
	if app.chance(app.spanning) {
		app.drawSpanning(r)
	} else if app.chance(0.9) {
		app.drawLocal(s, r)
	}
	if app.chance(0.7) {
		const version7 = 7 << 12
		made := origin.Add(app.now + pick(app.random, 0, 0, 0, 0, 0, -time.Second, time.Second, pick(app.random, app.nodes...).clockError(app.now)))
		binary.BigEndian.PutUint64(r.Expiring[:], uint64(made.UnixMilli())<<16|version7)
		copy(r.Expiring[len(r.Expiring)-len(r.Name):], r.Name)
		r.Name = nil
	}
	return id
}

// drawLocal gives a write a body in its own partition.
func (app *application) drawLocal(s *shard, r *wire.Request) {
	seen := app.drawSeen(s, r.Partition)
	b := ops(credit(mint, -1), credit(gold(0), 1))
	if !app.chance(app.spanning / 2) {
		b = app.drawTransaction(seen)
	}
	b.in(r, r.Partition, app.drawExtras(seen))
	b.encodeInto(r)
}

// drawPartition makes the first the busiest.
func (app *application) drawPartition(s *shard) []byte {
	if app.moveGap > 0 {
		if owned := app.ownedIn(s, s.newest()); len(owned) > 0 && app.chance(0.9) {
			return pick(app.random, owned...)
		}
		return pick(app.random, app.moves.partitions...)
	}
	return pick(app.random, s.partitions[0], pick(app.random, s.partitions...))
}

// drawSeen returns a partition as a client may have read it lately.
func (app *application) drawSeen(s *shard, partition []byte) plain.Partition {
	age := min(pick[cluster.Seq](app.random, 0, 0, 0, 3), s.committed())
	return s.stateAt(s.position(s.committed() - age)).partitions[string(partition)]
}

// drawRepeat returns another call under the ID of a request: the same again, a resolve, a peek, or one with a new body.
func (app *application) drawRepeat(s *shard, id requestID) *wire.Request {
	r := *s.requests[id-1]
	switch app.random.IntN(6) {
	case 0:
		r.Kind, r.Spans, r.Guards, r.Ops = pick(app.random, wire.KindResolve, wire.KindResolve, wire.KindPeek), false, nil, nil
	case 1:
		app.drawTransaction(app.drawSeen(s, r.Partition)).encodeInto(&r)
	}
	return &r
}

func (app *application) drawRead(s *shard) *wire.Request {
	r := &wire.Request{Kind: wire.KindRead, Partition: app.drawPartition(s)}
	app.drawQueries(app.drawSeen(s, r.Partition)).encodeInto(r)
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
