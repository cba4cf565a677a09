package group

import (
	"context"
	"fmt"
	"net/url"
	"slices"
	"sync"
)

// Excuse tells every member that waits for the stopped members at these addresses to go on
// without them. It needs no leader, since there may be none until then. Reseat must follow.
func (g *Group) Excuse(ctx context.Context, addresses []string) error {
	q := g.inquire(ctx)
	for _, address := range addresses {
		if err := q.checkStopped(address); err != nil {
			return err
		}
	}
	return g.excuseEverywhere(ctx, q, addresses)
}

// Reseat gives an excused member a new seat at the same address. If it alone had some committed entries,
// the others have now committed different ones in their place. So it must not return with its log or its vote.
func (g *Group) Reseat(ctx context.Context, address string) error {
	g.mu.Lock()
	seat, leading := g.roster.id(address), g.leading != 0
	g.mu.Unlock()
	if !leading {
		return ErrNotLeader
	}
	return g.changeSeat(ctx, address, address, func(r Roster) bool { return r.id(address) != seat })
}

func (q *inquiry) checkStopped(address string) error {
	if roster, _ := q.roster(); roster.id(address) == 0 {
		return fmt.Errorf("%q is not a member; the members are %s", address, list(roster.Addresses()))
	}
	if slices.ContainsFunc(q.known(), func(a *Answer) bool { return a.Address == address }) {
		return fmt.Errorf("the member at %s is still running; stop it first", address)
	}
	return nil
}

// excuseEverywhere fails, and excuses nobody, if the group would still have no leader afterwards.
func (g *Group) excuseEverywhere(ctx context.Context, q *inquiry, addresses []string) error {
	roster, _ := q.roster()
	absent, majority := q.absent()
	if !majority {
		return fmt.Errorf("most members must be running, and %s cannot reach %s", q.self.Address, list(absent))
	}
	ready := slices.DeleteFunc(q.known(), func(a *Answer) bool { return roster.id(a.Address) == 0 || a.Waiting != "" })
	others := slices.DeleteFunc(slices.Clone(absent), func(address string) bool { return slices.Contains(addresses, address) })
	if 2*len(ready) <= len(roster.Seats) && len(others) > 0 {
		return fmt.Errorf("the service has no leader, and also waits for %s. %s", list(others), offer(absent))
	}
	path := excusePath + "?" + url.Values{"address": addresses}.Encode()
	var telling sync.WaitGroup
	for _, a := range q.known() {
		// A member that misses this keeps waiting, which is safe.
		telling.Go(func() { _, _ = g.ask(ctx, a.Address, path, askTimeout) })
	}
	telling.Wait()
	return nil
}

func (g *Group) noteExcuses(addresses []string) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.node == nil || g.belowFloorLocked() {
		for _, address := range addresses {
			g.excused[address] = true
		}
	}
}
