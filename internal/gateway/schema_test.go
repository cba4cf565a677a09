package gateway

import (
	"encoding/json"
	"os"
	"reflect"
	"testing"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protodesc"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"
	"google.golang.org/protobuf/types/descriptorpb"
	"google.golang.org/protobuf/types/dynamicpb"
)

// releasedSchema is what `protoc -o` made of the schema of 0.7.0.
func releasedSchema(t *testing.T) protoreflect.FileDescriptor {
	var set descriptorpb.FileDescriptorSet
	encoded, err := os.ReadFile("testdata/schema-0.7.0.bin")
	if err == nil {
		err = proto.Unmarshal(encoded, &set)
	}
	if err != nil {
		t.Fatal(err)
	}
	file, err := protodesc.NewFile(set.GetFile()[0], protoregistry.GlobalFiles)
	if err != nil {
		t.Fatal(err)
	}
	return file
}

// withOnly returns a message in which one field is set.
func withOnly(field protoreflect.FieldDescriptor) proto.Message {
	m, of := dynamicpb.NewMessage(field.ContainingMessage()), protoreflect.ValueOf
	value := map[protoreflect.Kind]protoreflect.Value{
		protoreflect.BoolKind: of(true), protoreflect.StringKind: of("é"), protoreflect.BytesKind: of([]byte{0xff}),
		protoreflect.EnumKind: of(protoreflect.EnumNumber(2)), protoreflect.Uint32Kind: of(uint32(7)), protoreflect.Uint64Kind: of(uint64(7)),
		protoreflect.Int64Kind: of(int64(-7)), protoreflect.Sint64Kind: of(int64(-7)),
	}[field.Kind()]
	if field.Message() != nil {
		value = of(dynamicpb.NewMessage(field.Message()))
	}
	if field.IsList() {
		m.Mutable(field).List().Append(value)
	} else {
		m.Set(field, value)
	}
	return m
}

func TestEveryReleasedFieldKeepsItsBytesAndItsJSON(t *testing.T) {
	messages := releasedSchema(t).Messages()
	for i := range messages.Len() {
		fields := messages.Get(i).Fields()
		for j := range fields.Len() {
			t.Run(string(fields.Get(j).FullName()), func(t *testing.T) { checkField(t, fields.Get(j)) })
		}
	}
}

func checkField(t *testing.T, field protoreflect.FieldDescriptor) {
	must := func(encoded []byte, err error) []byte {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
		return encoded
	}
	parse := func(document []byte) (tree any) {
		must(nil, json.Unmarshal(document, &tree))
		return tree
	}
	kind, err := protoregistry.GlobalTypes.FindMessageByName(field.ContainingMessage().FullName())
	must(nil, err)
	old := withOnly(field)
	for _, snake := range []bool{true, false} {
		document, now := must(protojson.MarshalOptions{UseProtoNames: snake}.Marshal(old)), kind.New().Interface()
		must(nil, Unmarshal(document, now))
		if got, want := must(proto.Marshal(now)), must(proto.Marshal(old)); string(got) != string(want) {
			t.Errorf("%s has the bytes %x, and had %x", document, got, want)
		}
		// A node writes the snake names, and a program with the Go stubs the camel ones.
		write := protojson.Marshal
		if snake {
			write = Marshal
		}
		if got := must(write(now)); !reflect.DeepEqual(parse(got), parse(document)) {
			t.Errorf("%s is now written as %s", document, got)
		}
	}
}
