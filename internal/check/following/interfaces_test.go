package following

import (
	"bytes"
	"errors"
	"io"
	"maps"
	"net/http"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protojson"

	"example.com/catena"
	"example.com/catena/api"
	"example.com/catena/internal/base/net/transport"
	"example.com/catena/internal/base/protocol/changes"
	"example.com/catena/internal/check/testcluster"
	"example.com/catena/internal/dispatch/consume"
)

func (s *site) post(network *transport.Network, path, body string) (int, string) {
	client := network.HTTPClient()
	defer client.CloseIdleConnections()
	response, err := client.Post(network.URL(s.Nodes()[0].Address, path), "application/json", strings.NewReader(body))
	if err != nil {
		s.t.Fatal(err)
	}
	defer response.Body.Close()
	return response.StatusCode, string(must(io.ReadAll(response.Body)))
}

func (s *site) page(network *transport.Network, request string) *api.ChangesResponse {
	s.t.Helper()
	var response api.ChangesResponse
	if status, body := s.post(network, "/v1/changes", request); status != http.StatusOK || protojson.Unmarshal([]byte(body), &response) != nil {
		s.t.Fatalf("%s gives %d: %s", request, status, body)
	}
	return &response
}

func TestEveryInterfaceGivesTheSameTransactions(t *testing.T) {
	s, plain := start(t, testcluster.Options{}), new(transport.Network)
	s.commit(catena.NewTxn("realm-7").Add("alice/gold", 150).Put("bob/items/sword", []byte("sharp")))
	s.run("feed", "--keep", "1h")
	before := s.page(plain, `{"now": true}`)
	protocols := new(http.Protocols)
	protocols.SetUnencryptedHTTP2(true)
	grpc := api.NewCatenaClient(&http.Client{Transport: &http.Transport{Protocols: protocols}}, "http://"+s.Nodes()[1].Address, connect.WithGRPC())
	stream := must(grpc.Follow(s.ctx, &api.ChangesRequest{From: &api.ChangesRequest_Cursor{Cursor: before.Cursor}}))
	defer stream.Close()

	s.commit(catena.NewTxn("realm-7").WithID(catena.NamedID("order-8812")).Spend("alice/gold", 100).Move("bob/items/sword", "alice/items/sword"))
	if _, err := s.client.Commit(s.ctx, catena.NewTxn("realm-7").Spend("alice/gold", 100)); !errors.Is(err, catena.ErrRefused) {
		t.Fatal(err)
	}
	want := regexp.MustCompile(`^{"partition":"realm-7","version":"\d+","id":"order-8812","time":"[^"]+Z","changes":\[{"key":"alice/gold","counter":"50","added":"-100"},` +
		`{"key":"bob/items/sword","deleted":true},{"key":"alice/items/sword","value":"sharp","old":{"missing":true},"moved_from":"bob/items/sword"}]}\n$`)
	cursorFile := filepath.Join(t.TempDir(), "cursor")
	for _, args := range [][]string{nil, {"realm-7"}, {"--prefix", "bob/items/"}, {"--partitions", "realm-"}, {"--cursor-file", cursorFile}} {
		if out := s.run(append([]string{"changes"}, args...)...); !want.MatchString(out) {
			t.Errorf("with %q the command prints %s", args, out)
		}
	}
	for _, args := range [][]string{{"realm-8"}, {"--prefix", "carol/"}, {"--partitions", "guild-"}, {"--cursor-file", cursorFile}} {
		if out := s.run(append([]string{"changes"}, args...)...); out != "" {
			t.Errorf("with %q the command prints %s", args, out)
		}
	}
	var printed strings.Builder
	if err := example(s.ctx, s.client, &printed); err != nil || printed.String() != "order-8812 changed 3 keys\n" {
		t.Errorf("the example prints %q: %v", &printed, err)
	}
	for stream.Receive() && len(stream.Msg().Transactions) == 0 {
	}
	after := s.page(plain, `{"cursor": "`+before.Cursor+`"}`)
	for _, response := range []*api.ChangesResponse{stream.Msg(), after} {
		if got := response.GetTransactions(); len(got) != 1 || got[0].GetId() != "order-8812" || got[0].Changes[0].GetAdded() != -100 {
			t.Fatalf("the response is %v: %v", response, stream.Err())
		}
	}
	if got := s.page(plain, `{"snapshot": true, "partition": "realm-7"}`); !got.CaughtUp && len(got.Transactions) == 0 || len(got.Transactions) > 0 && len(got.Transactions[0].Changes) != 2 {
		t.Errorf("the snapshot is %v", got)
	}

	across := catena.NewTxn("realm-7").Credit("alice/gold", 7)
	across.In("realm-9").Add("carol/gold", -7).Credit("fees", 1)
	id, added := s.commit(across).ID, map[string]int64{}
	s.eventually("both parts are in the feed", func() bool {
		parts, cursor, _ := s.read(catena.FromCursor(after.Cursor), nil)
		for _, part := range parts {
			for _, c := range part.Changes {
				if part.ID == id && slices.Equal(part.Partitions, []string{"realm-7", "realm-9"}) {
					added[c.Key], _ = c.Added()
				}
			}
		}
		after.Cursor = cursor
		return len(added) == 3
	})
	if !maps.Equal(added, map[string]int64{"alice/gold": 7, "carol/gold": -7, "fees": 1}) {
		t.Errorf("the parts add %v", added)
	}

	// The largest commit, with names that are no text, ends a wait.
	large, value := catena.NewTxn("\xff").WithID(catena.NamedID("\xfe")), bytes.Repeat([]byte{0xfd}, 4<<20-4<<10)
	time.AfterFunc(100*time.Millisecond, func() { _, _ = s.client.Commit(s.ctx, large.Put("a", value).Put("b", value)) })
	got := s.page(plain, `{"cursor": "`+after.Cursor+`", "wait_ms": 60000}`).Transactions
	if len(got) != 1 || string(got[0].GetPartitionBytes()) != "\xff" || string(got[0].GetIdBytes()) != "\xfe" || !bytes.Equal(got[0].Changes[1].GetValueBytes(), value) {
		t.Errorf("the wait ends with %d other transactions", len(got))
	}

	for request, status := range map[string]int{
		`{}`: 400, `{"now": false}`: 400, `{"cursor": ""}`: 400, `{"cursor": "` + after.Cursor[:len(after.Cursor)-2] + `"}`: 400,
		`{"now": true, "partition": ""}`: 400, `{"now": true, "share": 2, "shares": 2}`: 400, `{"since": "2001-01-01T00:00:00Z"}`: 410,
		`{"cursor": "` + s.page(plain, `{"now": true, "share": 0, "shares": 2}`).Cursor + `", "share": 1, "shares": 2}`: 400,
		`{"cursor": "` + consume.Cursor{Cluster: "other", Places: []changes.Place{{}}}.String() + `"}`:                  400,
	} {
		if got, body := s.post(plain, "/v1/changes", request); got != status {
			t.Errorf("%s gives %d: %s", request, got, body)
		}
	}
	s.run("feed", "--off")
	for stream.Receive() {
	}
	if failure := api.Failure[*api.ChangesResponse](stream.Err()); failure.GetReason() != api.Reason_NO_FEED {
		t.Errorf("the stream ends with %v", stream.Err())
	}
}

