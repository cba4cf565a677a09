package membership

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"example.com/catena/internal/admin"
	"example.com/catena/internal/base/net/transport"
	"example.com/catena/internal/base/sleep"
	"example.com/catena/internal/membership/group"
	"example.com/catena/internal/membership/plan"
	"example.com/catena/internal/membership/state"
)

const (
	// leaderWait is how long an operator's call may wait for an election and a commit.
	leaderWait  = 8 * time.Second
	leaderRetry = 100 * time.Millisecond
)

// Call makes an operator's call here, or passes it to the leader.
func (s *service) Call(ctx context.Context, path string, r admin.Request) error {
	excused, err := s.excuse(ctx, path, r)
	if err != nil {
		return admin.Refuse(err)
	}
	waiting, cancel := context.WithTimeout(ctx, leaderWait)
	defer cancel()
	for {
		err := s.execute(waiting, path, r, excused)
		if errors.Is(err, group.ErrNotLeader) {
			if leader := s.otherLeader(s.group.Survey(waiting)); leader != nil {
				err = leader.Call(ctx, path, r)
				leader.Close()
			}
		}
		if err == nil || transport.Refused(err) {
			return err
		}
		if sleep.For(waiting, leaderRetry) {
			continue
		}
		if len(excused) > 0 {
			// Most members have just answered, so any other would only wait as long again.
			return admin.Refuse(errNoQuorum)
		}
		return errNoQuorum
	}
}

var errNoQuorum = errors.New("the membership service has no quorum; the call may yet take effect, and is safe to repeat")

// excuse stops the group from waiting for the members that the call gives up, and returns their addresses.
func (s *service) excuse(ctx context.Context, path string, r admin.Request) (addresses []string, _ error) {
	switch path {
	case admin.ReplaceMemberPath:
		return []string{r.Old}, s.group.PrepareReplacement(ctx, r.Old, r.New)
	case admin.RecoverPath:
		for _, m := range s.group.Survey(ctx) {
			if slices.Contains(r.Without, m.Address) {
				addresses = append(addresses, m.Address)
			}
		}
	}
	if len(addresses) == 0 {
		return nil, nil
	}
	return addresses, s.group.Excuse(ctx, addresses)
}

// otherLeader returns a client of the leader, or nil if there is none or it is this member.
func (s *service) otherLeader(members []group.Sighting) *admin.Client {
	i := slices.IndexFunc(members, func(m group.Sighting) bool { return m.Leading })
	if i < 0 || members[i].Address == s.options.Advertise {
		return nil
	}
	return admin.NewRelay(&s.options.Network, []string{members[i].Address}, s.clusterID())
}

func (s *service) execute(ctx context.Context, path string, r admin.Request, excused []string) (err error) {
	switch path {
	case admin.ReplaceMemberPath:
		err = s.group.Replace(ctx, r.Old, r.New)
	case admin.RecoverPath:
		err = s.recoverWithout(ctx, r, excused)
	case admin.RemovePath:
		err = s.remove(ctx, r)
	case admin.UpgradePath:
		err = s.upgrade(ctx, r.Level)
	default:
		err = s.commit(ctx, func(p *plan.Planner) (*state.Change, error) { return decideCall(p, path, r) })
	}
	if err == nil {
		s.logger.Info("carried out an operator's call", "call", path, "on", r.String())
	}
	return err
}

// recoverWithout goes on without the members that r names, and then without the nodes and racks.
func (s *service) recoverWithout(ctx context.Context, r admin.Request, members []string) error {
	for _, address := range members {
		if err := s.group.Reseat(ctx, address); err != nil {
			return err
		}
	}
	r.Without = slices.DeleteFunc(slices.Clone(r.Without), func(name string) bool { return slices.Contains(members, name) })
	if len(r.Without) == 0 {
		return nil
	}
	return s.commit(ctx, func(p *plan.Planner) (*state.Change, error) { return decideCall(p, admin.RecoverPath, r) })
}

func decideCall(p *plan.Planner, path string, r admin.Request) (*state.Change, error) {
	if path == admin.RebuildPath {
		return p.Rebuilder.Rebuild(plan.Attestation{Nodes: r.Nodes, Stopped: r.Stopped, Destroyed: r.Destroyed}, rand.Uint32())
	}
	if err := cmp.Or(p.Rebuilder.Halted(), p.Upgrader.BelowLowest()); err != nil {
		return nil, err
	}
	// These speak of no node or shard, so no change of one overtakes them.
	switch path {
	case admin.StandbyPath:
		return p.Commands.NoteStandby(r.Archive)
	case admin.NoStandbyPath:
		return p.Commands.ForgetStandbys(r.Archive), nil
	case admin.ArchiveOpenPath:
		p.Commands.NoteOpen(r.Archive, r.Seen)
		return nil, nil
	case admin.CedePath:
		return p.Commands.Cede(r.Promotion)
	}
	if r.Follows == 0 || path == admin.AddShardsPath {
		// The command of release 0.6.0 names no version, and a number of shards is right at any.
		return decideWord(p, path, r)
	}
	change, err := p.Commands.Following(r.Follows, func() (*state.Change, error) { return decideWord(p, path, r) })
	if errors.Is(err, plan.ErrOvertaken) || errors.Is(err, plan.ErrReportsDue) {
		err = admin.Overtaken(err)
	}
	return change, err
}

func decideWord(p *plan.Planner, path string, r admin.Request) (*state.Change, error) {
	switch path {
	case admin.RecoverPath:
		return p.Commands.RecoverWithout(r.Without)
	case admin.DestroyedPath:
		return p.Commands.DeclareDestroyed(r.Node)
	case admin.AcceptLossPath:
		return p.Commands.KeepHistory(*r.Shard, r.Keep)
	case admin.DiscardPath:
		if r.Rows {
			return p.Commands.DiscardRows(r.Node, *r.Shard)
		}
		return p.Commands.Discard(r.Node, r.Shard)
	case admin.AddShardsPath:
		return p.Commands.AddShards(r.Shards)
	case admin.DrainPath:
		return p.Commands.Drain(r.Node)
	case admin.UndrainPath:
		return p.Commands.Undrain(r.Node)
	case admin.RemovePath:
		return p.Commands.Remove(r.Node)
	}
	return nil, fmt.Errorf("there is no call %s", path)
}

// commit returns once the change that decide makes is applied.
func (s *service) commit(ctx context.Context, decide func(*plan.Planner) (*state.Change, error)) error {
	outcome := make(chan error, 1)
	select {
	case s.commands <- command{decide, outcome}:
	case <-ctx.Done():
		return ctx.Err()
	}
	select {
	case err := <-outcome:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}
