package wire

import (
	"encoding/binary"
	"errors"
	"net/http"
	"strconv"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/release"
)

// LevelHeader has the highest level that a client or a command knows. Those before release 0.6.0 name none.
const LevelHeader = "Catena-Client-Level"

// CheckSender refuses a client or a command that names no level. It could not follow a partition that has moved,
// decode a deadline, or copy a commit over several partitions whole.
func CheckSender(request http.Header) error {
	if request.Get(LevelHeader) == "" {
		return errors.New("this client or command is from before release 0.6.0, and too old for the cluster; upgrade it")
	}
	return nil
}

// SenderLevel returns the level that a request names. One that names none counts as this build's, and is left to CheckSender.
func SenderLevel(request http.Header) release.Level {
	level, err := strconv.ParseUint(request.Get(LevelHeader), 10, 8)
	if err != nil {
		return release.Highest
	}
	return release.Level(level)
}

// WithLevel adds LevelHeader to a request's.
func WithLevel(request http.Header) http.Header {
	request.Set(LevelHeader, strconv.Itoa(int(release.Highest)))
	return request
}

// AppendMoved encodes the reply of a shard that does not own the call's partition. It owns none of
// the range, and names the shard that it last knew to. The reply says nothing about the call's ID.
func AppendMoved(b []byte, to cluster.Ownership) []byte {
	return AppendOwnership((&Outcome{Status: Retryable, Reason: ReasonMoved}).Append(b), to)
}

// DecodeMoved reads what AppendMoved wrote.
func DecodeMoved(reply []byte) (cluster.Ownership, error) {
	d := NewDecoder(reply)
	new(Outcome).Decode(&d)
	to := DecodeOwnership(&d)
	return to, d.Err()
}

// AppendOwnership encodes o. Shards store it in this form too.
func AppendOwnership(b []byte, o cluster.Ownership) []byte {
	for _, n := range [...]uint64{uint64(o.First), uint64(o.Last), uint64(o.Shard), o.Since} {
		b = binary.AppendUvarint(b, n)
	}
	return b
}

// DecodeOwnership reads what AppendOwnership wrote.
func DecodeOwnership(d *Decoder) cluster.Ownership {
	first, last, shard, since := d.Uvarint(), d.Uvarint(), d.Uvarint(), d.Uvarint()
	if first > last || shard >= cluster.MaxShards {
		d.Fail()
	}
	return cluster.Ownership{HashRange: cluster.HashRange{First: cluster.Hash(first), Last: cluster.Hash(last)}, Shard: cluster.ShardID(shard), Since: since}
}
