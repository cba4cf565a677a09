package gateway

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"example.com/catena"
	"example.com/catena/api"
	"example.com/catena/internal/base/memory/ledger"
	"example.com/catena/internal/base/net/transport"
)

const goodCall = `{"commit":{"partition":"p","id":"i","ops":[{"key":"k","add":1}]}}`

func postBatch(t *testing.T, h http.Handler, kind string, body []byte, role transport.Role) *httptest.ResponseRecorder {
	w, r := httptest.NewRecorder(), httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/v1/batch", bytes.NewReader(body))
	r.Header.Set("Content-Type", kind)
	r.TLS = &tls.ConnectionState{PeerCertificates: []*x509.Certificate{{Subject: pkix.Name{OrganizationalUnit: []string{role.Unit()}}}}}
	(&transport.Network{CA: "unread"}).Server(h).Handler.ServeHTTP(w, r)
	return w
}

// expectBetweenGoodCalls takes the answers to a good call, the one under test and a good call, from a closed client.
func expectBetweenGoodCalls(t *testing.T, got *api.Answers, outcome api.Outcome, text string) {
	t.Helper()
	var outcomes []api.Outcome
	for _, a := range got.GetAnswers() {
		outcomes = append(outcomes, a.GetFailure().GetOutcome())
	}
	if !slices.Equal(outcomes, []api.Outcome{api.Outcome_RETRYABLE, outcome, api.Outcome_RETRYABLE}) ||
		!strings.Contains(got.GetAnswers()[1].GetFailure().GetMessage(), text) {
		t.Errorf("got %v, want %v with %q", got, outcome, text)
	}
}

func TestABadCallInJSONFailsAlone(t *testing.T) {
	h := closedGateway(t)
	for want, call := range map[string]string{
		"flor":           `{"commit":{"partition":"p","id":"i","ops":[{"key":"k","add":1,"flor":0}]}}`,
		"ops[0].floor":   `{"commit":{"partition":"p","id":"i","ops":[{"key":"k","add":1,"floor":null}]}}`,
		"duplicate":      `{"commit":{"partition":"p","id":"i","id":"j"}}`,
		"UTF-8":          "{\"commit\":{\"partition\":\"\xff\"}}",
		"needs an id":    `{"commit":{"partition":"p"}}`,
		"has no commit":  `{}`,
		"null":           `null`,
		"over the limit": `{"read":{"partition":"p"},"timeout_ms":100001}`,
		"elements":       `{"commit":{"ops":[` + strings.Repeat("{},", 1<<16) + `{}]}}`,
	} {
		var got api.Answers
		w := postBatch(t, h, "application/json", []byte("\uFEFF\r\n{\"calls\":["+goodCall+","+call+","+goodCall+"]}\r\n"), transport.Writer)
		if err := Unmarshal(w.Body.Bytes(), &got); err != nil {
			t.Fatalf("%.100s got %s", call, w.Body)
		}
		expectBetweenGoodCalls(t, &got, api.Outcome_INVALID, want)
	}
}

func sized(to []byte, number protowire.Number, content []byte) []byte {
	return protowire.AppendBytes(protowire.AppendTag(to, number, protowire.BytesType), content)
}

func TestABadBinaryCallFailsAlone(t *testing.T) {
	h, good := closedGateway(t), encodeCall(t, goodCall)
	for want, call := range map[string][]byte{
		"UTF-8":         sized(nil, 1, sized(nil, 1, []byte{0xff})),
		"wire-format":   good[:len(good)-1],
		"does not know": sized(slices.Clone(good), 99, nil),
		"has no commit": nil,
		"elements":      bytes.Repeat(sized(nil, 1, bytes.Repeat(sized(nil, 4, nil), 1000)), 100),
	} {
		var got api.Answers
		w := postBatch(t, h, "application/proto", sized(sized(sized(nil, 1, good), 1, call), 1, good), transport.Writer)
		if err := proto.Unmarshal(w.Body.Bytes(), &got); err != nil {
			t.Fatalf("%s got %s", want, w.Body)
		}
		expectBetweenGoodCalls(t, &got, api.Outcome_INVALID, want)
	}
}

