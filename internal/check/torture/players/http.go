package players

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"strconv"
	"time"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"example.com/catena"
	"example.com/catena/api"
	"example.com/catena/internal/base/net/transport"
	"example.com/catena/internal/check/torture/history"
)

// httpCaller sends JSON to any node, whatever its state. So a node that has
// been cut off from the cluster is still asked, and may be tempted to answer.
type httpCaller struct {
	network   *transport.Network
	client    *http.Client
	addresses []string
}

func newHTTPCaller(network *transport.Network, addresses []string) *httpCaller {
	return &httpCaller{network: network, client: network.HTTPClient(), addresses: addresses}
}

func (*httpCaller) name() string { return "json" }

type response interface {
	proto.Message
	GetOutcome() api.Outcome
}

func (c *httpCaller) post(ctx context.Context, path string, request proto.Message, response response) error {
	body, err := protojson.Marshal(request)
	if err != nil {
		return err
	}
	req, err := http.NewRequestWithContext(ctx, http.MethodPost, c.network.URL(c.addresses[rand.IntN(len(c.addresses))], path), bytes.NewReader(body))
	if err != nil {
		return err
	}
	req.Header.Set("Content-Type", "application/json")
	// The node gives up first, so that its own verdict on a cut-off call is recorded.
	if deadline, ok := ctx.Deadline(); ok {
		req.Header.Set("Connect-Timeout-Ms", strconv.FormatInt(1+max(0, time.Until(deadline).Milliseconds()/2), 10))
	}
	resp, err := c.client.Do(req)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	if body, err = io.ReadAll(resp.Body); err != nil {
		return err
	}
	err = protojson.Unmarshal(body, response)
	// A node that turns a request away before it runs does not answer with a response.
	if err != nil && resp.StatusCode >= http.StatusInternalServerError {
		return fmt.Errorf("%s answered %s: %q", path, resp.Status, body)
	}
	outcome := response.GetOutcome()
	troubled := outcome == api.Outcome_RETRYABLE || outcome == api.Outcome_UNKNOWN
	if err != nil || (resp.StatusCode == http.StatusOK) != (outcome == api.Outcome_APPLIED) ||
		(resp.StatusCode >= http.StatusInternalServerError) != troubled {
		return fmt.Errorf("%w: %s answered %s: %q", errMalformed, path, resp.Status, body)
	}
	return nil
}

func (c *httpCaller) commit(ctx context.Context, partition string, id catena.ID, w history.Write) (catena.Result, error) {
	request := &api.CommitRequest{Partition: partition, RequestId: &api.CommitRequest_Id{Id: id.String()}}
	if id.IsExpiring() {
		request.RequestId = &api.CommitRequest_ExpiringId{ExpiringId: id.String()}
	}
	steps(w, jsonWriter{request})
	return c.write(ctx, "/v1/commit", request)
}

func (c *httpCaller) resolve(ctx context.Context, partition string, id catena.ID) (catena.Result, error) {
	request := &api.ResolveRequest{Partition: partition, RequestId: &api.ResolveRequest_Id{Id: id.String()}}
	if id.IsExpiring() {
		request.RequestId = &api.ResolveRequest_ExpiringId{ExpiringId: id.String()}
	}
	return c.write(ctx, "/v1/resolve", request)
}

func (c *httpCaller) write(ctx context.Context, path string, request proto.Message) (catena.Result, error) {
	var r api.CommitResponse
	if err := c.post(ctx, path, request, &r); err != nil {
		return catena.Result{}, err
	}
	if r.GetOutcome() == api.Outcome_APPLIED {
		return catena.Result{Version: catena.Version(r.GetVersion()), Counters: r.GetCounters(), Replay: r.GetReplay()}, nil
	}
	failure := &catena.Error{Outcome: catena.Outcome(r.GetOutcome()), Reason: catena.Reason(r.GetReason()), Op: -1, Replay: r.GetReplay()}
	if r.Op != nil {
		failure.Op = int(r.GetOp())
	}
	return catena.Result{}, failure
}

func (c *httpCaller) read(ctx context.Context, partition string, q query) (catena.Snapshot, error) {
	request := &api.ReadRequest{Partition: partition, Get: q.keys}
	for _, prefix := range q.prefixes {
		request.Scan = append(request.Scan, &api.Scan{Under: &api.Scan_Prefix{Prefix: prefix}})
	}
	var r api.ReadResponse
	if err := c.post(ctx, "/v1/read", request, &r); err != nil {
		return catena.Snapshot{}, err
	}
	if r.GetOutcome() != api.Outcome_APPLIED {
		return catena.Snapshot{}, errors.New(r.String())
	}
	s := catena.Snapshot{Version: catena.Version(r.GetVersion())}
	for _, item := range r.GetItems() {
		s.Values = append(s.Values, value(item))
	}
	for _, page := range r.GetPages() {
		var items []catena.Item
		for _, item := range page.GetItems() {
			items = append(items, catena.Item{Key: item.GetKey(), Value: value(item)})
		}
		s.Pages = append(s.Pages, catena.Page{Items: items})
	}
	return s, nil
}

func value(item *api.Item) catena.Value {
	v := catena.Value{Version: catena.Version(item.GetVersion())}
	switch content := item.GetContent().(type) {
	case *api.Item_Counter:
		v.Kind, v.Counter = catena.Counter, content.Counter
	case *api.Item_Value:
		v.Kind, v.Bytes = catena.Bytes, []byte(content.Value)
	}
	return v
}

type jsonWriter struct{ request *api.CommitRequest }

func (w jsonWriter) add(key string, op *api.Operation) {
	if key != "" {
		op.Subject = &api.Operation_Key{Key: key}
	}
	w.request.Ops = append(w.request.Ops, op)
}

func (w jsonWriter) AddWithin(key string, n, floor, ceiling int64) {
	w.add(key, &api.Operation{Action: &api.Operation_Add{Add: n}, Floor: &floor, Ceiling: &ceiling})
}

func (w jsonWriter) Put(key string, value []byte) {
	w.add(key, &api.Operation{Action: &api.Operation_Put{Put: string(value)}})
}

func (w jsonWriter) Delete(key string) {
	w.add(key, &api.Operation{Action: &api.Operation_Delete{Delete: true}})
}

func (w jsonWriter) Move(from, to string) {
	w.add(from, &api.Operation{Action: &api.Operation_MoveTo{MoveTo: to}})
}

func (w jsonWriter) DeletePrefix(prefix string) {
	w.add("", &api.Operation{Action: &api.Operation_DeletePrefix{DeletePrefix: prefix}})
}
