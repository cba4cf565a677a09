package ship

import (
	"bytes"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/catena/internal/base/durable"
)

// FuzzReceive checks that no stream writes outside the folder, and that only an intact one is accepted.
func FuzzReceive(f *testing.F) {
	source, stream := vfs.NewMem(), new(bytes.Buffer)
	if err := durable.ReplaceFile(source, "/000001.sst", []byte("content")); err != nil {
		f.Fatal(err)
	}
	if err := NewSender(source, "/", []string{"000001.sst"}, func(string) error { return nil }).Send(f.Context(), stream, 0); err != nil {
		f.Fatal(err)
	}
	f.Add(stream.Bytes())
	f.Add(bytes.Replace(stream.Bytes(), []byte("000"), []byte("../"), 1))
	f.Fuzz(func(t *testing.T, b []byte) {
		fs := vfs.NewMem()
		if err := fs.MkdirAll("in", 0o700); err != nil {
			t.Fatal(err)
		}
		err := Receive(t.Context(), fs, "in", bytes.NewReader(b))
		if names, _ := fs.List("/"); len(names) != 1 {
			t.Fatalf("the root has %v", names)
		}
		content, _ := durable.ReadFile(fs, "in/000001.sst")
		if intact := bytes.HasPrefix(b, stream.Bytes()); intact != (err == nil) || (intact && string(content) != "content") {
			t.Fatalf("intact is %v, but got %q and %v", intact, content, err)
		}
	})
}
