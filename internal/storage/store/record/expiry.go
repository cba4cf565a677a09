package record

import (
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/storage/cross"
	"example.com/catena/internal/storage/store/rows"
)

// Expiry is the record that deletes keys of a partition because their deadlines have passed.
type Expiry struct {
	Partition []byte
	Keys      [][]byte
}

func (*Expiry) kind() recordKind { return kindExpiry }

func (e *Expiry) append(payload []byte) []byte {
	payload = wire.AppendBytes(payload, e.Partition)
	for _, key := range e.Keys {
		payload = wire.AppendBytes(payload, key)
	}
	return payload
}

func (e *Expiry) decode(body *wire.Decoder) {
	e.Partition = cross.DecodePartition(body)
	for body.More() {
		key := body.Bytes()
		if e.Keys = append(e.Keys, key); !isName(key, wire.MaxKey) {
			body.Fail()
		}
	}
}

func (e *Expiry) apply(r *Reader) {
	partition := rows.NewPartition(e.Partition)
	for _, key := range e.Keys {
		r.changes = append(r.changes, Change{partition.Key(rows.Data, key), wire.Value{Version: r.Version}})
	}
}

// Swept is the record that says that no key has a deadline before this. Each replica's next flush drops those items of its earlier ones.
type Swept struct{ Before wire.Deadline }

func (*Swept) kind() recordKind { return kindSwept }

func (s *Swept) append(payload []byte) []byte { return appendUvarints(payload, uint64(s.Before)) }

func (s *Swept) decode(body *wire.Decoder) { s.Before = wire.Deadline(decodeMillis(body)) }

func (s *Swept) apply(r *Reader) { r.Swept = max(r.Swept, s.Before) }
