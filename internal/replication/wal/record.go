package wal

import (
	"encoding/binary"
	"hash/crc32"
	"iter"

	"example.com/catena/internal/base/protocol/cluster"
)

// kind says what a record does.
type kind uint16

const (
	kindEntry kind = iota + 1
	kindHistory
	kindErase
	// kindDrop forgets the span of entries in its payload.
	kindDrop
	// kindTable holds the slots of one track.
	kindTable
	kindCheckpoint
	// kindSuccessor describes the next segment, which durably exists.
	kindSuccessor
	// Only release 0.2.0 wrote kindDamageFound.
	kindDamageFound
	kindDamageForgotten
	// kindMark changes nothing. Like any record it proves that earlier rounds were synced.
	// Its payload, if it has one, is an offset before which the values of all records were too.
	kindMark
	// kindReach raises a shard's reach to the number in its payload.
	kindReach
	// kindLoss drops the span of entries in its payload, which could not be read back.
	kindLoss
	// kindMemo replaces a shard's memo.
	kindMemo
	// kindDisown says whether the shard's database is that of an erased copy.
	kindDisown
	// kindHollow is an entry whose large values lie in a draft.
	kindHollow
	// kindScattered is one whose values each have an address of their own. Only release 0.6.0 wrote it.
	kindScattered
	// kindSummedHollow is a hollow entry behind the sum of the whole one. It needs release.Level3.
	kindSummedHollow
)

// lacksValues reports whether it is a kind of entry that refers to drafts.
func (k kind) lacksValues() bool {
	return k == kindHollow || k == kindScattered || k == kindSummedHollow
}

const (
	headerSize  = 40
	recordAlign = 8
)

var (
	le         = binary.LittleEndian
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
)

// record is the unit of every log file. internal/replication/wal/FORMAT.md has the layout.
type record struct {
	kind  kind
	shard cluster.ShardID
	cluster.Entry
	// lead is how far an entry was ahead of the commit point when it was logged.
	lead lead
	// offset is the record's place in its file.
	offset uint32
	// synced is how much of the file was durable before the record was written.
	synced uint32
}

func (r *record) size() int { return roundUp(headerSize+len(r.Payload), recordAlign) }

func (r *record) end() uint32 { return r.offset + uint32(r.size()) }

func roundUp(n, powerOfTwo int) int { return (n + powerOfTwo - 1) &^ (powerOfTwo - 1) }

// payloadSum is the part of a record's checksum that does not depend on its
// place, so that it can be worked out before the log's lock is taken. For an entry it is the cluster.EntrySum.
func payloadSum(payload []byte) uint32 { return uint32(cluster.SumOf(payload)) }

// The file's salt is split between the tag and the checksum. So neither the
// old content of a recycled file nor a user's bytes can pass as a record.
func recordTag(salt uint64, offset uint32) uint32 { return uint32(salt) ^ offset }

func recordSum(salt uint64, header []byte, sum uint32) uint32 {
	return crc32.Update(sum^uint32(salt>>32), castagnoli, header[8:headerSize])
}

// encode fills dst, which has r.size() bytes. sum is the payloadSum.
func (r *record) encode(dst []byte, salt uint64, sum uint32) {
	r.encodeHeader(dst, salt, sum)
	clear(dst[headerSize+copy(dst[headerSize:], r.Payload):])
}

func (r *record) encodeHeader(dst []byte, salt uint64, sum uint32) {
	le.PutUint32(dst[0:], recordTag(salt, r.offset))
	le.PutUint32(dst[8:], r.synced)
	le.PutUint32(dst[12:], uint32(len(r.Payload)))
	le.PutUint16(dst[16:], uint16(r.kind))
	le.PutUint16(dst[18:], uint16(r.lead))
	le.PutUint32(dst[20:], uint32(r.shard))
	le.PutUint64(dst[24:], uint64(r.Epoch))
	le.PutUint64(dst[32:], uint64(r.Seq))
	le.PutUint32(dst[4:], recordSum(salt, dst, sum))
}

// decode reads the record at the start of b, which came from the given offset
// of a file. The payload points into b.
func (r *record) decode(b []byte, salt uint64, offset uint32) bool {
	if len(b) < headerSize || le.Uint32(b) != recordTag(salt, offset) {
		return false
	}
	end := headerSize + int(le.Uint32(b[12:]))
	if roundUp(end, recordAlign) > len(b) {
		return false
	}
	r.offset = offset
	r.synced = le.Uint32(b[8:])
	r.kind, r.lead = kind(le.Uint16(b[16:])), lead(le.Uint16(b[18:]))
	r.shard = cluster.ShardID(le.Uint32(b[20:]))
	r.Epoch = cluster.Epoch(le.Uint64(b[24:]))
	r.Seq = cluster.Seq(le.Uint64(b[32:]))
	r.Payload = b[headerSize:end:end]
	r.Sum = cluster.SumOf(r.Payload)
	return le.Uint32(b[4:]) == recordSum(salt, b, uint32(r.Sum))
}

// records yields every valid record in a file's content, also those that
// follow a bad stretch. The record is reused between steps.
func records(data []byte, salt uint64) iter.Seq[*record] {
	return func(yield func(*record) bool) {
		var r record
		for at := 0; at+headerSize <= len(data); {
			if !r.decode(data[at:], salt, uint32(at)) {
				at += recordAlign
				continue
			}
			at += r.size()
			if !yield(&r) {
				return
			}
		}
	}
}
