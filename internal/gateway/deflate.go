package gateway

import (
	"errors"
	"io"
	"sync"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/s2"
)

// worthCompressing is the size below which compressing a reply costs more than the call.
const worthCompressing = 64 << 10

// deflater compresses a reply only if that is worth the time. Connect has chosen gzip by the reply's
// size alone, so any other reply goes out in gzip's stored blocks, which cost a copy and a checksum.
type deflater struct {
	out io.Writer
	// chosen is taken from a pool at the reply's first write. Connect writes a reply in one piece.
	chosen *gzip.Writer
	from   *sync.Pool
}

// A writer is large, and each compressed request has deflaters of its own.
var packing, storing = writersAt(gzip.DefaultCompression), writersAt(gzip.NoCompression)

func writersAt(level int) *sync.Pool {
	return &sync.Pool{New: func() any {
		w, _ := gzip.NewWriterLevel(nil, level) // the level is valid
		return w
	}}
}

func (z *deflater) Reset(out io.Writer) { *z = deflater{out: out} }

func (z *deflater) Write(p []byte) (int, error) {
	if z.chosen == nil {
		if z.from = storing; len(p) >= worthCompressing && shrinks(p) {
			z.from = packing
		}
		z.chosen = z.from.Get().(*gzip.Writer)
		z.chosen.Reset(z.out)
	}
	return z.chosen.Write(p)
}

// Close may be called again.
func (z *deflater) Close() error {
	if z.out == nil {
		return nil
	}
	_, err := z.Write(nil)
	err = errors.Join(err, z.chosen.Close())
	// A writer in the pool must not keep the reply's buffer.
	z.chosen.Reset(io.Discard)
	z.from.Put(z.chosen)
	z.Reset(nil)
	return err
}

// shrinks reports whether repeats make up an eighth of samples from all over the reply.
// So random bytes do not pass in base64 either, where the quarter that gzip saves costs the most.
func shrinks(reply []byte) bool {
	const samples, sampleSize = 8, 8 << 10
	var tried, saved int
	for at := 0; at < len(reply); at += max(len(reply)/samples, sampleSize) {
		sample := reply[at:min(at+sampleSize, len(reply))]
		if size := s2.EstimateBlockSize(sample); size >= 0 {
			saved += len(sample) - size
		}
		tried += len(sample)
	}
	return saved > tried/8
}
