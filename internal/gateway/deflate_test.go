package gateway

import (
	"bytes"
	"compress/gzip"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"testing"

	"connectrpc.com/connect"
)

type sampleReply struct {
	name    string
	bytes   []byte
	shrinks bool
}

func sampleReplies(size int) []sampleReply {
	random, text := make([]byte, size), []byte(nil)
	source := rand.NewChaCha8([32]byte{})
	_, _ = source.Read(random)
	for len(text) < size {
		text = fmt.Appendf(text, `{"key":"player-%d/gold","counter":"%d","version":"%d"},`, len(text), source.Uint64()%1000, source.Uint64()%1e6)
	}
	return []sampleReply{
		{"random", random, false},
		{"text", text[:size], true},
		{"base64", base64.StdEncoding.AppendEncode(nil, random)[:size], false},
		{"random and then text", slices.Concat(random[:size/2], text[:size/2]), true},
	}
}

func TestOnlyRepliesThatShrinkAreCompressed(t *testing.T) {
	z := new(deflater)
	for _, reply := range slices.Concat(sampleReplies(64<<10), sampleReplies(3<<20), []sampleReply{{name: "empty"}}) {
		var out bytes.Buffer
		z.Reset(&out)
		_, err := bytes.NewReader(reply.bytes).WriteTo(z)
		if err := errors.Join(err, z.Close()); err != nil || out.Len() < len(reply.bytes) != reply.shrinks {
			t.Errorf("%d bytes of %s became %d: %v", len(reply.bytes), reply.name, out.Len(), err)
		}
		in, err := gzip.NewReader(&out)
		if err != nil {
			t.Fatal(err)
		}
		if got, err := io.ReadAll(in); err != nil || !bytes.Equal(got, reply.bytes) {
			t.Errorf("%s does not read back: %v", reply.name, err)
		}
	}
}

func BenchmarkDeflate(b *testing.B) {
	for _, reply := range slices.Concat(sampleReplies(64<<10), sampleReplies(4<<20)) {
		for name, z := range map[string]connect.Compressor{"standard": gzip.NewWriter(nil), "deflater": new(deflater)} {
			b.Run(fmt.Sprint(reply.name, "/", len(reply.bytes), "/", name), func(b *testing.B) {
				var out bytes.Buffer
				b.SetBytes(int64(len(reply.bytes)))
				for b.Loop() {
					out.Reset()
					z.Reset(&out)
					_, _ = z.Write(reply.bytes)
					_ = z.Close()
				}
				b.ReportMetric(float64(out.Len())/float64(len(reply.bytes)), "ratio")
			})
		}
	}
}
