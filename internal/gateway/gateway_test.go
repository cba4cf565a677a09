package gateway

import (
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"unicode/utf8"

	"connectrpc.com/connect"

	"example.com/catena"
	"example.com/catena/api"
	"example.com/catena/internal/base/memory/ledger"
	"example.com/catena/internal/base/net/transport"
	"example.com/catena/internal/base/protocol/cluster"
)

// floor is that of a node with 256 MiB.
const floor = 6 << 20

// closedGateway has a closed client, so a request that passes every check ends as retryable.
// What needs a cluster is tested in internal/check/contract.
func closedGateway(t *testing.T) http.Handler { return closedGatewayIn(t, ledger.New(floor)) }

func closedGatewayIn(t *testing.T, memory *ledger.Ledger) http.Handler {
	c, err := catena.NewClient("127.0.0.1:1", nil)
	if err != nil {
		t.Fatal(err)
	}
	c.Close()
	mux := http.NewServeMux()
	Routes(mux, c, func() cluster.ID { return "ours" }, mapOf(0), memory)
	return mux
}

func TestRequestsAreCheckedBeforeTheyAreSent(t *testing.T) {
	mux := closedGateway(t)
	const json = "application/json"
	commit := func(op string) string { return `{"partition":"p","id":"i","ops":[` + op + `]}` }
	for _, c := range []struct {
		path, kind, body string
		status           int
		want             string
	}{
		{"/v1/commit", json, commit(""), 503, `"RETRYABLE"`},
		{api.CatenaCommitProcedure, json + "; charset=UTF-8", "\uFEFF\r\n" + commit("") + "\r\n\r\n", 503, `"RETRYABLE"`},
		{"/v1/resolve", json, `{"partition":"p","id":"i"}`, 500, `"outcome":"UNKNOWN"`},
		{"/v1/read", json, `{"partition":"p","get":["k"]}`, 503, `{"outcome":"RETRYABLE"`},
		{"/v1/commit", json, "{", 400, `"outcome":"INVALID"`},
		{"/v1/commit", "application/xml", commit(""), 415, ""},
		{"/v1/commit", json, commit(`{"key":"k","spend":-1000}`), 400, "negative"},
		{"/v1/commit", "", commit(""), 415, "application/json"},
		{"/v1/commit", "text/plain", commit(""), 415, "application/json"},
		{"/v1/commit", "multipart/form-data", commit(""), 415, "application/json"},
		{"/v1/commit", "application/x-www-form-urlencoded", commit(""), 415, "application/json"},
		{"/v1/commit", json, "", 400, "empty"},
		{"/v1/commit", json, "{", 400, "invalid_argument"},
		{"/v1/commit", json, commit(`{"key":"k","add":1,"flor":0}`), 400, `unknown field \"flor\"`},
		{"/v1/commit", json + "; charset=utf-8", commit(`{"key":"k","add":1,"flor":0}`), 400, "flor"},
		{"/v1/commit", json, commit(`{"key":"k","add":1,"put":"v"}`), 400, "put"},
		{"/v1/commit", json, commit(`{"key":"k","add":1.5}`), 400, "add"},
		{"/v1/commit", json, commit(`{"key":"k","put":"` + strings.Repeat("v", maxBody) + `"}`), 429, "larger than"},
		{"/v1/commit", json, `{"partition":"p"}`, 400, "needs an id or an expiring_id"},
		{"/v1/resolve", json, `{"partition":"p"}`, 400, "needs an id or an expiring_id"},
		{"/v1/commit", json, `{"partition":"p","id":""}`, 400, "ID is empty"},
		{"/v1/commit", json, `{"partition":"p","expiring_id":""}`, 400, "ID is empty"},
		{"/v1/commit", json, `{"partition":"p","expiring_id":"order-1"}`, 400, "not a UUID"},
		{"/v1/commit", json, `{"partition":"p","id":"a","expiring_id":"b"}`, 400, "expiring_id"},
		{"/v1/commit", json, `{"id":"i"}`, 400, "partition is empty"},
		{"/v1/commit", json, commit(`{"key":"k"}`), 400, "operation 0: there is no action"},
		{"/v1/commit", json, commit(`{"put":"v"}`), 400, "key is empty"},
		{"/v1/commit", json, commit(`{"key":"k","delete":false}`), 400, "must be true"},
		{"/v1/commit", json, commit(`{"key":"k","set_counter":1,"floor":0}`), 400, "only an add"},
		{"/v1/commit", json, commit(`{"key":"k","delete_prefix":""}`), 400, "takes no key"},
		{"/v1/commit", json, commit(`{"range_is":{}}`), 400, "digest has 0 bytes"},
		{"/v1/read", json, `{"partition":"p","guards":[{"key":"k","add":1}]}`, 400, "guard 0: a guard must be a condition"},
	} {
		req := httptest.NewRequestWithContext(t.Context(), http.MethodPost, c.path, strings.NewReader(c.body))
		req.Header.Set("Content-Type", c.kind)
		w := httptest.NewRecorder()
		if mux.ServeHTTP(w, req); w.Code != c.status || !strings.Contains(w.Body.String(), c.want) {
			t.Errorf("%s %.100s: got %d %s, want %d with %s", c.kind, c.body, w.Code, w.Body, c.status, c.want)
		}
	}
}

