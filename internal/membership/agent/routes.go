package agent

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"time"

	"example.com/catena/internal/admin"
	"example.com/catena/internal/base/net/seeds"
	"example.com/catena/internal/base/net/transport"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/sleep"
	"example.com/catena/internal/membership/feed"
)

// statusTimeout leaves time to answer from the mirror before the caller gives up.
const statusTimeout = 2 * time.Second

const noMap = "this node has not heard from the membership service yet"

// Routes serves the map from the mirror, and passes the status and the
// operator's calls on to the service, so that any node's address will do.
func (a *Agent) Routes(mux *http.ServeMux) {
	mux.HandleFunc("GET "+cluster.MapPath, a.serveMap)
	mux.HandleFunc("GET "+feed.NewsPath, a.serveNews)
	mux.HandleFunc("POST "+feed.NewsPath, a.serveNews)
	admin.Routes(mux, admin.Bounded(relay{a}))
	seeds.AddressRoutes(mux, a.addresses)
}

func (a *Agent) addresses() seeds.Servers {
	_, members := relay{a}.members()
	m := a.Map()
	return seeds.Servers{Members: members, Nodes: slices.Collect(maps.Values(a.options.Memory.Facts().Addresses.After(m))), HasMap: m != nil}
}

func (a *Agent) serveMap(w http.ResponseWriter, r *http.Request) {
	var since cluster.MapVersion
	if r.URL.Query().Has("since") && !transport.Number(w, r, "since", &since) {
		return
	}
	a.noteAudience()
	changes := a.mirror.encodedSince(since)
	if changes == nil {
		http.Error(w, noMap, http.StatusServiceUnavailable)
		return
	}
	if transport.SameCluster(w, r, a.mirror.current.Load().Cluster) {
		w.Header().Set("Content-Type", "application/json")
		_, _ = w.Write(changes)
	}
}

// Changes answers a client's question for the map with the reply for wire.MapTag. It is nil before the first map.
func (a *Agent) Changes(since cluster.MapVersion) []byte {
	a.noteAudience()
	return a.mirror.packedSince(since)
}

// audienceFor is how long after a client's question the node wants every change at once.
const audienceFor = 5 * time.Second

func (a *Agent) hasAudienceLocked() bool { return time.Since(a.askedAt) < audienceFor }

func (a *Agent) noteAudience() {
	a.mu.Lock()
	defer a.mu.Unlock()
	if !a.hasAudienceLocked() {
		a.nudgeLocked()
	}
	a.askedAt = time.Now()
}

// askForMore tells the leader that the node is ready for another update, if it is in a hurry for one.
func (a *Agent) askForMore() {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.hasAudienceLocked() {
		a.nudgeLocked()
	}
}

// Status returns the service's status, or else what the node last knew.
func (a *Agent) Status(ctx context.Context) *admin.Status { return relay{a}.Status(ctx) }

// relay answers the operator by asking the service.
type relay struct{ *Agent }

// members returns the addresses that the node has a stream to, the leader's first, and all that it knows.
func (r relay) members() (reached, all []string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	all = slices.Sorted(maps.Keys(r.links))
	for _, address := range all {
		if l := r.links[address]; l == r.leader {
			reached = slices.Insert(reached, 0, address)
		} else if l.connected && !l.stranger {
			reached = append(reached, address)
		}
	}
	return reached, all
}

func (r relay) client(members []string) *admin.Client {
	var id cluster.ID
	if m := r.Map(); m != nil {
		id = m.Cluster
	}
	return admin.NewRelay(r.options.Network, members, id)
}

func (r relay) Status(ctx context.Context) *admin.Status {
	reached, all := r.members()
	client := r.client(reached)
	defer client.Close()
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	theirs, err := client.Status(ctx)
	ours := admin.Describe(r.Map())
	if err == nil && theirs.Rebuild != nil && len(ours.Shards) > 0 {
		// The chains carry on meanwhile, and a backup must be able to find their heads.
		theirs.Cluster, theirs.Settings, theirs.Nodes, theirs.Shards = ours.Cluster, ours.Settings, ours.Nodes, ours.Shards
		theirs.Level = ours.Level
	}
	if err == nil && (theirs.Current || theirs.Version >= ours.Version) {
		return theirs
	}
	if err == nil {
		ours.Membership, ours.Problem = theirs.Membership, theirs.Problem
		return ours
	}
	ours.Membership, ours.Problem = r.unreached(all), admin.Unreachable
	if slices.ContainsFunc(ours.Membership, func(m admin.ServiceMember) bool { return m.State == admin.ServiceIncompatible }) {
		ours.Problem = strings.Join(ours.Findings(), ". ")
	}
	return ours
}

// unreached describes the members by what the node's own links have found.
func (r relay) unreached(addresses []string) (members []admin.ServiceMember) {
	r.mu.Lock()
	defer r.mu.Unlock()
	refusal := cmp.Or(r.strangersLocked(), r.refusal)
	for _, address := range addresses {
		member := admin.ServiceMember{Name: address, Address: address, State: admin.ServiceDown, Problem: refusal}
		if l := r.links[address]; l != nil && l.incompatible != "" {
			member.State, member.Problem = admin.ServiceIncompatible, l.incompatible
		}
		members = append(members, member)
	}
	return members
}

// Call tries for a little while, since the links lag both ways: members may have just gone, or just come back.
func (r relay) Call(ctx context.Context, path string, request admin.Request) error {
	waiting, cancel := context.WithTimeout(ctx, 2*maxRedial)
	defer cancel()
	for {
		reached, _ := r.members()
		client := r.client(reached)
		err := client.Call(ctx, path, request)
		client.Close()
		if _, answered := errors.AsType[*transport.StatusError](err); err == nil || answered {
			return err
		}
		if !sleep.For(waiting, minRedial) {
			return fmt.Errorf("the membership service is unreachable from this node: %w", err)
		}
	}
}
