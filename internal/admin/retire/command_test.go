package retire

import (
	"context"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/catena/internal/admin"
	"example.com/catena/internal/base/net/seeds"
	"example.com/catena/internal/base/net/transport"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/check/testport"
)

// frozen is a cluster of two members, of which one goes down before its order.
type frozen struct{ address, down string }

func (f *frozen) Call(context.Context, string, admin.Request) error { return nil }

func (f *frozen) Status(context.Context) *admin.Status {
	return &admin.Status{Current: true, Membership: []admin.ServiceMember{{Address: f.address}, {Address: f.down}}, Shards: []admin.Shard{{Available: true, Access: cluster.Frozen}}}
}

func TestNoRetirementBeginsAfterTheNodesPromisesHaveRunOut(t *testing.T) {
	var stopped atomic.Bool
	mux, service := http.NewServeMux(), new(frozen)
	admin.Routes(mux, service)
	seeds.Routes(mux, func() cluster.ID { return "test" })
	(&Live{FS: vfs.Default, Dir: t.TempDir(), Consent: func(*Record) ([]Server, error) { return nil, nil }, Stop: func() { stopped.Store(true) }}).Routes(mux)
	// It stands for a command that is suspended, by moving the order's moment back.
	member := testport.Server(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Query().Get("moment") != "" {
			r.URL.RawQuery = seeds.MomentAt(time.Now().Add(-promiseLife)).Query()
		}
		mux.ServeHTTP(w, r)
	}))
	down := testport.Server(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == orderPath {
			panic(http.ErrAbortHandler)
		}
		mux.ServeHTTP(w, r)
	}))
	service.address, service.down = member.Listener.Addr().String(), down.Listener.Addr().String()
	down.Start()
	member.Start()
	order := Order{Network: new(transport.Network), Cluster: "test", Addresses: []string{service.address}}
	operator := admin.NewPinnedClient(order.Network, order.Addresses, order.Cluster)
	defer operator.Close()
	if _, err := order.CarryOut(t.Context(), operator); stopped.Load() || transport.StatusOf(err) != http.StatusConflict {
		t.Errorf("the member is retired: %v, and the command says: %v", stopped.Load(), err)
	}
}

func TestARetirementThatOneMemberHasBegunGoesOnPastAnothersRestart(t *testing.T) {
	service := new(frozen)
	member := func(restarted bool) string {
		var stopped atomic.Bool
		mux := http.NewServeMux()
		live := &Live{FS: vfs.Default, Dir: t.TempDir(), Consent: func(*Record) ([]Server, error) { return nil, nil }, Stop: func() { stopped.Store(true) }}
		admin.Routes(mux, service)
		seeds.Routes(mux, func() cluster.ID { return "test" })
		live.Routes(mux)
		server := testport.Server(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if restarted && r.URL.Query().Get("moment") != "" {
				r.URL.RawQuery = seeds.Moment("earlier.1").Query()
			}
			if stopped.Load() {
				(&Record{Cluster: "test", Keeper: live.Self}).refusals(new(transport.Network)).ServeHTTP(w, r)
			} else {
				mux.ServeHTTP(w, r)
			}
		}))
		live.Self.Address = server.Listener.Addr().String()
		server.Start()
		return live.Self.Address
	}
	service.address, service.down = member(false), member(true)
	order := Order{Network: new(transport.Network), Cluster: "test", Addresses: []string{service.address}, Patience: time.Minute}
	operator := admin.NewPinnedClient(order.Network, order.Addresses, order.Cluster)
	defer operator.Close()
	if retired, err := order.CarryOut(t.Context(), operator); retired != 2 || err != nil {
		t.Errorf("%d members are retired: %v", retired, err)
	}
}
