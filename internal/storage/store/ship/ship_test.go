package ship

import (
	"bytes"
	"errors"
	"io"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/catena/internal/base/files/durable"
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

// brokenAfter takes so many bytes, and then fails.
type brokenAfter struct {
	bytes.Buffer
	limit int
}

func (b *brokenAfter) Write(p []byte) (int, error) {
	n, _ := b.Buffer.Write(p[:min(len(p), b.limit-b.Len())])
	if n < len(p) {
		return n, io.ErrClosedPipe
	}
	return n, nil
}

func TestAStreamGoesOnFromAnyByteThatWasSent(t *testing.T) {
	source, names := vfs.NewMem(), []string{"a", "empty", "large"}
	for i, size := range []int{10, 0, 2*BufferSize + 10} {
		if err := durable.ReplaceFile(source, "/"+names[i], bytes.Repeat([]byte("catena!"), size)[:size]); err != nil {
			t.Fatal(err)
		}
	}
	verified := 0
	newSender := func() *Sender { return NewSender(source, "/", names, func(string) error { verified++; return nil }) }
	var whole bytes.Buffer
	if err := newSender().Send(t.Context(), &whole, 0); err != nil {
		t.Fatal(err)
	}
	for sent := 0; sent < whole.Len(); sent++ {
		if sent > 100 && sent < whole.Len()-20 && sent%50021 != 0 {
			continue
		}
		for _, lost := range []int{0, min(sent, 9), sent / 2} {
			verified = 0
			s, got := newSender(), &brokenAfter{limit: sent}
			if s.Send(t.Context(), struct{ io.Writer }{got}, 0) == nil {
				t.Fatal("a broken stream gave no error")
			}
			got.Truncate(sent - lost)
			if err := s.Send(t.Context(), &got.Buffer, int64(sent-lost)); err != nil || !bytes.Equal(got.Bytes(), whole.Bytes()) || verified != len(names) {
				t.Fatalf("after %d bytes, of which %d were lost: %v, with %d bytes and %d files verified", sent, lost, err, got.Len(), verified)
			}
		}
	}
	if newSender().Send(t.Context(), io.Discard, 100) == nil {
		t.Error("a stream went on from a byte that was never sent")
	}
}

func TestNoStreamWithARefusedFileIsReceived(t *testing.T) {
	source, names, errDamaged := vfs.NewMem(), []string{"first", "last"}, errors.New("damaged")
	for _, name := range names {
		if err := durable.ReplaceFile(source, "/"+name, []byte("content")); err != nil {
			t.Fatal(err)
		}
	}
	for _, damaged := range names {
		s := NewSender(source, "/", names, func(path string) error {
			if path == "/"+damaged {
				return errDamaged
			}
			return nil
		})
		var stream bytes.Buffer
		// The second attempt goes on from behind the damaged file.
		for range 2 {
			if err := s.Send(t.Context(), &stream, int64(stream.Len())); !errors.Is(err, errDamaged) {
				t.Fatalf("with %s damaged, sending gave %v", damaged, err)
			}
			if err := Receive(t.Context(), vfs.NewMem(), "/", bytes.NewReader(stream.Bytes())); !errors.Is(err, io.ErrUnexpectedEOF) {
				t.Fatalf("with %s damaged, receiving gave %v", damaged, err)
			}
		}
	}
}
