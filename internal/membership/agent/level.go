package agent

import (
	"errors"
	"fmt"

	"example.com/catena/internal/base/protocol/release"
	"example.com/catena/internal/membership/feed"
)

// LevelStore keeps the cluster's levels in a node's folder. Only StoreLevels may block.
type LevelStore interface {
	Levels() release.Levels
	StoreLevels(release.Levels) error
}

// storeLevels returns once the folder has l. The node acts on no map before that, so a folder
// never holds anything of a level that it does not name.
func (a *Agent) storeLevels(l release.Levels) error {
	// A program that missed an upgrade joins no chain. It must still start, to be told why.
	l.Pinned, l.InForce = min(l.Pinned, release.Highest), min(l.InForce, release.Highest)
	store := a.options.Levels
	stored := func() bool { return store == nil || store.Levels().Covers(l) }
	if stored() {
		return nil
	}
	// Every member says so at about the same time, and one write is enough.
	a.storingLevels.Lock()
	defer a.storingLevels.Unlock()
	if stored() {
		return nil
	}
	if err := store.StoreLevels(l); err != nil {
		err = fmt.Errorf("store level %d: %w", l.Pinned, err)
		a.fail(err)
		return err
	}
	a.options.Logger.Info("stored the cluster's level", "pinned", l.Pinned, "in_force", l.InForce)
	a.Nudge()
	return nil
}

func (a *Agent) levels() (l release.Levels) {
	if store := a.options.Levels; store != nil {
		l = store.Levels()
	}
	return l
}

// errOlderMember is part of the error for a member that the node must not follow.
var errOlderMember = errors.New("start the members with the cluster's release")

// noticeLevels stores those of the node's own service, so that a node which was away has them before it says hello.
// It refuses a member that does not know the folder's level, since that would admit older nodes, or rebuild the service without it.
func (a *Agent) noticeLevels(l *link, n *feed.Notice) error {
	if pinned := a.levels().Pinned; n.Knows < pinned {
		return fmt.Errorf("this node's folder is at level %d, and the program of the member at %s knows only level %d: %w", pinned, l.address, n.Knows, errOlderMember)
	}
	if err := a.checkOldLeader(l, n); err != nil {
		a.fail(err)
		return err
	}
	if n.Binding != *a.binding.Load() {
		return nil
	}
	return a.storeLevels(n.Levels)
}
