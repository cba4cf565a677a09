package gateway

import (
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	"example.com/catena"
	"example.com/catena/api"
)

const (
	proxiedWrite = `{"partition":"p","id":"i","ops":[{"key":"k","add":1}]}`
	proxiedRead  = `{"partition":"p","get":["k"]}`
	proxiedCalls = `{"calls":[{"commit":` + proxiedWrite + `},{"read":` + proxiedRead + `}]}`
)

// postWith sets the header unless its name is empty.
func postWith(h http.Handler, header, path, kind string, body io.Reader) *httptest.ResponseRecorder {
	w, r := httptest.NewRecorder(), httptest.NewRequest(http.MethodPost, path, body)
	r.ProtoMajor = 2
	if r.Header.Set("Content-Type", kind); header != "" {
		r.Header.Set(header, "1")
	}
	h.ServeHTTP(w, r)
	return w
}

// A closed gateway stands for a node that cannot reach the shard, while another has applied the proxy's first try.
func TestAProxysSecondTryDoesNotDenyTheFirst(t *testing.T) {
	h := closedGateway(t)
	for _, header := range []string{"", "via", "forwarded", "x-forwarded-for", "x-envoy-attempt-count", "grpc-previous-rpc-attempts"} {
		write := api.Outcome_UNKNOWN
		if header == "" {
			write = api.Outcome_RETRYABLE
		}
		broken := iotest.ErrReader(io.ErrNoProgress)
		for _, c := range []struct {
			path string
			body io.Reader
			want api.Outcome
		}{
			{"/v1/commit", strings.NewReader(proxiedWrite), write},
			{"/v1/read", strings.NewReader(proxiedRead), api.Outcome_RETRYABLE},
			{"/v1/commit", broken, write},
			{"/v1/batch", broken, write},
			{"/v1/read", broken, api.Outcome_RETRYABLE},
			{"/v1/commit", strings.NewReader("{"), api.Outcome_INVALID},
		} {
			w := postWith(h, header, c.path, "application/json", c.body)
			if w.Code != failures[c.want].status || !strings.Contains(w.Body.String(), `"outcome":"`+c.want.String()) {
				t.Errorf("with the header %q, %s gives %d %s, want %v", header, c.path, w.Code, w.Body, c.want)
			}
		}

		batch := postWith(h, header, "/v1/batch", "application/json", strings.NewReader(proxiedCalls))
		frame := append([]byte{0, 0, 0, 0, byte(len(proxiedCalls))}, proxiedCalls...)
		stream := postWith(h, header, api.CatenaStreamProcedure, "application/grpc+json", strings.NewReader(string(frame)))
		var streamed [][]byte
		for rest := stream.Body.Bytes(); len(rest) > 0; {
			end := 5 + int(rest[3])<<8 + int(rest[4])
			streamed, rest = append(streamed, rest[5:end]), rest[end:]
		}
		for name, messages := range map[string][][]byte{"batch": {batch.Body.Bytes()}, "stream": streamed} {
			got := make([]api.Outcome, 2)
			for _, message := range messages {
				var answers api.Answers
				if err := protojson.Unmarshal(message, &answers); err != nil {
					t.Fatal(err)
				}
				for _, a := range answers.GetAnswers() {
					got[a.GetIndex()] = a.GetFailure().GetOutcome()
				}
			}
			if !slices.Equal(got, []api.Outcome{write, api.Outcome_RETRYABLE}) {
				t.Errorf("with the header %q, a write and a read in a %s give %v", header, name, got)
			}
		}
	}
}

func TestAProxysTryIsOfferedNoOtherBeginning(t *testing.T) {
	for _, proxied := range []bool{false, true} {
		refusal := &catena.Error{Outcome: catena.TooOld, BeginAt: time.Now()}
		got := CommitResponse(catena.Result{}, (&claim{proxied: proxied}).doubt(refusal))
		if got.GetOutcome() != api.Outcome_TOO_OLD || (got.BeginAtMs == nil) != proxied {
			t.Errorf("with a proxy (%v), the answer is %v", proxied, got)
		}
	}
}
