package gateway

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"strings"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
)

// Unmarshal reads a request from JSON. It refuses an unknown field, or a null, by name.
func Unmarshal(document []byte, into proto.Message) error {
	document = bytes.TrimPrefix(document, []byte("\uFEFF"))
	if len(bytes.TrimSpace(document)) == 0 {
		return errors.New("the JSON document is empty")
	}
	if jsonElements(document) > maxElements {
		return errTooManyElements
	}
	if err := refuseNull(document); err != nil {
		return err
	}
	if err := protojson.Unmarshal(document, into); err != nil {
		return fmt.Errorf("JSON %s", strings.TrimSpace(strings.TrimPrefix(err.Error(), "proto:")))
	}
	return nil
}

// Marshal writes a response as one line of JSON, with the schema's field names.
func Marshal(m proto.Message) ([]byte, error) {
	loose, err := protojson.MarshalOptions{UseProtoNames: true}.Marshal(m)
	if err != nil {
		return nil, err
	}
	// protojson varies its spacing from build to build.
	var line bytes.Buffer
	if err := json.Compact(&line, loose); err != nil {
		return nil, err
	}
	return append(line.Bytes(), '\n'), nil
}

// jsonCodec replaces connect's codec of that name, which ignores unknown fields.
type jsonCodec string

func (c jsonCodec) Name() string                     { return string(c) }
func (jsonCodec) Marshal(m any) ([]byte, error)      { return Marshal(m.(proto.Message)) }
func (jsonCodec) Unmarshal(data []byte, m any) error { return Unmarshal(data, m.(proto.Message)) }
