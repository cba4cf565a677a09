package gateway

import (
	"compress/gzip"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"

	"connectrpc.com/connect"
)

// inflating serves a compressed request with a handler of its own, whose decompressor charges the request's claim.
// The size of a message shows only as it is inflated, and connect does not tell a decompressor whose it is.
func inflating(handler func(...connect.HandlerOption) http.Handler) http.Handler {
	with := func(leastInGzip int, decompressor func() connect.Decompressor) http.Handler {
		return handler(connect.WithCompression("gzip", decompressor, func() connect.Compressor { return new(deflater) }), connect.WithCompressMinBytes(leastInGzip))
	}
	plain := with(worthCompressing, func() connect.Decompressor { return new(gzip.Reader) })
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		headers := []string{"Content-Encoding", "Grpc-Encoding", "Connect-Content-Encoding"}
		if !slices.ContainsFunc(headers, func(name string) bool { return r.Header.Get(name) == "gzip" }) {
			plain.ServeHTTP(w, r)
			return
		}
		// Gzip has the only checksum that stock clients know, so a caller that uses it both ways gets every reply in it.
		leastInGzip := worthCompressing
		if r.Header.Get("Content-Encoding") != "gzip" || strings.Contains(r.Header.Get("Accept-Encoding"), "gzip") {
			leastInGzip = 0
		}
		with(leastInGzip, func() connect.Decompressor { return &inflater{claim: claimOf(r.Context())} }).ServeHTTP(w, r)
	})
}

type inflater struct {
	gzip.Reader
	claim *claim
	size  int
}

func (z *inflater) Reset(compressed io.Reader) error {
	z.size = 0
	return z.Reader.Reset(compressed)
}

func (z *inflater) Read(p []byte) (int, error) {
	n, err := z.Reader.Read(p)
	if z.size += n; z.size > maxBody {
		// Connect would inflate all the rest, to name its size.
		return 0, connect.NewError(connect.CodeResourceExhausted, fmt.Errorf("the message is larger than %d bytes", maxBody))
	}
	if _, ok := z.claim.charge(copies * n); n > 0 && !ok {
		return 0, connect.NewError(connect.CodeUnavailable, errFull)
	}
	return n, err
}
