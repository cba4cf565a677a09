package changes

import (
	"encoding/binary"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/wire"
)

// Stage says what a place's version means.
type Stage byte

// The stages. The numbers are in users' cursors.
const (
	// Reading has had all of its range's records through the version, at which the shard owned that range.
	Reading Stage = iota
	// Arriving has had them through the version at which another shard let the range go to this one.
	Arriving
	// Starting has yet to be given a version, by Question.Since. If it has one, its range
	// has since gone on from this shard at that version, to the one that sent it here.
	Starting
)

// Place is how far a consumer has come in one range of partitions.
//
// It names no era. Each era has versions of its own, and a shard knows which ones its history has had.
type Place struct {
	cluster.HashRange
	Shard   cluster.ShardID
	Stage   Stage
	Version wire.Version
	// Copying says that the snapshot is not complete. It has had the keys before Row, in the form of AppendRow.
	Copying bool
	Row     string
}

// MaxRow is the greatest length of a Place's Row.
const MaxRow = 2 + wire.MaxPartition + wire.MaxKey + 1

// AppendRow appends a key in the form that orders a snapshot.
func AppendRow(b, partition, key []byte) []byte {
	return append(append(binary.BigEndian.AppendUint16(b, uint16(len(partition))), partition...), key...)
}

const isCopying = 0x80

// AppendPlaces encodes a list, which is shortest in the order of the ranges.
func AppendPlaces(b []byte, places []Place) []byte {
	b = binary.AppendUvarint(b, uint64(len(places)))
	var next cluster.Hash
	for _, p := range places {
		b = appendHashes(appendHashes(b, p.First-next), p.Last+1-p.First)
		next = p.Last + 1
		b = binary.AppendUvarint(binary.AppendUvarint(b, uint64(p.Shard)), uint64(p.Version))
		if b = append(b, byte(p.Stage)|bit(p.Copying, isCopying)); p.Copying {
			b = wire.AppendBytes(b, p.Row)
		}
	}
	return b
}

// appendHashes puts the high half of a distance last, since the low half of a founding range's is zero.
func appendHashes(b []byte, distance cluster.Hash) []byte {
	return binary.AppendUvarint(b, uint64(distance<<32|distance>>32))
}

func decodeHashes(d *wire.Decoder) cluster.Hash {
	n := cluster.Hash(d.Uvarint())
	return n<<32 | n>>32
}

// DecodePlaces reads what AppendPlaces wrote.
func DecodePlaces(d *wire.Decoder) (places []Place) {
	var next cluster.Hash
	for n := d.Uvarint(); n > 0 && d.Err() == nil; n-- {
		var p Place
		p.First = next + decodeHashes(d)
		next = p.First + decodeHashes(d)
		shard := d.Uvarint()
		p.Last, p.Shard, p.Version = next-1, cluster.ShardID(shard), wire.Version(d.Uvarint())
		stage := d.Byte()
		if p.Stage, p.Copying = Stage(stage&^isCopying), stage&isCopying != 0; p.Copying {
			p.Row = string(d.Bytes())
		}
		if p.First > p.Last || shard >= cluster.MaxShards || p.Stage > Starting || len(p.Row) > MaxRow {
			d.Fail()
		}
		places = append(places, p)
	}
	return places
}

// With returns the places that p becomes if the part of it that lies in moved's range is as moved is.
func (p Place) With(moved Place) (places []Place) {
	moved.HashRange = moved.Within(p.HashRange)
	if before := p; moved.First > p.First {
		before.Last = moved.First - 1
		places = append(places, before)
	}
	places = append(places, moved)
	if after := p; moved.Last < p.Last {
		after.First = moved.Last + 1
		places = append(places, after)
	}
	return places
}
