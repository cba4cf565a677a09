package gateway

import (
	"strings"
	"unicode/utf8"
	"unsafe"

	"google.golang.org/protobuf/encoding/protowire"

	"example.com/catena/api"
	"example.com/catena/internal/base/protocol/wire"
)

// usualCommit decodes a Call that is a short commit with the common operations, into
// space that it reuses. The library takes 30 allocations and reflection for a trade,
// which is more than the rest of the gateway. Anything else, and every error, is left to it.
type usualCommit struct {
	call     api.Call
	wrapper  api.Call_Commit
	request  api.CommitRequest
	named    api.CommitRequest_Id
	expiring api.CommitRequest_ExpiringId
	list     [16]*api.Operation
	ops      [16]usualOperation
}

type usualOperation struct {
	op                     api.Operation
	key                    api.Operation_Key
	put                    api.Operation_Put
	putBytes               api.Operation_PutBytes
	setCounter             api.Operation_SetCounter
	add                    api.Operation_Add
	spend                  api.Operation_Spend
	moveTo                 api.Operation_MoveTo
	credit                 api.Operation_Credit
	floor, ceiling         int64
	partition, toPartition string
}

// A field starts with its number, and then three bits for its type: a number, or something with a length.
const (
	numberField = uint64(protowire.VarintType)
	sizedField  = uint64(protowire.BytesType)
)

// decode returns nil for any other call. The result points into data, and lasts until the next decode.
func (u *usualCommit) decode(data []byte) *api.Call {
	u.call.Request, u.call.TimeoutMs = nil, 0
	d := wire.NewDecoder(data)
	for d.More() {
		switch field := d.Uvarint(); {
		case field == 1<<3|sizedField && u.call.Request == nil && u.decodeRequest(d.Bytes()):
			u.wrapper.Commit, u.call.Request = &u.request, &u.wrapper
		case field == 4<<3|numberField:
			u.call.TimeoutMs = uint32(d.Uvarint())
		default:
			return nil
		}
	}
	if d.Err() != nil {
		return nil
	}
	return &u.call
}

func (u *usualCommit) decodeRequest(data []byte) bool {
	r := &u.request
	r.Partition, r.RequestId, r.Ops = "", nil, u.list[:0]
	d := wire.NewDecoder(data)
	for d.More() {
		switch field, next := d.Uvarint(), len(r.Ops); {
		case field == 1<<3|sizedField:
			r.Partition = text(&d)
		case field == 2<<3|sizedField:
			// The call keeps its ID, which must not keep the whole message in memory.
			u.named.Id, r.RequestId = strings.Clone(text(&d)), &u.named
		case field == 3<<3|sizedField:
			u.expiring.ExpiringId, r.RequestId = text(&d), &u.expiring
		case field == 4<<3|sizedField && next < len(u.ops) && u.ops[next].decode(d.Bytes()):
			r.Ops = append(r.Ops, &u.ops[next].op)
		default:
			return false
		}
	}
	return d.Err() == nil
}

func (u *usualOperation) decode(data []byte) bool {
	op := &u.op
	op.Subject, op.Action, op.Floor, op.Ceiling, op.Partition, op.ToPartition = nil, nil, nil, nil, nil, nil
	d := wire.NewDecoder(data)
	for d.More() {
		switch d.Uvarint() {
		case 1<<3 | sizedField:
			u.key.Key, op.Subject = text(&d), &u.key
		case 3<<3 | sizedField:
			u.put.Put, op.Action = text(&d), &u.put
		case 4<<3 | sizedField:
			u.putBytes.PutBytes, op.Action = d.Bytes(), &u.putBytes
		case 5<<3 | numberField:
			u.setCounter.SetCounter, op.Action = d.Varint(), &u.setCounter
		case 6<<3 | numberField:
			u.add.Add, op.Action = d.Varint(), &u.add
		case 10<<3 | sizedField:
			u.moveTo.MoveTo, op.Action = text(&d), &u.moveTo
		case 19<<3 | numberField:
			u.floor, op.Floor = d.Varint(), &u.floor
		case 20<<3 | numberField:
			u.ceiling, op.Ceiling = d.Varint(), &u.ceiling
		case 21<<3 | numberField:
			u.spend.Spend, op.Action = d.Varint(), &u.spend
		case 24<<3 | numberField:
			u.credit.Credit, op.Action = d.Varint(), &u.credit
		case 25<<3 | sizedField:
			u.partition, op.Partition = text(&d), &u.partition
		case 26<<3 | sizedField:
			u.toPartition, op.ToPartition = text(&d), &u.toPartition
		default:
			return false
		}
	}
	return d.Err() == nil
}

// text reads a string without a copy. Nothing writes to a batch's bytes.
func text(d *wire.Decoder) string {
	b := d.Bytes()
	if !utf8.Valid(b) {
		d.Fail()
	}
	return unsafe.String(unsafe.SliceData(b), len(b))
}
