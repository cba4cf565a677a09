package gateway

import (
	"bytes"
	"errors"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"example.com/catena/api"
)

// protoCodec replaces connect's, to count a request's fields before it decodes them.
type protoCodec struct{}

func (protoCodec) Name() string                  { return "proto" }
func (protoCodec) Marshal(m any) ([]byte, error) { return proto.Marshal(m.(proto.Message)) }

func (protoCodec) Unmarshal(data []byte, m any) error {
	if b, ok := m.(*batch); ok {
		return b.splitProto(data)
	}
	return unmarshalProto(data, m.(proto.Message))
}

func unmarshalProto(data []byte, into proto.Message) error {
	// A field takes two bytes at least.
	if _, isCall := into.(*api.Call); len(data) > 2*maxElements && protoElements(data, isCall) > maxElements {
		return errTooManyElements
	}
	return proto.Unmarshal(data, into)
}

// protoElements counts fields, and leaves bad ones to the decoder. The schema's requests
// repeat fields only at the top, and a Call has its request nested one level down.
func protoElements(data []byte, nested bool) (count int) {
	for ; len(data) > 0; count++ {
		_, content, size := nextField(data)
		if size < 0 {
			break
		}
		if data = data[size:]; nested {
			count += protoElements(content, false)
		}
	}
	return count
}

// nextField returns a negative size for a bad field, and content only for one that has a length.
func nextField(data []byte) (number protowire.Number, content []byte, size int) {
	number, kind, tagSize := protowire.ConsumeTag(data)
	if tagSize < 0 {
		return 0, nil, tagSize
	}
	if kind == protowire.BytesType {
		content, size = protowire.ConsumeBytes(data[tagSize:])
	} else {
		size = protowire.ConsumeFieldValue(number, kind, data[tagSize:])
	}
	if size < 0 {
		return 0, nil, size
	}
	return number, content, tagSize + size
}

func (b *batch) splitProto(data []byte) error {
	const callsField = 1
	// The caller reuses data.
	for data = bytes.Clone(data); len(data) > 0; {
		number, call, size := nextField(data)
		if size < 0 {
			return protowire.ParseError(size)
		}
		if number != callsField || call == nil {
			return errors.New("the message Calls has a field that this node does not know")
		}
		if err := b.add(call); err != nil {
			return err
		}
		data = data[size:]
	}
	return nil
}
