package promises

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"example.com/catena"
	"example.com/catena/internal/check/packets"
)

// withProxies returns the options with the cluster's proxies, if it has any.
func (c *cluster) withProxies(o *Options) *Options {
	if c.network == nil {
		return o
	}
	with := *o
	with.behind = map[string]string{}
	for _, p := range c.nodes {
		with.behind[p.advertised] = p.Address
	}
	return &with
}

// nextNetwork has every other pair of Go clients pass by the proxies, since only those get answers from a chain's tail.
func (l *workload) nextNetwork() catena.Network {
	if l.options.behind != nil && (l.dials.Add(1)-1)/2%2 == 1 {
		return packets.Bypass(l.network, l.options.behind)
	}
	return l.network
}

// withDatagrams has each node's proxy pass the Go client's datagrams too, for as long as use runs. Without that they would count as blocked.
func (n *nemesis) withDatagrams(use step) error {
	if n.network == nil {
		return use()
	}
	var ways []*packets.Way
	for _, p := range n.nodes {
		relay, err := packets.Listen(p.advertised, p.Address)
		if err != nil {
			return err
		}
		defer relay.Close()
		ways = append(ways, &relay.ToServer, &relay.ToCallers)
	}
	percent := n.load.options.Packets
	if percent == 0 {
		return use()
	}
	stop := background(n.ctx, func(ctx context.Context) error { return mistreat(ctx, ways, packets.Each(percent/100)) })
	err := errors.Join(use(), stop())
	var seen, harmed int64
	for _, w := range ways {
		seen, harmed = seen+w.Seen.Load(), harmed+w.Harmed.Load()
	}
	if n.load.logf("%d of %d datagrams met a fault", harmed, seen); err == nil && harmed == 0 {
		return errors.New("the run proves too little: no datagram met a fault")
	}
	return err
}

// mistreat gives all ways the usual faults. Now and then it blocks one for a while, or lets only small datagrams pass.
func mistreat(ctx context.Context, ways []*packets.Way, usual packets.Faults) error {
	for _, w := range ways {
		w.Set(usual)
	}
	for rest(ctx, 2*time.Second); ctx.Err() == nil; rest(ctx, rand.N(4*time.Second)) {
		w := ways[rand.N(len(ways))]
		w.Set([...]packets.Faults{packets.Blocked, {Longest: 150}}[rand.N(2)])
		rest(ctx, rand.N(time.Second))
		w.Set(usual)
	}
	return nil
}
