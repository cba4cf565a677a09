package following

import (
	"errors"
	"fmt"
	"math"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"connectrpc.com/connect"

	"example.com/catena"
	"example.com/catena/api"
	"example.com/catena/internal/base/net/transport"
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/check/testcluster"
)

// asWriter returns the site as a writer in some prefixes has it.
func (s *site) asWriter(name, prefixes string) (*site, *transport.Network) {
	ca := s.Certs().Network(transport.Admin).CA
	dir := filepath.Dir(ca)
	if code, out := runAlone(s.ctx, "certs", "issue", name, "--role", "writer", "--partitions", prefixes, "--dir", dir); code != 0 {
		s.t.Fatal(out)
	}
	limited, network := *s, &transport.Network{CA: ca, Cert: filepath.Join(dir, name+".crt"), Key: filepath.Join(dir, name+".key")}
	limited.client = must(catena.NewClient(s.Address(), &catena.Options{Network: network, Timeout: patience}))
	s.t.Cleanup(func() { limited.client.Close() })
	return &limited, network
}

func TestACertificateLearnsNothingOfAGuestOutsideIt(t *testing.T) {
	s := start(t, testcluster.Options{TLS: true})
	s.run("feed", "--keep", "1h")
	const home, guest, balance = "game/1", "bank/1", 987654321
	id := catena.NamedID("order")
	txn := catena.NewTxn(home).WithID(id).AsRun().Add("gold", 1)
	txn.In(guest).Add("balance", balance).Get("balance")
	s.commit(txn)

	for prefixes, sees := range map[string]bool{"game/": false, "game/,bank/": true} {
		limited, network := s.asWriter(fmt.Sprint("sees-", sees), prefixes)
		check := func(call string, answer ...any) {
			t.Helper()
			text := fmt.Sprint(answer...)
			if strings.Contains(text, fmt.Sprint(balance)) != sees || strings.Contains(text, "may read every partition") == sees {
				t.Errorf("with %s, %s gives %s", prefixes, call, text)
			}
		}
		result, err := limited.client.Resolve(s.ctx, home, id)
		if check("Resolve", result, err); !sees && !errors.Is(err, catena.ErrUnknown) {
			t.Errorf("a denial reads as an outcome: %v", err)
		}
		result, err = limited.client.Peek(s.ctx, home, id)
		check("Peek", result, err)
		result, err = limited.client.UpdateWithID(s.ctx, home, id, func(*catena.Run) error { return nil })
		check("Update", result, err)

		const named = `{"partition": "` + home + `", "id": "order"`
		const run = named + `, "update": true, "ops": [{"key": "gold", "add": 1}]}`
		for path, bodies := range map[string][]string{
			"/v1/resolve": {named + `}`, named + `, "peek": true}`},
			"/v1/commit":  {run},
			"/v1/batch":   {`{"calls": [{"resolve": ` + named + `}}]}`, `{"calls": [{"commit": ` + run + `}]}`},
		} {
			for _, body := range bodies {
				_, answer := s.post(network, path, body)
				check(body, answer)
			}
		}
		client := &http.Client{Transport: &http.Transport{TLSClientConfig: must(network.ClientConfig("127.0.0.1")), ForceAttemptHTTP2: true}}
		stream := must(api.NewCatenaClient(client, network.URL(s.Nodes()[0].Address, ""), connect.WithGRPC()).Stream(s.ctx))
		resolve := &api.ResolveRequest{Partition: home, RequestId: &api.ResolveRequest_Id{Id: "order"}}
		err = stream.Send(&api.Calls{Calls: []*api.Call{{Request: &api.Call_Resolve{Resolve: resolve}}}})
		answers, failed := stream.Receive()
		check("a stream", answers, err, failed, stream.CloseRequest(), stream.CloseResponse())
		client.CloseIdleConnections()

		want := []string{home, ""}
		if sees {
			want[1] = guest
		}
		if got, _, err := limited.read(catena.FromOldest(), &catena.FeedOptions{Partition: home}); err != nil || len(got) != 1 || !slices.Equal(got[0].Partitions, want) {
			t.Errorf("with %s the feed has %+v: %v", prefixes, got, err)
		}
		if got := s.page(network, `{"oldest": true, "partition": "`+home+`"}`).Transactions; len(got) != 1 || !slices.Equal(got[0].Partitions, want) {
			t.Errorf("with %s the feed in JSON has %v", prefixes, got)
		}
	}

	// The largest outcome, with the longest names, still has room for enough of each.
	long := func(i int) string { return fmt.Sprintf("%s%0*d", strings.Repeat("g", 63)+"/", wire.MaxPartition-64, i) }
	s.commit(catena.NewTxn(long(0)).Put("v", make([]byte, wire.MaxGot-16)))
	id = catena.NamedID(strings.Repeat("i", wire.MaxID))
	txn = catena.NewTxn(long(0)).WithID(id).Get("v")
	for i := range wire.MaxOps - 1 {
		txn.In(long(i%wire.MaxPartitions)).Add(fmt.Sprint(i), math.MaxInt64)
	}
	s.commit(txn)
	limited, _ := s.asWriter("long", strings.Repeat("g", 63)+"/")
	if result, err := limited.client.Resolve(s.ctx, long(0), id); err != nil || len(result.Counters) != wire.MaxOps-1 {
		t.Errorf("the largest outcome has %d counters: %v", len(result.Counters), err)
	}
}

func TestAPartitionsCursorDoesNotPassWhatItsCertificateMayNotRead(t *testing.T) {
	s := start(t, testcluster.Options{TLS: true})
	s.run("feed", "--keep", "1h")
	s.commit(catena.NewTxn("bank/1").Add("balance", 1))
	amidSnapshot := s.open(catena.FromSnapshot(), &catena.FeedOptions{Partition: "bank/1"}).Cursor()
	cursor := s.open(catena.FromNow(), &catena.FeedOptions{Partition: "bank/2"}).Cursor()
	s.commit(catena.NewTxn("bank/2").Add("balance", 1))
	limited, network := s.asWriter("game", "game/")
	entitled, _ := s.asWriter("bank", "bank/")
	for _, cursor := range []string{cursor, amidSnapshot} {
		if got, _, err := limited.read(catena.FromCursor(cursor), nil); !errors.Is(err, catena.ErrInvalid) {
			t.Errorf("another game gets %v, %v", got, err)
		}
		if status, body := s.post(network, "/v1/changes", `{"cursor": "`+cursor+`"}`); !strings.Contains(body, "INVALID") {
			t.Errorf("in JSON it gets %d: %s", status, body)
		}
		if got, _, err := entitled.read(catena.FromCursor(cursor), nil); len(got) != 1 || err != nil {
			t.Errorf("the bank gets %v, %v", got, err)
		}
	}
}
