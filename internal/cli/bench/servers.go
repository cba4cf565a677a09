package bench

import (
	"context"
	"encoding/json"
	"io"
	"net/http"
	"sync"
	"syscall"
	"time"

	"example.com/catena/internal/admin"
	"example.com/catena/internal/base/cpu/steal"
	"example.com/catena/internal/base/net/seeds"
	"example.com/catena/internal/base/net/transport"
	"example.com/catena/internal/base/protocol/cluster"
)

// Servers are a cluster's storage nodes.
type Servers struct {
	network   *transport.Network
	cluster   cluster.ID
	http      *http.Client
	addresses []string
	replicas  int
}

// NewServers returns the nodes of a status.
func NewServers(network *transport.Network, status *admin.Status) *Servers {
	s := &Servers{network: network, cluster: status.Cluster, http: seeds.Pin(network.HTTPClient(), status.Cluster), replicas: status.Settings.Replicas}
	for _, n := range status.Nodes {
		s.addresses = append(s.addresses, n.Address)
	}
	return s
}

// Close releases the connections.
func (s *Servers) Close() { s.http.CloseIdleConnections() }

// usage is the running totals at one moment.
type usage struct {
	ownCPU   time.Duration
	ownCores steal.Times
	// nodes has nil for each node that did not answer.
	nodes []*cluster.Stats
}

const statsTimeout = time.Second

// usage of nil Servers has only this process.
func (s *Servers) usage(ctx context.Context) usage {
	var own syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &own) // it fails only for wrong arguments
	u := usage{ownCPU: time.Duration(own.Utime.Nano() + own.Stime.Nano()), ownCores: steal.Read()}
	if s == nil {
		return u
	}
	u.nodes = askAll(ctx, s, cluster.StatsPath, func(body io.Reader, stats *cluster.Stats) error { return json.NewDecoder(body).Decode(stats) })
	return u
}

// askAll gets a path from every node at once. It returns nil for each node that gave no answer that parse accepts.
func askAll[T any](ctx context.Context, s *Servers, path string, parse func(io.Reader, *T) error) []*T {
	ctx, cancel := context.WithTimeout(ctx, statsTimeout)
	defer cancel()
	answers := make([]*T, len(s.addresses))
	var asking sync.WaitGroup
	for i, address := range s.addresses {
		asking.Go(func() {
			req, err := http.NewRequestWithContext(ctx, http.MethodGet, s.network.URL(address, path), nil)
			if err != nil {
				return
			}
			body, err := transport.Fetch(s.http, req)
			if err != nil {
				return
			}
			defer body.Close()
			answer := new(T)
			if parse(body, answer) == nil {
				answers[i] = answer
			}
		})
	}
	asking.Wait()
	return answers
}

// cost is what a measurement used up.
type cost struct {
	ClientCPUSeconds float64 `json:"client_cpu_s"`
	ServerCPUSeconds float64 `json:"server_cpu_s"`
	DiskBytes        float64 `json:"disk_bytes"`
	PeerWrites       float64 `json:"peer_writes"`
	// These are the share of its cores' time that the host withheld from this process, and from the node that lost most.
	ClientStolen float64 `json:"client_stolen"`
	ServerStolen float64 `json:"server_stolen"`
	// NodesMissing counts the nodes that are left out, because they did not answer or their totals started again.
	NodesMissing int `json:"nodes_missing"`
}

func (u usage) since(before usage) cost {
	c := cost{ClientCPUSeconds: (u.ownCPU - before.ownCPU).Seconds(), ClientStolen: u.ownCores.ShareSince(before.ownCores)}
	for i, now := range u.nodes {
		then := before.nodes[i]
		if now == nil || then == nil || now.CPUSeconds < then.CPUSeconds || now.DiskBytes < then.DiskBytes || now.PeerWrites < then.PeerWrites {
			c.NodesMissing++
			continue
		}
		c.ServerCPUSeconds += now.CPUSeconds - then.CPUSeconds
		c.DiskBytes += float64(now.DiskBytes - then.DiskBytes)
		c.PeerWrites += float64(now.PeerWrites - then.PeerWrites)
		c.ServerStolen = max(c.ServerStolen, coresOf(now).ShareSince(coresOf(then)))
	}
	return c
}

func coresOf(s *cluster.Stats) steal.Times {
	return steal.Times{StolenSeconds: s.StolenSeconds, AllSeconds: s.CoreSeconds}
}
