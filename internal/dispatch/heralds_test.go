package dispatch

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptrace"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/sleep"
)

// heralds is a bubble with many nodes that give the map, and a call that keeps the client asking for it.
type heralds struct {
	*bubble
	// answer returns the version for the poll with that number, and how long it takes.
	answer func(poll int64) (cluster.MapVersion, time.Duration)
}

func (h *heralds) HTTPClient() *http.Client { return &http.Client{Transport: h} }

func (h *heralds) RoundTrip(r *http.Request) (*http.Response, error) {
	if trace := httptrace.ContextClientTrace(r.Context()); trace != nil {
		trace.ConnectDone("tcp", "", nil)
	}
	delta := bubbleMap
	var takes time.Duration
	if delta.Version, takes = h.answer(h.polls.Add(1)); !sleep.For(r.Context(), takes) {
		return nil, r.Context().Err()
	}
	body, err := json.Marshal(delta)
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(bytes.NewReader(body))}, err
}

func (h *heralds) run(t *testing.T, test func()) {
	synctest.Test(t, func(t *testing.T) {
		h.bubble = &bubble{t: t, longMap: true}
		h.Dispatcher = New(Options{Cluster: "c", Timeout: time.Minute, Network: h})
		defer time.Sleep(time.Minute)
		defer h.Close()
		first := bubbleMap
		for i := range 100 {
			first.Nodes = append(first.Nodes, cluster.Node{Name: cluster.NodeName(fmt.Sprint("h", i)), Address: fmt.Sprint("h:", i), State: cluster.NodeUp})
		}
		if err := h.learn(&first); err != nil {
			t.Fatal(err)
		}
		time.Sleep(time.Second)
		go func() { _, _ = h.call(t.Context(), "ignore", false) }()
		test()
	})
}

func TestPollsOfFrozenNodesKeepNoOtherWaiting(t *testing.T) {
	var version atomic.Uint64
	h := &heralds{answer: func(poll int64) (cluster.MapVersion, time.Duration) {
		if poll%4 == 0 {
			return 0, time.Hour
		}
		return cluster.MapVersion(version.Load()), time.Millisecond
	}}
	h.run(t, func() {
		time.Sleep(2 * time.Second)
		version.Store(2)
		if time.Sleep(searchAfter); h.mapVersion() != 2 {
			t.Errorf("the client has stopped asking after %d polls", h.polls.Load())
		}
	})
}

func TestAQuickOldMapDoesNotDisplaceASlowNewOne(t *testing.T) {
	h := &heralds{answer: func(poll int64) (cluster.MapVersion, time.Duration) {
		if poll == 1 {
			return 3, 200 * time.Millisecond
		}
		return 2, time.Millisecond
	}}
	h.run(t, func() {
		if time.Sleep(time.Second); h.mapVersion() != 3 {
			t.Errorf("the client has version %d", h.mapVersion())
		}
	})
}
