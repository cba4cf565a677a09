package bench

import (
	"context"
	"errors"
	"net"
	"net/http"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"

	"example.com/catena"
	"example.com/catena/api"
	"example.com/catena/internal/base/net/seeds"
)

// gatewayTimeout outlasts the time for which a node keeps trying a call.
const gatewayTimeout = catena.DefaultTimeout + 5*time.Second

// connectGateways makes the clients that another language would have: gRPC with
// one connection to each node, or JSON over HTTP/1.1 with one for each caller.
func (b *Bench) connectGateways() (err error) {
	sets := 1
	if b.config.Via.batches() {
		sets = len(b.config.Clients)
	}
	b.gateways, err = gatewaysOf(b.config.Servers, b.config.Via, sets, b.config.Via == ViaStream)
	return err
}

func gatewaysOf(servers *Servers, via Via, sets int, streams bool) (gateways []api.CatenaClient, _ error) {
	if servers == nil || len(servers.addresses) == 0 {
		return nil, errors.New("there is no node to call")
	}
	for _, address := range slices.Repeat(servers.addresses, sets) {
		t := &http.Transport{Protocols: new(http.Protocols), MaxIdleConnsPerHost: mostInFlight, IdleConnTimeout: time.Minute, DisableCompression: true}
		protocol := connect.WithProtoJSON()
		if via != ViaJSON && via != ViaJSONBatch {
			protocol = connect.WithGRPC()
			t.Protocols.SetHTTP2(true)
			t.Protocols.SetUnencryptedHTTP2(true)
		} else {
			t.Protocols.SetHTTP1(true)
		}
		if servers.network.Secure() {
			host, _, err := net.SplitHostPort(address)
			if err != nil {
				return nil, err
			}
			if t.TLSClientConfig, err = servers.network.ClientConfig(host); err != nil {
				return nil, err
			}
		}
		client := &http.Client{Transport: t}
		if !streams {
			client.Timeout = gatewayTimeout
		}
		gateways = append(gateways, api.NewCatenaClient(seeds.Pin(client, servers.cluster), servers.network.URL(address, ""), protocol))
	}
	return gateways, nil
}

func (c *caller) commitThroughGateway(ctx context.Context, t *trade) (catena.Result, error) {
	resp, err := c.gateways[c.number%len(c.gateways)].Commit(ctx, newTradeMessage().fill(c.world, t).GetCommit())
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
	e := &catena.Error{Outcome: catena.Outcome(f.GetOutcome()), Op: -1, ID: t.id}
	// The node's message starts with the words for the outcome, and e adds those itself.
	e.Message = strings.TrimPrefix(strings.TrimPrefix(f.GetMessage(), e.Error()), ": ")
	e.Reason = catena.Reason(f.GetReason())
	return e
}

// lost is the error of a trade that got no outcome.
func (t *trade) lost(cause error) error {
	return &catena.Error{Outcome: catena.Unknown, Op: -1, ID: t.id, Message: cause.Error()}
}

// tradeMessage is the trade of build, in the schema's form. It is made once, and filled in for one trade after another.
type tradeMessage struct {
	call     *api.Call
	named    api.CommitRequest_Id
	expiring api.CommitRequest_ExpiringId
	keys     [5]api.Operation_Key
	pay      api.Operation_Spend
	earn     api.Operation_Add
	credit   api.Operation_Credit
	receipt  receipt
	// ops has those of the reference trade, and then one for the house.
	ops []*api.Operation
}

func newTradeMessage() *tradeMessage {
	m := new(tradeMessage)
	m.call = &api.Call{Request: &api.Call_Commit{Commit: new(api.CommitRequest)}}
	m.ops = []*api.Operation{
		{Subject: &m.keys[0], Action: &m.pay},
		{Subject: &m.keys[1], Action: &m.earn},
		{Subject: &m.keys[2], Action: &api.Operation_Spend{Spend: 1}},
		{Subject: &m.keys[3], Action: &api.Operation_Add{Add: 1}},
		{Subject: &m.keys[4], Action: &api.Operation_PutBytes{PutBytes: m.receipt[:]}},
		{Subject: &api.Operation_Key{Key: feesKey}},
	}
	return m
}

func (m *tradeMessage) fill(w *world, t *trade) *api.Call {
	buyer, seller := &w.keys[t.buyer], &w.keys[t.seller]
	for i, key := range [...]string{buyer[goldField], seller[goldField], seller[t.item], buyer[t.item], buyer[receiptField]} {
		m.keys[i].Key = key
	}
	m.pay.Spend, m.earn.Add = t.price, t.price-t.house.fee()
	m.receipt.fill(t.receiptSeed)
	req := m.call.GetCommit()
	req.Ops = m.place(w, t)
	if req.Partition = w.home(t); t.id.IsExpiring() {
		m.expiring.ExpiringId, req.RequestId = t.id.String(), &m.expiring
	} else {
		m.named.Id, req.RequestId = t.id.String(), &m.named
	}
	return m.call
}
