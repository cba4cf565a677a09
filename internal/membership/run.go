// Package membership is the process that decides and publishes each chain's
// configuration. It joins four parts: group keeps a log on Raft, plan makes the
// decisions, feed carries them to the nodes, and agent is the nodes' end.
//
// Invariants:
//   - Nodes are sent only state that Raft has committed.
//   - A planner lives for one term of leadership, and starts only when every
//     entry of earlier terms is applied.
//   - Its clock runs only while the leader is in contact with a quorum.
//   - At most one change is in flight, and no node registers meanwhile.
package membership

import (
	"context"
	"net"
	"net/http"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"example.com/catena/internal/admin"
	"example.com/catena/internal/admin/monitor"
	"example.com/catena/internal/admin/retire"
	"example.com/catena/internal/admin/statuspage"
	"example.com/catena/internal/base/fault/faultfs"
	"example.com/catena/internal/base/net/seeds"
	"example.com/catena/internal/membership/feed"
)

// Run is one member of the service. It returns nil when ctx ends.
func Run(ctx context.Context, o Options) error {
	if err := o.complete(); err != nil {
		return err
	}
	return retire.Run(ctx, &o.Network, o.Listen, o.Dir, func() error {
		listener, err := o.Network.Listen(o.Listen)
		if err != nil {
			return err
		}
		defer listener.Close()
		return serve(ctx, &o, listener)
	})
}

func serve(ctx context.Context, o *Options, listener net.Listener) error {
	logger := o.Logger.With("member", o.Name)
	ctx, retired := context.WithCancel(ctx)
	defer retired()
	// Whatever ends the member must also end a write that waits for space.
	alive, stop := context.WithCancel(ctx)
	defer stop()
	parts, running := errgroup.WithContext(alive)
	s := newService(o, logger)
	g, err := openGroup(running, o, faultfs.Wrap(vfs.Default, o.Dir), s.hears, logger)
	if err != nil {
		if ctx.Err() != nil {
			return nil
		}
		return err
	}
	defer g.Close()
	s.group, s.now, s.beganEmpty = g.Group, g.Clock, g.Cluster() == ""

	mux := http.NewServeMux()
	g.Routes(mux)
	seeds.Routes(mux, s.clusterID)
	live := &retire.Live{FS: g.files, Dir: o.Dir, Self: retire.Server{Address: o.Advertise}, Consent: s.mayRetire, Stop: retired}
	live.Routes(mux)
	seeds.AddressRoutes(mux, s.addresses)
	operator := http.NewServeMux()
	mux.Handle("/", s.guard(operator))
	operator.HandleFunc("GET "+feed.NewsPath, s.serveNews)
	admin.Routes(operator, admin.Bounded(s))
	monitor.Routes(mux, monitor.Process{Network: &o.Network, Ready: s.group.Ready, Collect: s.collect})
	statuspage.Routes(operator, &o.Network, s.Status)
	mux.HandleFunc("GET "+feed.Path, s.serveStream)
	server := o.Server(mux)
	context.AfterFunc(running, func() { _ = server.Close() })

	logger.Info("membership service listening", "address", o.Advertise)
	parts.Go(func() error { return server.Serve(listener) })
	parts.Go(func() error { return g.Run(running) })
	parts.Go(func() error { return s.run(running) })
	parts.Go(func() error { return s.narrate(running) })
	parts.Go(func() error { return s.surveyMembers(running) })
	parts.Go(func() error { return g.YieldIfCutOff(running) })
	parts.Go(func() error { return g.ExerciseDisks(running) })
	if err := parts.Wait(); ctx.Err() == nil {
		return err
	}
	return nil
}

// addresses returns those of all members and nodes.
func (s *service) addresses() seeds.Servers {
	s.mu.Lock()
	defer s.mu.Unlock()
	servers := seeds.Servers{Members: s.roster.Addresses()}
	if s.state != nil {
		for _, n := range s.state.Delta(0).Nodes {
			if n.Address != "" {
				servers.Nodes = append(servers.Nodes, n.Address)
			}
		}
	}
	servers.HasMap = len(servers.Nodes) > 0
	return servers
}