func TestAConsumerSeesOnlyWhatItsCertificateAllows(t *testing.T) {
	s := start(t, testcluster.Options{TLS: true})
	s.run("feed", "--keep", "1h")
	for _, partition := range []string{"game-a/1", "game-b/1", "secret"} {
		s.commit(catena.NewTxn(partition).Add("gold", 1))
	}
	operator := s.Certs().Network(transport.Admin)
	dir := filepath.Dir(operator.CA)
	if code, out := runAlone(s.ctx, "certs", "issue", "game-a", "--role", "reader", "--partitions", "game-a/", "--dir", dir); code != 0 {
		t.Fatal(out)
	}
	reader := &transport.Network{CA: operator.CA, Cert: filepath.Join(dir, "game-a.crt"), Key: filepath.Join(dir, "game-a.key")}
	limited := *s
	limited.client = must(catena.NewClient(s.Address(), &catena.Options{Network: reader, Timeout: patience}))
	defer limited.client.Close()
	for _, from := range []catena.Start{catena.FromOldest(), catena.FromSnapshot()} {
		for _, prefixes := range [][]string{nil, {"game-"}, {"game-a/1", "secret"}} {
			if got, _, err := limited.read(from, &catena.FeedOptions{PartitionPrefixes: prefixes}); err != nil || len(got) != 1 || got[0].Partition != "game-a/1" {
				t.Errorf("with %q the reader gets %+v and %v", prefixes, got, err)
			}
		}
	}
	if got := s.page(reader, `{"oldest": true}`).Transactions; len(got) != 1 || got[0].GetPartition() != "game-a/1" {
		t.Errorf("JSON gives %v", got)
	}
	for _, options := range []*catena.FeedOptions{{Partition: "secret"}, {PartitionPrefixes: []string{"game-b/"}}} {
		if _, _, err := limited.read(catena.FromOldest(), options); !errors.Is(err, catena.ErrInvalid) {
			t.Errorf("%+v gives %v", options, err)
		}
	}
	for _, request := range []string{`{"oldest": true, "partition": "secret"}`, `{"oldest": true, "partition_prefixes": ["game-b/"]}`} {
		if status, body := s.post(reader, "/v1/changes", request); status != http.StatusForbidden {
			t.Errorf("%s gives %d: %s", request, status, body)
		}
	}

	// Only an admin gets the parts of commits.
	s.pay("gift", "game-a/1", "secret")
	parts := 0
	count := func(*catena.Transaction) error { parts++; return nil }
	if err := limited.client.EachPart(s.ctx, catena.FromOldest(), count); !errors.Is(err, catena.ErrInvalid) || parts > 0 {
		t.Errorf("a reader gets %d parts and %v", parts, err)
	}
	if err := s.client.EachPart(s.ctx, catena.FromOldest(), count); err != nil || parts != 2 {
		t.Errorf("an admin gets %d parts and %v", parts, err)
	}
}
