package transport

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"strings"
	"testing"
	"testing/iotest"

	"pgregory.net/rapid"

	"example.com/catena/internal/base/protocol/cluster"
)

func TestFramesSurviveAnySplitting(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		sizes := rapid.SliceOf(rapid.OneOf(rapid.IntRange(0, 40), rapid.IntRange(0, 3*minChunk), rapid.IntRange(maxChunk-20, maxChunk+20))).Draw(t, "sizes")
		var stream []byte
		for i, size := range sizes {
			start := len(stream)
			stream = append(BeginFrame(stream, cluster.ShardID(i)), bytes.Repeat([]byte{byte(i)}, size)...)
			EndFrame(stream[start:])
		}
		var source io.Reader = bytes.NewReader(stream)
		if rapid.Bool().Draw(t, "split") {
			source = iotest.DataErrReader(iotest.HalfReader(source))
		}
		frames := NewFrameReader(source)
		var bodies [][]byte
		for i := range sizes {
			shard, body, err := frames.Next()
			if err != nil || int(shard) != i {
				t.Fatalf("frame %d: shard %d, %v", i, shard, err)
			}
			bodies = append(bodies, body)
		}
		for i, body := range bodies {
			if !bytes.Equal(body, bytes.Repeat([]byte{byte(i)}, sizes[i])) {
				t.Fatalf("frame %d changed after later reads", i)
			}
		}
	})
}

func FuzzFrameReader(f *testing.F) {
	f.Add([]byte{1, 0, 0, 0, 2, 0, 0, 0, 9})
	f.Add([]byte{0xff, 0xff, 0xff, 0xff, 0, 0, 0, 0})
	f.Fuzz(func(t *testing.T, stream []byte) {
		total := 0
		for frames := NewFrameReader(bytes.NewReader(stream)); ; {
			_, body, err := frames.Next()
			if err != nil {
				return
			}
			if total += frameHeader + len(body); total > len(stream) {
				t.Fatalf("%d bytes of frames from %d", total, len(stream))
			}
		}
	})
}

func TestSenderRefusesWhenFull(t *testing.T) {
	s := NewSender(10)
	body := func(b []byte) []byte { return append(b, "hello"...) }
	if !s.Send(1, body) || s.Send(1, body) {
		t.Fatal("want the first frame accepted and the second refused")
	}
	if s.Discard(); !s.Send(1, body) {
		t.Fatal("an emptied sender refused a frame")
	}
}

func TestOnlyLoopbackByDefault(t *testing.T) {
	if _, err := new(Network).Listen("0.0.0.0:0"); err == nil || !strings.Contains(err.Error(), "--insecure") {
		t.Fatalf("got %v, want an error that names --insecure", err)
	}
}

func TestServerRefusals(t *testing.T) {
	var n Network
	l, err := n.Listen("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	server := n.Server(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if SameCluster(w, r, "ours") && r.URL.Path == "/stream" {
			if conn, err := Accept(w, r); err == nil {
				_ = conn.Close()
			}
		}
	}))
	defer server.Close()
	go func() { _ = server.Serve(l) }()

	for name, c := range map[string]struct {
		path, host, header, value string
		want                      int
	}{
		"plain":          {path: "/", want: http.StatusOK},
		"other site":     {path: "/", header: "Sec-Fetch-Site", value: "cross-site", want: http.StatusForbidden},
		"rebound name":   {path: "/", host: "game.example", want: http.StatusForbidden},
		"other cluster":  {path: "/", header: ClusterHeader, value: "theirs", want: http.StatusMisdirectedRequest},
		"unknown format": {path: "/stream", header: "Upgrade", value: "catena/9", want: http.StatusUpgradeRequired},
	} {
		req, _ := http.NewRequestWithContext(context.Background(), http.MethodPost, n.URL(l.Addr().String(), c.path), nil)
		if req.Host = c.host; c.header != "" {
			req.Header.Set(c.header, c.value)
		}
		resp, err := n.HTTPClient().Do(req)
		if err != nil {
			t.Fatal(err)
		}
		if _ = resp.Body.Close(); resp.StatusCode != c.want {
			t.Errorf("%s: status %d, want %d", name, resp.StatusCode, c.want)
		}
	}
}
