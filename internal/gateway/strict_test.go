package gateway

import (
	"fmt"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"example.com/catena/api"
)

// eachField visits every field under a message, with a document in which %s stands for its value.
func eachField(m protoreflect.MessageDescriptor, path, outer string, visit func(f protoreflect.FieldDescriptor, path, document string)) {
	for i := range m.Fields().Len() {
		f := m.Fields().Get(i)
		for _, name := range []string{string(f.Name()), f.JSONName()} {
			path, document := path+name, fmt.Sprintf(outer, `{"`+name+`":%s}`)
			if visit(f, path, document); f.IsList() {
				path, document = path+"[0]", fmt.Sprintf(document, "[%s]")
				visit(f, path, document)
			}
			if f.Message() != nil {
				eachField(f.Message(), path+".", document, visit)
			}
		}
	}
}

func TestNoFieldOfAnyCallTakesNullOrNaN(t *testing.T) {
	for _, request := range []proto.Message{new(api.CommitRequest), new(api.ReadRequest), new(api.ResolveRequest)} {
		eachField(request.ProtoReflect().Descriptor(), "", "%s", func(f protoreflect.FieldDescriptor, path, document string) {
			err := Unmarshal(fmt.Appendf(nil, document, "null"), request)
			if err == nil || !strings.Contains(err.Error(), `"`+path+`" is null`) {
				t.Errorf("null for %s gave %v", path, err)
			}
			if f.Kind() == protoreflect.StringKind || f.Kind() == protoreflect.BytesKind {
				return
			}
			for _, value := range []string{`NaN`, `"NaN"`, `"-Infinity"`, `""`, `"null"`, `"undefined"`, `-1e999`, `0.5`} {
				if Unmarshal(fmt.Appendf(nil, document, value), request) == nil {
					t.Errorf("%s took %s", path, value)
				}
			}
		})
	}
}

func TestTheWordNullIsText(t *testing.T) {
	var request api.CommitRequest
	err := Unmarshal([]byte(`{"ops":[{"key":"null","put":"{\"floor\":null}"}]}`), &request)
	if err != nil || request.GetOps()[0].GetPut() != `{"floor":null}` {
		t.Fatalf("got %v, %v", &request, err)
	}
}

func TestOnlyJSONIsTaken(t *testing.T) {
	for _, number := range []string{`-100e`, `100E`, `1.0e`, `100e+`, `01`, `+1`, `1.`, `"100e"`, `"100e,"`, `"1,000"`} {
		for _, rest := range []string{``, ` `, `,"floor":0`, `,"floor":null`} {
			if document := `{"ops":[{"key":"k","add":` + number + rest + `}]}`; Unmarshal([]byte(document), new(api.CommitRequest)) == nil {
				t.Errorf("%s was taken", document)
			}
		}
	}
}
