package gateway

import (
	"bytes"
	"compress/gzip"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"example.com/catena"
)

func post(h http.Handler, kind, encoding string, body io.Reader) *httptest.ResponseRecorder {
	w, r := httptest.NewRecorder(), httptest.NewRequest(http.MethodPost, "/v1/commit", body)
	r.Header.Set("Content-Type", kind)
	r.Header.Set("Content-Encoding", encoding)
	h.ServeHTTP(w, r)
	return w
}

func put(size int) []byte {
	return []byte(`{"partition":"p","id":"i","ops":[{"key":"k","put":"` + strings.Repeat("v", size) + `"}]}`)
}

func TestBodiesInProgressAreBounded(t *testing.T) {
	h, large := closedGateway(t), put(catena.MaxValueSize)
	var packed bytes.Buffer
	packer := gzip.NewWriter(&packed)
	if _, err := packer.Write(large); err != nil || packer.Close() != nil {
		t.Fatal(err)
	}
	expect := func(want int, encoding string, body []byte) {
		t.Helper()
		if w := post(h, "application/json", encoding, bytes.NewReader(body)); w.Code != want {
			t.Errorf("a body of %d bytes got %d, want %d: %s", len(body), w.Code, want, w.Body)
		}
	}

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
	expect(http.StatusServiceUnavailable, "", large)
	expect(http.StatusServiceUnavailable, "gzip", packed.Bytes())
	expect(http.StatusOK, "", put(100))

	_ = sender.Close()
	<-ended
	for range 5 {
		expect(http.StatusOK, "", large)
		expect(http.StatusOK, "gzip", packed.Bytes())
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
	if w := post(h, "application/json", "", strings.NewReader(commas)); w.Code != http.StatusOK {
		t.Errorf("commas in a string got %d: %s", w.Code, w.Body)
	}
}
