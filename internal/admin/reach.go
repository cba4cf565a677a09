package admin

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"slices"

	"example.com/catena/internal/base/net/seeds"
	"example.com/catena/internal/base/protocol/cluster"
)

// attempt makes a request at an address, for the cluster with that ID, and says whether the result is final.
type attempt func(address string, id cluster.ID) (final bool, _ error)

// reach makes attempts until one is final, and returns the last error. Only
// addresses that have just answered for the cluster are tried, so a silent one costs no time-out.
func (c *Client) reach(ctx context.Context, try attempt) error {
	want, _ := c.known()
	if c.direct {
		return tryEach(slices.Values(c.addresses), want, try)
	}
	survey := seeds.Ask(ctx, c.http, c.network, c.candidates(), want)
	defer survey.Close()
	id, err := survey.Verdict()
	if want != "" && errors.Is(err, seeds.ErrWrongCluster) {
		id, err = survey.FinalVerdict()
	}
	// An operator must reach a cluster whose service is lost. Servers without a map cannot vouch for their peers, but serve no data either.
	if doubt, ok := errors.AsType[*seeds.Unconfirmed](err); ok && doubt.NoMap {
		return tryEach(survey.Addresses(doubt.Cluster), doubt.Cluster, try)
	}
	if err != nil {
		return err
	}
	c.mu.Lock()
	c.cluster = cmp.Or(c.cluster, id)
	id = c.cluster
	c.mu.Unlock()
	return tryEach(survey.Addresses(id), id, try)
}

// nodesLearnt is how many nodes a client remembers beside the members. It may come to ask them all.
const nodesLearnt = 3

// learn notes the members, and some nodes that are up, far apart in the list and so likely in different racks.
func (c *Client) learn(s *Status) {
	var addresses []string
	up := slices.DeleteFunc(slices.Clone(s.Nodes), func(n Node) bool { return n.State != cluster.NodeUp })
	for i := range min(nodesLearnt, len(up)) {
		addresses = append(addresses, up[i*len(up)/min(nodesLearnt, len(up))].Address)
	}
	var follower string
	for _, m := range s.Membership {
		if addresses = append(addresses, m.Address); s.Current && len(s.Nodes) > askedAtOnce && m.State == ServiceUp && !m.Leader {
			follower = m.Address
		}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.follower = follower
	if s.Current && len(addresses) > 0 || len(c.learnt) == 0 {
		c.learnt = addresses
	}
}

// candidates has the learnt addresses only once the cluster's ID guards against those that have passed to another.
func (c *Client) candidates() []string {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.cluster == "" {
		return c.addresses
	}
	return slices.Concat(c.addresses, c.learnt)
}

func tryEach(addresses iter.Seq[string], id cluster.ID, try attempt) error {
	failure := errors.New("no address answered")
	for address := range addresses {
		final, err := try(address, id)
		if failure = err; final {
			break
		}
	}
	return failure
}

// read is reach for a request that changes nothing. It starts where the last
// one ended, so a command that polls does not ask every address each time.
func (c *Client) read(ctx context.Context, try attempt) error {
	id, favourite := c.known()
	if favourite != "" && id != "" {
		final, err := try(favourite, id)
		if final {
			return err
		}
		c.setFavourite("")
	}
	return c.reach(ctx, func(address string, id cluster.ID) (bool, error) {
		final, err := try(address, id)
		if final {
			c.setFavourite(address)
		}
		return final, err
	})
}

func (c *Client) known() (_ cluster.ID, favourite string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.cluster, c.favourite
}

func (c *Client) idleMember() (_ cluster.ID, address string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.cluster, c.follower
}

func (c *Client) setFavourite(address string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.favourite = address
}
