package wal

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync/atomic"

	"example.com/catena/internal/base/protocol/cluster"
)

const modelShards = 3

// entryAt returns the one entry that a shard can have at a position.
func entryAt(id cluster.ShardID, p cluster.Position) cluster.Entry {
	rng := rand.New(rand.NewPCG(uint64(id)<<32|uint64(p.Epoch), uint64(p.Seq)))
	size := rng.IntN([]int{1, 100, 600, 600, 600, 2000, 2000, 10000}[rng.IntN(8)])
	payload := make([]byte, 0, size+8)
	for len(payload) < size {
		payload = binary.LittleEndian.AppendUint64(payload, rng.Uint64())
	}
	return cluster.Entry{Position: p, Payload: payload[:size]}
}

type modelEntry struct {
	epoch cluster.Epoch
	// absorbed, once set, lets the log forget the entry.
	absorbed atomic.Bool
}

type modelShard struct {
	history cluster.History
	entries map[cluster.Seq]*modelEntry
}

// model is the plain version of a log.
type model [modelShards]modelShard

func (m model) clone() model {
	for id := range m {
		entries := map[cluster.Seq]*modelEntry{}
		maps.Copy(entries, m[id].entries)
		m[id].entries = entries
	}
	return m
}

// allows checks that got has what m says, short of entries that were absorbed.
func (m model) allows(got model) error {
	for id, want := range m {
		if err := want.allows(id, got[id]); err != nil {
			return err
		}
	}
	return nil
}

func (want modelShard) allows(id int, got modelShard) error {
	if h := got.history; h.Promised != want.history.Promised || !slices.Equal(h.Table, want.history.Table) {
		return fmt.Errorf("shard %d has history %v, want %v", id, h, want.history)
	}
	for seq, e := range got.entries {
		if w := want.entries[seq]; w == nil || w.epoch != e.epoch {
			return fmt.Errorf("shard %d holds %d.%d, which it should not", id, e.epoch, seq)
		}
	}
	for seq, e := range want.entries {
		if got.entries[seq] == nil && !e.absorbed.Load() {
			return fmt.Errorf("shard %d lost %d.%d", id, e.epoch, seq)
		}
	}
	return nil
}

// checkRead checks the answer to a read that started at first.
func checkRead(id cluster.ShardID, first cluster.Seq, entries []cluster.Entry) error {
	for i, e := range entries {
		if e.Seq != first+cluster.Seq(i) || !bytes.Equal(e.Payload, entryAt(id, e.Position).Payload) {
			return fmt.Errorf("shard %d: element %d of a read from %d is a wrong entry %v", id, i, first, e.Position)
		}
	}
	return nil
}

// observe reads all that a log holds.
func observe(l *Log) (model, error) {
	m := model{}.clone()
	for i := range m {
		id := cluster.ShardID(i)
		history, spans := l.Shard(id).Held()
		m[id].history = history
		for _, span := range spans {
			for span.First <= span.Last {
				entries, err := l.Read(id, span, int(span.First%4)*5000)
				if err == nil {
					err = checkRead(id, span.First, entries)
				}
				if err != nil {
					return m, err
				}
				for _, e := range entries {
					m[id].entries[e.Seq] = &modelEntry{epoch: e.Epoch}
				}
				// The log may have forgotten an entry since Held. If it should not have, allows says so.
				span.First += cluster.Seq(max(len(entries), 1))
			}
		}
	}
	return m, nil
}
