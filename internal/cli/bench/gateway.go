package bench

import (
	"context"
	"errors"
	"net"
	"net/http"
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
	for _, address := range servers.addresses {
		t := &http.Transport{Protocols: new(http.Protocols), MaxIdleConnsPerHost: mostInFlight, IdleConnTimeout: time.Minute, DisableCompression: true}
		protocol := connect.WithProtoJSON()
		if b.config.Via == ViaGRPC {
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
		client := seeds.Pin(&http.Client{Transport: t, Timeout: gatewayTimeout}, servers.cluster)
		b.gateways = append(b.gateways, api.NewCatenaClient(client, servers.network.URL(address, ""), protocol))
	}
	return nil
}

func (c *caller) commitThroughGateway(ctx context.Context, t *trade) (catena.Result, error) {
	resp, err := c.gateways[c.number%len(c.gateways)].Commit(ctx, c.request(t))
	if failure := api.Failure[*api.CommitResponse](err); failure != nil {
		return catena.Result{}, &catena.Error{
			Outcome: catena.Outcome(failure.GetOutcome()), Reason: catena.Reason(failure.GetReason()), Op: -1, ID: t.id, Message: failure.GetMessage(),
		}
	}
	if err != nil {
		// The next call tries another node.
		c.number++
		return catena.Result{}, &catena.Error{Outcome: catena.Unknown, Op: -1, ID: t.id, Message: err.Error()}
	}
	return catena.Result{ID: t.id, Version: catena.Version(resp.GetVersion()), Replay: resp.GetReplay()}, nil
}

// request is the trade of build, in the schema's form.
func (c *caller) request(t *trade) *api.CommitRequest {
	add := func(key string, n int64) *api.Operation {
		return &api.Operation{Subject: &api.Operation_Key{Key: key}, Action: &api.Operation_Add{Add: n}}
	}
	spend := func(key string, n int64) *api.Operation {
		return &api.Operation{Subject: &api.Operation_Key{Key: key}, Action: &api.Operation_Spend{Spend: n}}
	}
	buyer, seller := &c.world.keys[t.buyer], &c.world.keys[t.seller]
	req := &api.CommitRequest{Partition: c.Partition(t.realm), RequestId: &api.CommitRequest_Id{Id: t.id.String()}, Ops: []*api.Operation{
		spend(buyer[goldField], t.price), add(seller[goldField], t.price), spend(seller[t.item], 1), add(buyer[t.item], 1),
		{Subject: &api.Operation_Key{Key: buyer[receiptField]}, Action: &api.Operation_PutBytes{PutBytes: c.receipt.fill(t.receiptSeed)}},
	}}
	if t.id.IsExpiring() {
		req.RequestId = &api.CommitRequest_ExpiringId{ExpiringId: t.id.String()}
	}
	return req
}