func TestOnlyAWriterWrites(t *testing.T) {
	port := (&transport.Network{CA: "unread"}).Server(closedGateway(t)).Handler
	for _, role := range []transport.Role{transport.Reader, transport.Writer} {
		for _, path := range []string{"/v1/read", "/v1/commit", "/v1/resolve", api.CatenaCommitProcedure, api.CatenaResolveProcedure} {
			req := httptest.NewRequestWithContext(t.Context(), http.MethodPost, path, strings.NewReader("{}"))
			req.Header.Set("Content-Type", "application/json")
			req.TLS = &tls.ConnectionState{PeerCertificates: []*x509.Certificate{{Subject: pkix.Name{OrganizationalUnit: []string{role.Unit()}}}}}
			w, want := httptest.NewRecorder(), http.StatusBadRequest
			if role == transport.Reader && path != "/v1/read" {
				want = http.StatusForbidden
			}
			if port.ServeHTTP(w, req); w.Code != want {
				t.Errorf("a %v at %s got %d %s", role, path, w.Code, w.Body)
			}
		}
	}
}

func TestAFieldFromANewerSchemaIsRefused(t *testing.T) {
	op := &api.Operation{Action: &api.Operation_DeletePrefix{}}
	op.ProtoReflect().SetUnknown([]byte{0xf8, 0x07, 1})
	if _, err := Txn(&api.CommitRequest{Ops: []*api.Operation{op}}); !errors.Is(err, catena.ErrInvalid) {
		t.Fatalf("got %v", err)
	}
}

func TestTheSchemaHasTheClientsNumbers(t *testing.T) {
	same := func(client, schema string) {
		client = strings.ToUpper(strings.ReplaceAll(client, " ", "_"))
		if !strings.HasSuffix(schema, client) && (!strings.HasPrefix(client, "CODE") || schema != "") {
			t.Errorf("the client's %q is the schema's %q", client, schema)
		}
	}
	for n := int32(1); n < 256; n++ {
		same(catena.Outcome(n).String(), api.Outcome_name[n])
		same(catena.Reason(n).String(), api.Reason_name[n])
	}
}

func FuzzDocument(f *testing.F) {
	f.Add(`{"partition":"p","id":"i","ops":[{"key":"k","add":1,"floor":0}],"guards":[{"range_is":{"digest":"AAAA"}}]}`)
	f.Add(`{"partition":"p","get":["k"],"scan":[{"prefix":"a","end_bytes":"/w=="}]}`)
	f.Fuzz(func(t *testing.T, document string) {
		var commit api.CommitRequest
		var read api.ReadRequest
		var err error
		if Unmarshal([]byte(document), &commit) == nil {
			_, err = Txn(&commit)
		} else if Unmarshal([]byte(document), &read) == nil {
			_, err = query(&read)
		}
		if err != nil && !errors.Is(err, catena.ErrInvalid) {
			t.Fatal(err)
		}
		if _, err := Marshal(CommitResponse(catena.Result{}, err)); err != nil {
			t.Fatal(err)
		}
	})
}

func TestAnOutageIsAnErrorInEveryProtocol(t *testing.T) {
	server := httptest.NewUnstartedServer(closedGateway(t))
	server.EnableHTTP2 = true
	server.StartTLS()
	defer server.Close()
	for _, protocol := range []connect.ClientOption{connect.WithGRPC(), connect.WithGRPCWeb(), connect.WithProtoJSON()} {
		stub := api.NewCatenaClient(server.Client(), server.URL, protocol)
		_, err := stub.Read(t.Context(), &api.ReadRequest{Partition: "p", Get: []string{"k"}})
		if connect.CodeOf(err) != connect.CodeUnavailable || api.Failure[*api.ReadResponse](err).GetOutcome() != api.Outcome_RETRYABLE {
			t.Errorf("a read got %v", err)
		}
		_, err = stub.Resolve(t.Context(), &api.ResolveRequest{Partition: "p", RequestId: &api.ResolveRequest_Id{Id: "i"}})
		if connect.CodeOf(err) != connect.CodeUnknown || api.Failure[*api.CommitResponse](err).GetOutcome() != api.Outcome_UNKNOWN {
			t.Errorf("a resolve got %v", err)
		}
	}
}

func TestARefusalOfTheLongestKeyFitsInTrailers(t *testing.T) {
	refusal := &catena.Error{Outcome: catena.Refused, Reason: catena.ReasonBelowFloor, Key: strings.Repeat("\x00é", catena.MaxKeySize/3)}
	got := CommitResponse(catena.Result{}, refusal).GetMessage()
	if len(got) > 1024 || !utf8.ValidString(got) || !strings.HasPrefix(got, "refused") || !strings.HasSuffix(got, "below floor") {
		t.Errorf("the message has %d bytes: %s", len(got), got)
	}
}
