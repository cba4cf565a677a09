package wal

import (
	"math"

	"example.com/catena/internal/base/protocol/cluster"
)

// A hole among committed entries looks like one among those that never committed, and only the first is a loss.
// So each entry's record says what was committed when it was logged, and the last one that survives tells them apart.

// lead is an entry's distance from the commit point, plus one. Zero says nothing, as in the records of earlier releases.
type lead uint16

func leadOf(seq, commit cluster.Seq) lead {
	if ahead := seq - min(seq, commit); commit > 0 && ahead < math.MaxUint16 {
		return lead(ahead + 1)
	}
	return 0
}

// commit returns the commit point that an entry's record shows, or zero.
func (r *record) commit() cluster.Seq {
	if r.lead == 0 {
		return 0
	}
	return r.Seq + 1 - cluster.Seq(r.lead)
}

// confirms reports whether r shows that the entry of an earlier record has committed since that was logged.
func (r *record) confirms(earlier record) bool {
	return earlier.shard == r.shard && earlier.commit() < earlier.Seq && earlier.Seq <= r.commit()
}

// proof is a commit point, and the entry that was logged with it.
type proof struct {
	commit cluster.Seq
	entry  cluster.Position
}

// Committed gives the commit point of the history that the next entries belong to.
func (s *Shard) Committed(seq cluster.Seq) { s.commit = seq }

// Proven returns the commit point that the shard's last entry showed at Open, or zero if that entry has been dropped since.
func (s *Shard) Proven() cluster.Seq {
	s.log.mu.Lock()
	defer s.log.mu.Unlock()
	if !s.index.has(s.proof.entry) {
		return 0
	}
	return s.proof.commit
}

func (l *Log) findProofs() {
	for _, s := range l.shards {
		if n := len(s.index); n > 0 {
			s.proof = l.readProof(s.id, s.index[n-1])
		}
	}
}

// readProof returns that of a run's last entry. One that cannot be read has none, and counts as lost when it is needed.
func (l *Log) readProof(id cluster.ShardID, last run) proof {
	last.First = last.Last
	slot, err := l.readSlots(last, 1)
	if err != nil {
		return proof{}
	}
	offset, size := slotAt(slot, 0)
	if uint64(offset)+uint64(size) > uint64(last.file.used) {
		return proof{}
	}
	source, data := l.newReader(last.file), make([]byte, size)
	defer func() { _ = source.close() }() // it was only read
	var r record
	if source.readAt(data, offset) != nil || !r.decode(data, last.file.salt, offset) || r.shard != id || r.Seq != last.Last || r.lead == 0 {
		return proof{}
	}
	return proof{commit: r.commit(), entry: r.Position}
}
