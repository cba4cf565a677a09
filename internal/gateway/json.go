package gateway

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/go-json-experiment/json/jsontext"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
)

var byteOrderMark = []byte("\uFEFF")

// Unmarshal reads a request from JSON. It refuses bad syntax, and an unknown field or a null by name.
func Unmarshal(document []byte, into proto.Message) error {
	document = bytes.TrimPrefix(document, byteOrderMark)
	if len(bytes.TrimSpace(document)) == 0 {
		return errors.New("the JSON document is empty")
	}
	if jsonElements(document) > maxElements {
		return errTooManyElements
	}
	if err := checkStrictly(document); err != nil {
		return err
	}
	if err := protojson.Unmarshal(document, into); err != nil {
		return fmt.Errorf("JSON %s", strings.TrimSpace(strings.TrimPrefix(err.Error(), "proto:")))
	}
	return nil
}

// Marshal writes a response as one line of JSON, with the schema's field names.
func Marshal(m proto.Message) ([]byte, error) {
	// A buffer that had to grow would hold a large response several times over.
	line := make([]byte, 0, itemOverhead+proto.Size(m)*3/2)
	line, err := protojson.MarshalOptions{UseProtoNames: true}.MarshalAppend(line, m)
	if err != nil {
		return nil, err
	}
	// protojson varies its spacing from build to build.
	end, copied := 0, 0
	for i := range outsideStrings(line) {
		if line[i] == ' ' {
			end, copied = end+copy(line[end:], line[copied:i]), i+1
		}
	}
	end += copy(line[end:], line[copied:])
	return append(line[:end], '\n'), nil
}

// jsonCodec replaces connect's codec of that name, which ignores unknown fields.
type jsonCodec string

func (c jsonCodec) Name() string                { return string(c) }
func (jsonCodec) Marshal(m any) ([]byte, error) { return Marshal(m.(proto.Message)) }

func (jsonCodec) Unmarshal(data []byte, m any) error {
	if b, ok := m.(*batch); ok {
		return b.splitJSON(data)
	}
	return Unmarshal(data, m.(proto.Message))
}

var errNotCalls = errors.New(`the JSON document must be {"calls": [...]}, with no other field`)

func (b *batch) splitJSON(document []byte) error {
	b.isJSON = true
	// A name that is repeated, or text that is not UTF-8, is the fault of one call.
	d := jsontext.NewDecoder(bytes.NewBuffer(bytes.TrimPrefix(document, byteOrderMark)), jsontext.AllowDuplicateNames(true), jsontext.AllowInvalidUTF8(true))
	if err := expectToken(d, '{'); err != nil {
		return err
	}
	if d.PeekKind() == '"' {
		if name, err := d.ReadToken(); err != nil || name.String() != "calls" {
			return errNotCalls
		}
		if err := expectToken(d, '['); err != nil {
			return err
		}
		for d.PeekKind() != ']' {
			call, err := d.ReadValue()
			if err != nil {
				return fmt.Errorf("JSON: %w", err)
			}
			if err := b.add(bytes.Clone(call)); err != nil {
				return err
			}
		}
		_, _ = d.ReadToken() // it is the bracket
	}
	if err := expectToken(d, '}'); err != nil {
		return err
	}
	if _, err := d.ReadToken(); err != io.EOF {
		return errNotCalls
	}
	return nil
}

func expectToken(d *jsontext.Decoder, kind jsontext.Kind) error {
	token, err := d.ReadToken()
	switch {
	case err != nil && err != io.EOF:
		return fmt.Errorf("JSON: %w", err)
	case token.Kind() != kind:
		return errNotCalls
	}
	return nil
}
