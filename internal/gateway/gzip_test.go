package gateway

import (
	"bytes"
	"compress/gzip"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

func TestGzipChecksACallAndItsReplyOfAnySize(t *testing.T) {
	h := closedGateway(t)
	send := func(accept string, flip bool) *httptest.ResponseRecorder {
		var body bytes.Buffer
		z, _ := gzip.NewWriterLevel(&body, gzip.NoCompression)
		_, _ = io.WriteString(z, `{"calls":[{"commit":{"partition":"p","id":"i","ops":[{"key":"k","put":"gold=1000"}]}}]}`)
		if _ = z.Close(); flip {
			body.Bytes()[bytes.Index(body.Bytes(), []byte("1000"))] ^= 8
		}
		w, r := httptest.NewRecorder(), httptest.NewRequest(http.MethodPost, "/v1/batch", &body)
		r.Header = http.Header{"Content-Type": {"application/json"}, "Content-Encoding": {"gzip"}, "Accept-Encoding": {accept}}
		h.ServeHTTP(w, r)
		return w
	}
	plain, zipped := send("", false), send("gzip", false)
	z, err := gzip.NewReader(zipped.Body)
	if err != nil {
		t.Fatal(err)
	}
	if text, err := io.ReadAll(z); err != nil || plain.Code != http.StatusOK || string(text) != plain.Body.String() {
		t.Errorf("the reply is %q, and in gzip %q, %v", plain.Body, text, err)
	}
	if w := send("gzip", true); w.Code != http.StatusBadRequest || !strings.Contains(w.Body.String(), "checksum") {
		t.Errorf("a damaged call gets %d: %s", w.Code, w.Body)
	}
}
