package serve

import (
	"bytes"
	"testing"

	"example.com/catena/internal/backup/format"
)

func TestRawFramesOfAnySizeAreZstandard(t *testing.T) {
	var frames, want []byte
	for _, size := range []int{1, 128<<10 - 1, 128 << 10, 128<<10 + 1, 5 << 20} {
		content := bytes.Repeat([]byte("trade"), size)[:size]
		frames, want = appendRawFrame(frames, content), append(want, content...)
	}
	if got, err := format.EntryUnpacker.DecodeAll(frames, nil); err != nil || !bytes.Equal(got, want) {
		t.Errorf("%d bytes of %d came back: %v", len(got), len(want), err)
	}
}
