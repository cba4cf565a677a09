package membership

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/catena/internal/admin"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/release"
	"example.com/catena/internal/base/wake"
	"example.com/catena/internal/membership/feed"
	"example.com/catena/internal/membership/group"
	"example.com/catena/internal/membership/plan"
	"example.com/catena/internal/membership/state"
)

const (
	// PlanEvery is how often the planner looks at the clock when nothing happens.
	PlanEvery = 10 * time.Millisecond
	// GapPerSession spaces changes out by about twice what it costs to send one
	// to every herald, so a busy planner makes larger changes and not more of them.
	GapPerSession = 30 * time.Microsecond
	// Raft's heartbeats share the leader's link with all nodes, and wait when
	// those speak at once. A change of leader makes them all do so, and so could
	// bring on the next. Raft's time-out therefore grows with the cluster.
	TolerancePerNode = 500 * time.Microsecond
	// A change that takes slowChange gets a line in the log.
	slowChange = 100 * time.Millisecond
)

// service applies the committed log, and runs the planner while it leads.
type service struct {
	options *Options
	group   *group.Group
	// now is the planner's clock. It stands while the leader has no quorum, so that nobody looks silent then.
	now         func() time.Duration
	logger      *slog.Logger
	news        wake.Flag
	commands    chan command
	arrivals    chan arrival
	stopped     chan struct{}
	quick, slow track
	courier     *courier

	// These belong to the goroutine of run.
	inFlight bool
	// held has the hellos that wait for the change in flight, at most one from each stream.
	held []arrival
	// begun is the last term in which this process has seen a leader's first change committed.
	begun      uint64
	beganEmpty bool
	// firstLevel is the charter's.
	firstLevel release.Level
	// outcome, if not nil, is owed the fate of the change in flight.
	outcome    chan<- error
	nextChange time.Time
	// proposed is the last change that this member made, which it need not decode when it comes back.
	proposed struct {
		change *state.Change
		data   []byte
		// The decision began at began, and went to Raft at sent.
		began, sent time.Time
	}
	snapshots errgroup.Group

	mu sync.Mutex
	// state is nil until Raft has started.
	state  *state.State
	roster group.Roster
	// planner is nil, and term zero, unless this member leads.
	planner *plan.Planner
	term    uint64
	// ledSince is for the grace periods, which must not stand whenever a quorum is slow to answer.
	ledSince time.Time
	clocks   clocks
	// notice is the frame that every stream is to have been sent.
	notice *[]byte
	// announced is what that frame says.
	announced feed.Notice
	streams   map[*stream]struct{}
	sessions  map[cluster.NodeName]*stream
	// missedMembers has the addresses of those that the last regular survey did not reach.
	missedMembers []string
	// updates are kept by the version that they start from.
	updates map[cluster.MapVersion]*update
}

// command is an operator's call that waits for its turn between two changes.
type command struct {
	decide  func(*plan.Planner) (*state.Change, error)
	outcome chan<- error
}

// newService returns a service that lacks its group and its clock.
func newService(o *Options, logger *slog.Logger) *service {
	return &service{
		options: o, logger: logger, news: wake.New(), commands: make(chan command),
		arrivals: make(chan arrival, maxArrivals), stopped: make(chan struct{}),
		quick: newTrack(QuickRate), slow: newTrack(SlowRate), courier: newCourier(),
		streams: map[*stream]struct{}{}, sessions: map[cluster.NodeName]*stream{}, updates: map[cluster.MapVersion]*update{},
	}
}

func (s *service) run(ctx context.Context) error {
	defer s.stop()
	s.courier.start(ctx)
	timer := time.NewTimer(PlanEvery)
	defer timer.Stop()
	for {
		commands, news := s.commands, s.news
		if s.inFlight {
			commands = nil
		}
		if s.inFlight || time.Now().Before(s.nextChange) {
			news = nil
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case u := <-s.group.Updates():
			if err := s.apply(&u); err != nil {
				return err
			}
		case a := <-s.arrivals:
			s.mu.Lock()
			s.takeLocked(a)
			s.takeArrivalsLocked()
			s.mu.Unlock()
			continue
		case c := <-commands:
			s.decide(c)
		case <-news:
		case <-timer.C:
		}
		if s.term == 0 || s.inFlight {
			continue
		}
		if gap := time.Until(s.nextChange); gap > 0 {
			timer.Reset(gap)
			continue
		}
		s.decide(command{decide: s.planLocked})
		timer.Reset(PlanEvery)
	}
}

