package retire

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"example.com/catena/internal/admin"
	"example.com/catena/internal/base/net/seeds"
	"example.com/catena/internal/base/net/transport"
	"example.com/catena/internal/base/parallel"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/sleep"
)

const (
	serversAtOnce = 256
	// answerWithin is how long a hung server holds up one round of requests.
	answerWithin = 3 * time.Second
	roundsEvery  = 100 * time.Millisecond
	// reportsWithin is how long replicas may take to report a freeze that has just returned.
	reportsWithin = 3 * time.Second
)

// Order is an operator's word to retire a cluster.
type Order struct {
	Network *transport.Network
	Cluster cluster.ID
	// Addresses are the operator's. They may lead to nodes that have moved.
	Addresses []string
	// Destroyed names nodes, and gives the addresses of members, whose folders are gone.
	Destroyed []string
	// Patience is how long servers that do not answer are tried.
	Patience time.Duration
}

// retirement is one attempt to carry an order out.
type retirement struct {
	*Order
	http   *http.Client
	record Record
	// retired has the servers that have answered as retired ones, and finished their addresses.
	retired, finished map[string]bool
	// failures has the last one of each address.
	failures map[string]error
	// moments has one of each member from before the nodes' promises, while the first order is given.
	moments map[string]seeds.Moment
}

// CarryOut returns how many servers are retired, and nil only if that is all but the destroyed ones. It may be repeated.
// operator must be pinned to the cluster.
func (o *Order) CarryOut(ctx context.Context, operator *admin.Client) (int, error) {
	r := &retirement{o, o.Network.HTTPClient(), Record{Cluster: o.Cluster}, map[string]bool{}, map[string]bool{}, map[string]error{}, nil}
	defer r.http.CloseIdleConnections()
	err := r.prepare(ctx, operator)
	for deadline := time.Now().Add(reportsWithin); errors.Is(err, errRefused) && time.Now().Before(deadline) && sleep.For(ctx, roundsEvery); {
		err = r.prepare(ctx, operator)
	}
	if err != nil {
		return len(r.retired), err
	}
	// The members go first, so that no chain shrinks onto the last nodes.
	if err := r.orderMembers(ctx); err != nil {
		return 0, err
	}
	for deadline := time.Now().Add(o.Patience); ; {
		r.round(ctx, orderPath, r.allAddresses())
		// A server that has obeyed is waited for even if it was called destroyed.
		left := slices.DeleteFunc(slices.Clone(r.record.Servers), func(s Server) bool {
			return r.retired[s.String()] || slices.Contains(o.Destroyed, s.name()) && !errors.Is(r.failures[s.Address], errStopping)
		})
		if len(left) == 0 {
			return len(r.retired), nil
		}
		if time.Now().After(deadline) || !sleep.For(ctx, roundsEvery) {
			return len(r.retired), r.unfinished(left)
		}
	}
}

// prepare finds the servers, and changes nothing for good.
func (r *retirement) prepare(ctx context.Context, operator *admin.Client) error {
	if r.round(ctx, askPath, r.Addresses); len(r.retired) > 0 {
		r.round(ctx, askPath, r.allAddresses())
		return r.objection()
	}
	status, err := operator.Status(ctx)
	if err != nil {
		return err
	}
	var listed []Server
	for _, m := range status.Membership {
		listed = append(listed, Server{Address: m.Address})
	}
	for _, n := range status.Nodes {
		listed = append(listed, Server{n.Name, n.Address})
	}
	var addresses []string
	for _, s := range listed {
		addresses = append(addresses, s.Address)
	}
	// Once a retirement has begun, no status is current, and the retired servers' list counts.
	if r.round(ctx, askPath, addresses); len(r.retired) == 0 {
		if err := mayBegin(status); err != nil {
			return err
		}
		r.record.add(listed)
	}
	if err := r.objection(); err != nil {
		return err
	}
	r.askMoments(ctx)
	// With the list of servers, a node's consent is a promise.
	r.round(ctx, askPath, r.addressesOf(func(s Server) bool { return s.Node != "" }))
	return r.objection()
}

func (r *retirement) members() []string {
	return r.addressesOf(func(s Server) bool { return s.Node == "" })
}

func (r *retirement) askMoments(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, answerWithin)
	defer cancel()
	var asking sync.WaitGroup
	var mu sync.Mutex
	r.moments = map[string]seeds.Moment{}
	for _, address := range r.members() {
		asking.Go(func() {
			if moment, err := seeds.AskMoment(ctx, r.Network, r.http, address); err == nil {
				mu.Lock()
				defer mu.Unlock()
				r.moments[address] = moment
			}
		})
	}
	asking.Wait()
}

