package group

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"

	"example.com/catena/internal/base/sleep"
)

// PrepareReplacement checks that one member can take another's place, and tells
// every member that is waiting at its start not to wait for the old one. It
// needs no leader, since there may be none until they stop waiting.
func (g *Group) PrepareReplacement(ctx context.Context, oldAddress, newAddress string) error {
	if oldAddress == newAddress {
		return errors.New("a member that keeps its address needs no replacement: start it with an empty folder")
	}
	q := g.inquire(ctx)
	roster, _ := q.roster()
	if replaced(roster, oldAddress, newAddress) {
		return nil
	}
	if roster.id(newAddress) != 0 {
		return fmt.Errorf("%s is a member already; the old address comes first, and then the new one", newAddress)
	}
	if err := q.checkStopped(oldAddress); err != nil {
		return err
	}
	comer, err := g.ask(ctx, newAddress, askPath, askTimeout)
	if err != nil {
		return fmt.Errorf("start the new member at %s first, with an empty folder: %w", newAddress, err)
	}
	if pinned := q.self.Pinned; comer.Knows < pinned {
		return fmt.Errorf("the cluster is at level %d, and the program of the new member at %s knows only level %d", pinned, newAddress, comer.Knows)
	}
	if comer.Charter != nil {
		return fmt.Errorf("the folder of the new member at %s is not empty", newAddress)
	}
	return g.excuseEverywhere(ctx, q, []string{oldAddress})
}

func replaced(r Roster, oldAddress, newAddress string) bool {
	return r.id(oldAddress) == 0 && slices.ContainsFunc(r.Seats, func(s Seat) bool { return s.Address == newAddress && s.Replaced == oldAddress })
}

// Replace commits a replacement that PrepareReplacement has allowed.
func (g *Group) Replace(ctx context.Context, oldAddress, newAddress string) error {
	return g.changeSeat(ctx, oldAddress, newAddress, func(r Roster) bool { return replaced(r, oldAddress, newAddress) })
}

// changeSeat ends the seat at oldAddress, and makes one at newAddress.
func (g *Group) changeSeat(ctx context.Context, oldAddress, newAddress string, changed func(Roster) bool) error {
	for {
		if done, err := g.proposeReplacement(oldAddress, newAddress, changed); done || err != nil {
			return err
		}
		if !sleep.For(ctx, askPause) {
			return ctx.Err()
		}
	}
}

// proposeReplacement may be repeated: Raft ignores a change while another is under way.
func (g *Group) proposeReplacement(oldAddress, newAddress string, changed func(Roster) bool) (done bool, err error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	switch {
	case changed(g.roster):
		// Until Raft has left its joint step, a quorum needs most of the old members too.
		return len(g.members.VotersOutgoing) == 0, nil
	case g.node == nil || g.node.BasicStatus().RaftState != raft.StateLeader:
		return false, ErrNotLeader
	case g.roster.id(oldAddress) == 0 || newAddress != oldAddress && g.roster.id(newAddress) != 0:
		return false, fmt.Errorf("the members have changed meanwhile, to %s", list(g.roster.Addresses()))
	}
	defer g.wake.Raise()
	return false, g.node.ProposeConfChange(g.roster.replacement(oldAddress, newAddress))
}

// reviewSeat stops a member that was replaced while it hung or was cut off, or whose address leads to another.
// No leader calls it any more, so it has to ask.
func (g *Group) reviewSeat(ctx context.Context, stop context.CancelCauseFunc) {
	for sleep.For(ctx, floorReview) {
		g.mu.Lock()
		leaderless := g.node.BasicStatus().Lead == raft.None
		g.mu.Unlock()
		if !leaderless {
			continue
		}
		q := g.inquire(ctx)
		if err := errors.Join(q.checkSeat(), g.checkAlone(ctx, q)); err != nil {
			stop(err)
		}
	}
}