func TestOnlyAWriterWritesInABatch(t *testing.T) {
	const read = `{"read":{"partition":"p"}}`
	for _, write := range []string{goodCall, `{"resolve":{"partition":"p","id":"i"}}`} {
		var got api.Answers
		w := postBatch(t, closedGateway(t), "application/json", []byte(`{"calls":[`+read+","+write+","+read+`]}`), transport.Reader)
		if err := Unmarshal(w.Body.Bytes(), &got); err != nil {
			t.Fatalf("got %s", w.Body)
		}
		expectBetweenGoodCalls(t, &got, api.Outcome_INVALID, "the role writer")
	}
}

func TestABadBatchIsRefusedWhole(t *testing.T) {
	for _, body := range []string{
		"", "[]", "{", `{"calls":null}`, `{"cals":[]}`, `{"calls":[` + goodCall, `{"calls":[` + goodCall + `],"x":1}`, `{"calls":[]}{}`,
		`{"calls":[` + strings.Repeat(goodCall+",", maxBatch) + goodCall + `]}`,
	} {
		w := postBatch(t, closedGateway(t), "application/json", []byte(body), transport.Writer)
		if w.Code != http.StatusBadRequest || !strings.Contains(w.Body.String(), `"outcome":"INVALID"`) {
			t.Errorf("%.100s got %d %s", body, w.Code, w.Body)
		}
	}
}

// streamRig serves streams with a client that has no cluster, so each call lasts until its timeout.
type streamRig struct {
	*streams
	t      *testing.T
	server *http.Server
	url    string
}

func newStreamRig(t *testing.T, patience time.Duration) *streamRig {
	return newStreamRigOn(t, new(transport.Network), patience)
}