// orderMembers begins a retirement only while the nodes' promises last, and returns nil once it has seen that one has begun.
func (r *retirement) orderMembers(ctx context.Context) error {
	defer clear(r.moments)
	if len(r.retired) > 0 {
		r.round(ctx, orderPath, r.members())
		return nil
	}
	asked := slices.Collect(maps.Keys(r.moments))
	for deadline := time.Now().Add(r.Patience); ; {
		if r.round(ctx, orderPath, asked); len(r.retired) > 0 {
			return nil
		}
		// A member that has not refused may be obeying.
		if !slices.ContainsFunc(asked, func(address string) bool { return !transport.Refused(r.failures[address]) }) {
			return cmp.Or(r.objection(), r.unfinished(r.record.Servers))
		}
		if time.Now().After(deadline) || !sleep.For(ctx, roundsEvery) {
			return errors.Join(r.objection(), r.unfinished(r.record.Servers))
		}
	}
}

// mayBegin allows for shards that have no chain, and so cannot be frozen.
func mayBegin(s *admin.Status) error {
	takesWrites := func(shard admin.Shard) bool { return shard.Available && shard.Access == cluster.Unrestricted }
	switch {
	case !s.Current || s.Rebuild != nil:
		return errors.New("only the membership service knows all of the cluster's servers, and it is not working; see `catena status`")
	case s.WithAccess(cluster.Frozen)+s.WithAccess(cluster.Ceded) == 0 || slices.ContainsFunc(s.Shards, takesWrites):
		return fmt.Errorf("%w: the cluster is not frozen, so it may be in use; run `catena freeze` first", errRefused)
	}
	return nil
}

// objection is a refusal by any server, or a mistake in the order.
func (r *retirement) objection() error {
	for _, name := range r.Destroyed {
		if !slices.ContainsFunc(r.record.Servers, func(s Server) bool { return s.name() == name }) {
			return fmt.Errorf("--destroyed has %q, which is neither the name of a node nor the address of a member", name)
		}
	}
	for _, address := range r.allAddresses() {
		if refusal, ok := errors.AsType[*transport.StatusError](r.failures[address]); ok && (refusal.Code == http.StatusConflict || refusal.Code == http.StatusForbidden) {
			return fmt.Errorf("%w at %s: %w", errRefused, address, refusal)
		}
	}
	return nil
}

func (r *retirement) addressesOf(wanted func(Server) bool) (addresses []string) {
	for _, s := range r.record.Servers {
		if wanted(s) {
			addresses = append(addresses, s.Address)
		}
	}
	return addresses
}

func (r *retirement) allAddresses() []string {
	return append(r.addressesOf(func(Server) bool { return true }), r.Addresses...)
}

var (
	errRefused  = errors.New("the retirement is refused")
	errStopping = errors.New("it has not stopped serving yet")
	errAnother  = errors.New("another server has its address")
)

// round sends the record to each of the addresses that has not answered as a retired server.
func (r *retirement) round(ctx context.Context, path string, addresses []string) {
	addresses = slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(addresses))), func(a string) bool { return r.finished[a] })
	body, _ := json.Marshal(r.record) // it holds only strings
	answers, failures := make([]*Record, len(addresses)), make([]error, len(addresses))
	interrupted := parallel.Do(ctx, len(addresses), serversAtOnce, func(ctx context.Context, i int) error {
		answers[i], failures[i] = r.post(ctx, r.Network.URL(addresses[i], path+"?"+r.moments[addresses[i]].Query()), body)
		return nil
	})
	for i, address := range addresses {
		if own := answers[i]; own == nil || failures[i] != nil {
			r.failures[address] = cmp.Or(failures[i], interrupted, errStopping)
		} else if r.failures[address] = errAnother; own.Cluster == r.Cluster {
			r.retired[own.Keeper.String()], r.finished[address] = true, true
			r.record.Group = cmp.Or(r.record.Group, own.Group)
			r.record.add(own.Servers)
		}
	}
}

func (r *retirement) post(ctx context.Context, url string, body []byte) (own *Record, _ error) {
	ctx, cancel := context.WithTimeout(ctx, answerWithin)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header.Set("Content-Type", "application/json")
	response, err := transport.Fetch(r.http, request)
	if err != nil {
		return nil, err
	}
	defer response.Close()
	err = json.NewDecoder(io.LimitReader(response, maxRecord)).Decode(&own)
	return own, err
}

func (r *retirement) unfinished(left []Server) error {
	var lines strings.Builder
	for _, s := range left {
		fmt.Fprintf(&lines, "- %s: %v\n", s, cmp.Or(r.failures[s.Address], errStopping))
	}
	return fmt.Errorf("%d of %d servers are not known to be retired, and may answer again:\n%s"+
		"Start them, and repeat the command, with any new addresses in --cluster. Name those whose folders are gone for good with --destroyed",
		len(left), len(r.record.Servers), &lines)
}