func (s *service) planLocked(p *plan.Planner) (*state.Change, error) {
	if s.begun != s.term && p.Rebuilder.Halted() == nil {
		// Before any such change, the whole service has either restarted or just been founded. An empty folder alone does not tell which.
		if founded := s.beganEmpty && s.state.NodeCount() == 0; s.begun == 0 && !founded {
			return p.Restarted(), nil
		}
		return p.Begin(), nil
	}
	if s.awaitsNodesLocked(s.group.LastOutage()) {
		return nil, nil
	}
	return p.Plan(s.now()), nil
}

// decide proposes the change that c comes up with, if any.
func (s *service) decide(c command) {
	s.outcome = c.outcome
	if s.term == 0 {
		s.endChange(group.ErrNotLeader)
		return
	}
	began := time.Now()
	s.mu.Lock()
	s.planner.LedFor(time.Since(s.ledSince))
	s.takeArrivalsLocked()
	change, err := c.decide(s.planner)
	s.takeArrivalsLocked()
	sessions := min(len(s.sessions), cluster.Heralds)
	for _, peer := range s.planner.Probes(s.now()) {
		if session := s.sessions[peer.Node]; session != nil {
			s.courier.probe(session, s.planner.Checks(peer.Node))
		}
	}
	s.mu.Unlock()
	if err != nil {
		s.endChange(admin.Refuse(err))
		return
	}
	if change == nil {
		s.endChange(nil)
		return
	}
	s.nextChange = time.Now().Add(time.Duration(sessions) * GapPerSession)
	data, err := json.Marshal(change)
	if err == nil {
		err = s.group.Propose(s.term, data)
	}
	s.proposed.change, s.proposed.data = change, data
	s.proposed.began, s.proposed.sent = began, time.Now()
	if s.inFlight = true; err != nil {
		s.endChange(err)
	}
}

// logIfSlow follows a commit.
func (s *service) logIfSlow() {
	if p := &s.proposed; s.inFlight && time.Since(p.began) >= slowChange {
		s.logger.Info("a change took long", "version", s.state.Version(), "nodes", len(p.change.Nodes), "shards", len(p.change.Shards),
			"deciding", p.sent.Sub(p.began).Round(time.Millisecond), "committing", time.Since(p.sent).Round(time.Millisecond))
	}
}

// endChange ends the change in flight.
func (s *service) endChange(err error) {
	if s.outcome != nil {
		s.outcome <- err
	}
	s.inFlight, s.outcome = false, nil
	s.takeHeld()
}

func (s *service) apply(u *group.Update) error {
	state, changes, err := s.decode(u)
	if err != nil {
		return err
	}
	s.mu.Lock()
	s.setStateLocked(state)
	var refusal error
	version := state.Version()
	for _, c := range changes {
		// Every member refuses the same changes, so they stay equal.
		if refusal = s.changeStateLocked(c); refusal != nil {
			s.logger.Error("a committed change does not apply", "base", c.Base, "error", refusal)
		} else {
			s.noteLocked(c)
		}
	}
	if u.Restore {
		clear(s.updates)
	}
	s.group.Tolerate(time.Duration(max(state.NodeCount(), s.options.Nodes)) * TolerancePerNode)
	s.group.Pin(state.Levels().Pinned)
	s.begun, s.firstLevel = u.Begun, s.group.FirstLevel()
	sameTerm := u.Leading == s.term
	if !sameTerm {
		s.leadLocked(u.Leading)
	}
	sameState := state.Binding() == s.announced.Binding && state.Placed() == s.announced.Placed && state.Levels() == s.announced.Levels
	if !sameTerm || !sameState || u.Roster.Version != s.roster.Version {
		s.roster = u.Roster
		s.announceLocked()
	}
	if state.Version() != version {
		s.publishLocked(changes)
	}
	s.mu.Unlock()

	if !sameTerm {
		s.endChange(group.ErrNotLeader)
	} else if len(changes) > 0 {
		s.logIfSlow()
		s.endChange(refusal)
	}
	if u.Compact != nil {
		// Only this goroutine changes the state, so it reads it without the mutex.
		return s.compact(state.Snapshot(), u.Compact)
	}
	return nil
}

