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

// isRetryable tells a call that was let in, and met the closed client, from one that found no room.
func isRetryable(w *httptest.ResponseRecorder, cause error) bool {
	body := w.Body.String()
	return w.Code == http.StatusServiceUnavailable && strings.Contains(body, `"outcome":"RETRYABLE"`) && strings.Contains(body, cause.Error())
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
	expect := func(want error, encoding string, body []byte) {
		t.Helper()
		if w := post(h, "application/json", encoding, bytes.NewReader(body)); !isRetryable(w, want) {
			t.Errorf("a body of %d bytes got %d, want %q: %s", len(body), w.Code, want, w.Body)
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
	expect(errFull, "", large)
	expect(errFull, "gzip", packed.Bytes())
	expect(catena.ErrClosed, "", put(100))

	_ = sender.Close()
	<-ended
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
