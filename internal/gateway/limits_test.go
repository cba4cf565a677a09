package gateway

import (
	"bytes"
	"compress/gzip"
	"io"
	"math"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"example.com/catena"
	"example.com/catena/api"
	"example.com/catena/internal/base/memory/ledger"
)

func post(h http.Handler, kind, encoding string, body io.Reader) *httptest.ResponseRecorder {
	w, r := httptest.NewRecorder(), httptest.NewRequest(http.MethodPost, "/v1/commit", body)
	r.ProtoMajor = 2
	r.Header.Set("Content-Type", kind)
	r.Header.Set("Content-Encoding", encoding)
	h.ServeHTTP(w, r)
	return w
}

// isRetryable tells a call that was let in, and met the closed client, from one that found no room.
func isRetryable(w *httptest.ResponseRecorder, cause error) bool {
	body := w.Body.String()
	return w.Code == http.StatusServiceUnavailable && strings.Contains(body, `"outcome":"RETRYABLE"`) && strings.Contains(body, cause.Error())
}

func put(size int) []byte {
	return []byte(`{"partition":"p","id":"i","ops":[{"key":"k","put":"` + strings.Repeat("v", size) + `"}]}`)
}

func TestBodiesInProgressAreBounded(t *testing.T) {
	memory := ledger.New(floor)
	h, large := closedGatewayIn(t, memory), put(catena.MaxValueSize)
	var packed bytes.Buffer
	packer := gzip.NewWriter(&packed)
	if _, err := packer.Write(large); err != nil || packer.Close() != nil {
		t.Fatal(err)
	}
	expect := func(want error, encoding string, body []byte) {
		t.Helper()
		if w := post(h, "application/json", encoding, bytes.NewReader(body)); !isRetryable(w, want) {
			t.Errorf("a body of %d bytes got %d, want %q: %s", len(body), w.Code, want, w.Body)
		}
	}

	for encoding, body := range map[string][]byte{"": large, "gzip": packed.Bytes()} {
		slow, sender := io.Pipe()
		ended := make(chan struct{})
		go func() {
			defer close(ended)
			post(h, "application/json", "", slow)
		}()
		// A read is charged after it returns, so only the next write shows that it has been.
		for _, size := range []int{maxBody - 1<<20, 1} {
			if _, err := sender.Write(make([]byte, size)); err != nil {
				t.Fatal(err)
			}
		}
		expect(catena.ErrClosed, "", put(100))

		waited := make(chan *httptest.ResponseRecorder, 1)
		go func() { waited <- post(h, "application/json", encoding, bytes.NewReader(body)) }()
		for !memory.GatewayLarge.Awaited() {
			if time.Sleep(time.Millisecond); len(waited) > 0 {
				t.Fatalf("a body of %d bytes that had no room got %s", len(body), (<-waited).Body)
			}
		}
		_ = sender.Close()
		<-ended
		if w := <-waited; !isRetryable(w, catena.ErrClosed) {
			t.Errorf("a body of %d bytes that waited got %d: %s", len(body), w.Code, w.Body)
		}
	}
	for range 5 {
		expect(catena.ErrClosed, "", large)
		expect(catena.ErrClosed, "gzip", packed.Bytes())
	}
}

func TestASmallBodyCannotDecodeToAHugeRequest(t *testing.T) {
	h := closedGateway(t)
	for kind, body := range map[string]string{
		"application/json":  `{"ops":[` + strings.Repeat("{},", 1<<20) + `{}]}`,
		"application/proto": strings.Repeat("\x22\x00", 1<<20),
	} {
		if w := post(h, kind, "", strings.NewReader(body)); w.Code != http.StatusBadRequest || !strings.Contains(w.Body.String(), "elements") {
			t.Errorf("%s got %d: %.200s", kind, w.Code, w.Body)
		}
	}
	commas := `{"partition":"p","id":"i","ops":[{"key":"k","put":"\"` + strings.Repeat(",", 1<<20) + `"}]}`
	if w := post(h, "application/json", "", strings.NewReader(commas)); !isRetryable(w, catena.ErrClosed) {
		t.Errorf("commas in a string got %d: %s", w.Code, w.Body)
	}
}

func TestScansShareTheKeysOfOneReply(t *testing.T) {
	for _, c := range [][2][]int{
		{{10, 20}, {10, 20}}, {{0}, {maxElements}}, {{5, 0, 1 << 30}, {5, (maxElements - 5) / 2, (maxElements - 5) / 2}},
		{{maxElements - 1, 1}, {maxElements - 1, 1}},
	} {
		var scans []*api.Scan
		for _, limit := range c[0] {
			scans = append(scans, &api.Scan{Limit: uint32(limit)})
		}
		if got := scanLimits(scans); !slices.Equal(got, c[1]) {
			t.Errorf("the limits %v became %v, want %v", c[0], got, c[1])
		}
	}
}

func TestTheSizeOfAResponseIsKnownBeforeItIsMade(t *testing.T) {
	for _, value := range []string{"a b", "\x00", "\"\n", "\xff", "é"} {
		for _, size := range []int{1, 1000, catena.MaxValueSize / len(value)} {
			v := catena.Value{Kind: catena.Bytes, Version: math.MaxUint64, Bytes: bytes.Repeat([]byte(value), size)}
			s, keys := catena.Snapshot{Values: []catena.Value{v, v}}, []string{"a", "b"}
			f, estimate := formFor(new(api.ReadRequest), keys, s, true)
			want, got := f.snapshot(keys, nil, s), new(api.ReadResponse)
			line, err := Marshal(want)
			if err != nil || len(line) > min(estimate+itemOverhead, maxBody) || Unmarshal(line, got) != nil || !proto.Equal(got, want) {
				t.Errorf("%d times %q gave %d bytes and %v, estimated at %d", size, value, len(line), err, estimate)
			}
		}
	}
}
