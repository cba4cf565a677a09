package transport

import (
	"bytes"
	"testing"

	"example.com/catena/internal/base/protocol/wire"
)

func TestASmallBodyKeepsNoChunkOfTheStream(t *testing.T) {
	chunk := bytes.Repeat([]byte("a message, and those of other chains"), wire.Large)
	var p Packer
	var kept [][]byte
	for size := 1; size < 2*wire.Large; size += 1 + size/4 {
		body, _ := p.Keep(chunk[:size], nil)
		if kept = append(kept, body); (&body[0] == &chunk[0]) != (size >= wire.Large) {
			t.Fatalf("a body of %d bytes is at %p, and the chunk at %p", size, body, chunk)
		}
	}
	for _, body := range kept {
		if !bytes.HasPrefix(chunk, body) {
			t.Fatalf("a body of %d bytes was overwritten", len(body))
		}
	}
}