func newStreamRigOn(t *testing.T, network *transport.Network, patience time.Duration) *streamRig {
	listener, err := network.Listen("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	// The client's seed is this server, which has no map to give.
	c, err := catena.NewClient(listener.Addr().String(), nil)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(c.Close)
	memory := ledger.New(floor)
	all := newStreams(service{c, &lines{memory: memory, newest: mapOf(0)}}, memory)
	all.patience = patience
	mux := http.NewServeMux()
	mux.Handle(api.CatenaStreamProcedure, all)
	r := &streamRig{all, t, network.Server(mux), "http://" + listener.Addr().String()}
	go func() { _ = r.server.Serve(listener) }()
	t.Cleanup(func() { _ = r.server.Close() })
	return r
}

func (r *streamRig) connection() *http.Client {
	h2 := &http.Transport{Protocols: new(http.Protocols), HTTP2: &http.HTTP2Config{MaxReceiveBufferPerStream: 64 << 10}}
	h2.Protocols.SetUnencryptedHTTP2(true)
	return &http.Client{Transport: h2}
}

type callerStream = connect.BidiStreamForClientSimple[api.Calls, api.Answers]

func (r *streamRig) dial(ctx context.Context) *callerStream {
	s, err := api.NewCatenaClient(r.connection(), r.url, connect.WithGRPC()).Stream(ctx)
	if err != nil {
		r.t.Fatal(err)
	}
	// Go's HTTP/2 client does not look at the context while it sends the request.
	context.AfterFunc(ctx, func() { _, _ = s.CloseRequest(), s.CloseResponse() })
	return s
}

func (r *streamRig) until(what string, holds func() bool) {
	r.t.Helper()
	for began := time.Now(); !holds(); time.Sleep(time.Millisecond) {
		if time.Since(began) > time.Minute {
			r.t.Fatalf("never %s; the room holds %d bytes", what, r.memory.Reserved())
		}
	}
}

func (r *streamRig) untilEmpty() {
	r.t.Helper()
	r.until("empty", func() bool { return r.memory.Reserved() == 0 })
}

func reads(timeouts ...uint32) *api.Calls {
	var calls api.Calls
	for _, ms := range timeouts {
		calls.Calls = append(calls.Calls, &api.Call{Request: &api.Call_Read{Read: &api.ReadRequest{Partition: "p"}}, TimeoutMs: ms})
	}
	return &calls
}

func (r *streamRig) expect(s *callerStream, index uint64) {
	r.t.Helper()
	got, err := s.Receive()
	if err != nil || len(got.GetAnswers()) != 1 || got.GetAnswers()[0].GetIndex() != index || got.GetAnswers()[0].GetFailure().GetReason() != api.Reason_DEADLINE {
		r.t.Fatalf("got %v, %v; want the end of call %d", got, err, index)
	}
}

func TestEachCallOfAStreamHasItsOwnDeadline(t *testing.T) {
	r := newStreamRig(t, time.Minute)
	ctx, hangUp := context.WithCancel(t.Context())
	s := r.dial(ctx)
	_ = s.Send(reads(100_000, 1))
	r.expect(s, 1)
	_ = s.Send(reads(1))
	r.expect(s, 2)
	hangUp()
	r.untilEmpty()
}

// flood sends calls that fail at once, and counts them.
func flood(s *callerStream, sent *atomic.Int64) {
	calls := &api.Calls{Calls: slices.Repeat([]*api.Call{{Request: &api.Call_Read{Read: &api.ReadRequest{Get: []string{strings.Repeat("k", 100)}}}}}, 100)}
	for s.Send(calls) == nil {
		sent.Add(100)
	}
}

func TestCallersThatTakeNoAnswersHarmOnlyThemselves(t *testing.T) {
	const deaf = 20
	r := newStreamRig(t, time.Hour)
	ctx, hangUp := context.WithCancel(t.Context())
	var sent atomic.Int64
	for range deaf {
		go flood(r.dial(ctx), &sent)
	}
	r.until("held back", func() bool {
		before := sent.Load()
		time.Sleep(200 * time.Millisecond)
		return before > 0 && sent.Load() == before
	})
	if used := r.memory.Reserved(); used > 6*floor {
		t.Fatalf("the callers hold %d bytes", used)
	}
	s := r.dial(t.Context())
	_ = s.Send(reads(slices.Repeat([]uint32{1}, maxBatch)...))
	_ = s.CloseRequest()
	for answers := 0; answers < maxBatch; {
		got, err := s.Receive()
		for _, a := range got.GetAnswers() {
			if answers++; a.GetFailure().GetReason() != api.Reason_DEADLINE {
				t.Fatalf("another caller got %v", a)
			}
		}
		if err != nil {
			t.Fatalf("another caller got %v", err)
		}
	}
	hangUp()
	r.untilEmpty()
}

func TestOpenStreamsAreBounded(t *testing.T) {
	const memory = 2 << 20
	r := newStreamRigOn(t, &transport.Network{PortMemory: memory}, time.Minute)
	stub := api.NewCatenaClient(r.connection(), r.url, connect.WithGRPC())
	var open []*callerStream
	add := func() bool {
		s, _ := stub.Stream(t.Context())
		t.Cleanup(func() { _, _ = s.CloseRequest(), s.CloseResponse() })
		_ = s.Send(reads(1))
		_, err := s.Receive()
		if err == nil {
			open = append(open, s)
		} else if connect.CodeOf(err) != connect.CodeUnavailable {
			t.Fatal(err)
		}
		return err == nil
	}
	for add() {
		if len(open)*transport.StreamWindow > memory {
			t.Fatalf("the windows of %d streams do not fit", len(open))
		}
	}
	_ = open[0].CloseRequest()
	r.until("a place is free", add)
}

func TestAStreamThatStallsInAMessageIsCutOff(t *testing.T) {
	r := newStreamRig(t, 200*time.Millisecond)
	idle := r.dial(t.Context())
	_ = idle.Send(reads(1))
	r.expect(idle, 0)

	flood(r.dial(t.Context()), new(atomic.Int64))
	r.untilEmpty()

	body, sender := io.Pipe()
	defer sender.Close()
	go func() { _, _ = sender.Write([]byte{0, 0, 0, 1, 0, 'x'}) }()
	resp, err := r.connection().Post(r.url+api.CatenaStreamProcedure, "application/grpc", body)
	if err != nil {
		t.Fatal(err)
	}
	defer resp.Body.Close()
	_, _ = io.Copy(io.Discard, resp.Body)
	r.untilEmpty()

	_ = idle.Send(reads(1))
	r.expect(idle, 1)
}

func TestAStreamEndsInOrderWhenTheNodeStops(t *testing.T) {
	r := newStreamRig(t, time.Minute)
	s := r.dial(t.Context())
	_ = s.Send(reads(1, 2000))
	r.expect(s, 0)
	go func() { _ = r.server.Shutdown(t.Context()) }()
	r.expect(s, 1)
	if _, err := s.Receive(); connect.CodeOf(err) != connect.CodeUnavailable || errors.Is(err, io.EOF) || !strings.Contains(err.Error(), "stopping") {
		t.Fatal(err)
	}
}