func (s *service) setStateLocked(next *state.State) {
	s.courier.mu.Lock()
	defer s.courier.mu.Unlock()
	s.state, s.courier.state = next, next
}

func (s *service) changeStateLocked(c *state.Change) error {
	s.courier.mu.Lock()
	defer s.courier.mu.Unlock()
	return s.state.Apply(c)
}

// compact encodes beside the planner, since it is a large repair that calls for a snapshot. It keeps the snapshots in order.
func (s *service) compact(encode func() ([]byte, error), store func([]byte)) error {
	if err := s.snapshots.Wait(); err != nil {
		return err
	}
	s.snapshots.Go(func() error {
		snapshot, err := encode()
		if err == nil {
			store(snapshot)
		}
		return err
	})
	return nil
}

// decode returns the state that the update's changes apply to, and those changes.
func (s *service) decode(u *group.Update) (*state.State, []*state.Change, error) {
	current := s.state
	if u.Restore {
		current = state.NewState(s.group.Cluster(), s.group.Settings())
		if len(u.Snapshot) > 0 {
			if err := json.Unmarshal(u.Snapshot, current); err != nil {
				return nil, nil, fmt.Errorf("read a snapshot: %w", err)
			}
			current.Found(s.group.Settings())
		}
	}
	changes := make([]*state.Change, len(u.Entries))
	for i, data := range u.Entries {
		if s.proposed.change != nil && bytes.Equal(data, s.proposed.data) {
			changes[i] = s.proposed.change
			continue
		}
		changes[i] = new(state.Change)
		if err := json.Unmarshal(data, changes[i]); err != nil {
			return nil, nil, fmt.Errorf("read a committed change: %w", err)
		}
		if err := state.CheckFormat("change", changes[i].Format); err != nil {
			return nil, nil, err
		}
	}
	return current, changes, nil
}

// leadLocked ends the current term's sessions, and starts planning if term is not zero.
func (s *service) leadLocked(term uint64) {
	for _, session := range s.sessions {
		session.peer = cluster.Peer{}
		s.courier.cancel(session)
	}
	clear(s.sessions)
	s.term, s.planner, s.clocks = term, nil, clocks{}
	if term == 0 {
		s.logger.Info("no longer leading")
		return
	}
	s.startPlannerLocked()
	s.logger.Info("leading", "term", term, "cluster", s.state.Cluster(), "version", s.state.Version())
}

func (s *service) startPlannerLocked() {
	planning := s.options.Planning()
	planning.FirstLevel = s.firstLevel
	s.planner, s.ledSince = plan.NewPlanner(s.state, planning, s.now()), time.Now()
}

func (s *service) announceLocked() {
	s.announced = feed.Notice{
		Binding: s.state.Binding(), Placed: s.state.Placed(), Leading: s.term, RosterVersion: s.roster.Version, Members: s.roster.Addresses(),
		Knows: release.Highest, Levels: s.state.Levels(),
	}
	frame := feed.Encode(&feed.Down{Notice: &s.announced})
	s.notice = &frame
	for c := range s.streams {
		c.wake.Raise()
	}
}

// stop gives up planning before it closes the streams, so that it takes none of them for a failed node.
func (s *service) stop() {
	_ = s.snapshots.Wait() // the log has all that one would hold
	s.endChange(group.ErrNotLeader)
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.term != 0 {
		s.leadLocked(0)
	}
	close(s.stopped)
	for c := range s.streams {
		_ = c.conn.Close()
	}
}
