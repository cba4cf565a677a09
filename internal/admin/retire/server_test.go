package retire

import (
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestAnOrderIsAuditedBeforeTheServerStops(t *testing.T) {
	var log strings.Builder
	defer slog.SetDefault(slog.Default())
	slog.SetDefault(slog.New(slog.NewTextHandler(&log, nil)))
	var atStop string
	live := &Live{FS: vfs.Default, Dir: t.TempDir(), Consent: func(*Record) ([]Server, error) { return nil, nil }, Stop: func() { atStop = log.String() }}
	mux, answer := http.NewServeMux(), httptest.NewRecorder()
	live.Routes(mux)
	mux.ServeHTTP(answer, httptest.NewRequestWithContext(t.Context(), http.MethodPost, orderPath, strings.NewReader(`{"cluster": "c"}`)))
	if !strings.Contains(atStop, "msg=retire") {
		t.Errorf("the order is answered with %d %s, and the log had only %q", answer.Code, answer.Body, atStop)
	}
}
