package bench

import (
	"context"
	"errors"
	"net"
	"net/http"
	"slices"
	"time"

	"connectrpc.com/connect"

	"example.com/catena"
	"example.com/catena/api"
	"example.com/catena/internal/base/seeds"
)

// gatewayTimeout outlasts the time for which a node keeps trying a call.
const gatewayTimeout = catena.DefaultTimeout + 5*time.Second

// connectGateways makes the clients that another language would have: gRPC with
// one connection to each node, or JSON over HTTP/1.1 with one for each caller.
func (b *Bench) connectGateways() error {
	servers := b.config.Servers
	if servers == nil || len(servers.addresses) == 0 {
		return errors.New("there is no node to call")
	}
	sets := 1
	if b.config.Via.batches() {
		sets = len(b.config.Clients)
	}
	for _, address := range slices.Repeat(servers.addresses, sets) {
		t := &http.Transport{Protocols: new(http.Protocols), MaxIdleConnsPerHost: mostInFlight, IdleConnTimeout: time.Minute, DisableCompression: true}
		protocol := connect.WithProtoJSON()
		if b.config.Via != ViaJSON && b.config.Via != ViaJSONBatch {
			protocol = connect.WithGRPC()
			t.Protocols.SetHTTP2(true)
			t.Protocols.SetUnencryptedHTTP2(true)
		} else {
			t.Protocols.SetHTTP1(true)
		}
		if servers.network.Secure() {
			host, _, err := net.SplitHostPort(address)
			if err != nil {
				return err
			}
			if t.TLSClientConfig, err = servers.network.ClientConfig(host); err != nil {
				return err
			}
		}
		client := &http.Client{Transport: t}
		if b.config.Via != ViaStream {
			client.Timeout = gatewayTimeout
		}
		b.gateways = append(b.gateways, api.NewCatenaClient(seeds.Pin(client, servers.cluster), servers.network.URL(address, ""), protocol))
	}
	return nil
}

func (c *caller) commitThroughGateway(ctx context.Context, t *trade) (catena.Result, error) {
	resp, err := c.gateways[c.number%len(c.gateways)].Commit(ctx, c.request(t))
	if failure := api.Failure[*api.CommitResponse](err); failure != nil {
		return catena.Result{}, t.failed(failure)
	}
	if err != nil {
		// The next call tries another node.
		c.number++
		return catena.Result{}, t.lost(err)
	}
	return t.applied(resp), nil
}

func (t *trade) applied(resp *api.CommitResponse) catena.Result {
	return catena.Result{ID: t.id, Version: catena.Version(resp.GetVersion()), Replay: resp.GetReplay()}
}

// failure is a CommitResponse or a CallFailure.
type failure interface {
	GetOutcome() api.Outcome
	GetReason() api.Reason
	GetMessage() string
}

func (t *trade) failed(f failure) error {
	return &catena.Error{Outcome: catena.Outcome(f.GetOutcome()), Reason: catena.Reason(f.GetReason()), Op: -1, ID: t.id, Message: f.GetMessage()}
}

// lost is the error of a trade that got no outcome.
func (t *trade) lost(cause error) error {
	return &catena.Error{Outcome: catena.Unknown, Op: -1, ID: t.id, Message: cause.Error()}
}

// request is the trade of build, in the schema's form.
func (b *Bench) request(t *trade) *api.CommitRequest {
	add := func(key string, n int64) *api.Operation {
		return &api.Operation{Subject: &api.Operation_Key{Key: key}, Action: &api.Operation_Add{Add: n}}
	}
	spend := func(key string, n int64) *api.Operation {
		return &api.Operation{Subject: &api.Operation_Key{Key: key}, Action: &api.Operation_Spend{Spend: n}}
	}
	buyer, seller := &b.world.keys[t.buyer], &b.world.keys[t.seller]
	req := &api.CommitRequest{Partition: b.Partition(t.realm), Ops: []*api.Operation{
		spend(buyer[goldField], t.price), add(seller[goldField], t.price), spend(seller[t.item], 1), add(buyer[t.item], 1),
		{Subject: &api.Operation_Key{Key: buyer[receiptField]}, Action: &api.Operation_PutBytes{PutBytes: new(receipt).fill(t.receiptSeed)}},
	}}
	if t.id.IsExpiring() {
		req.RequestId = &api.CommitRequest_ExpiringId{ExpiringId: t.id.String()}
	} else {
		req.RequestId = &api.CommitRequest_Id{Id: t.id.String()}
	}
	return req
}
