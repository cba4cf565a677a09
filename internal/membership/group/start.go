package group

import (
	"context"
	"crypto/rand"
	"errors"
	"maps"
	"slices"
	"strings"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/release"
	"example.com/catena/internal/base/sleep"
)

const (
	// askPause is the pause between two rounds of questions.
	askPause = 50 * time.Millisecond
	// longestElection is the longest time-out that Raft can draw.
	longestElection = 2 * electionTicks * slowestTick
)

// inquire asks the peers, and then every member that their answers bring to light.
func (g *Group) inquire(ctx context.Context) *inquiry {
	q := &inquiry{self: g.answer(), answers: map[string]*Answer{}}
	g.mu.Lock()
	caller := g.caller
	g.mu.Unlock()
	for {
		_, needed := q.roster()
		// If all that this member knew of have been replaced, only a call can lead it to the others.
		if caller != "" && len(q.answers) > 0 && len(q.known()) == 1 {
			needed = append(needed, caller)
		}
		next := slices.DeleteFunc(append(needed, g.options.Peers...), func(address string) bool {
			_, asked := q.answers[address]
			return asked || address == g.options.Address
		})
		if len(next) == 0 {
			break
		}
		slices.Sort(next)
		maps.Copy(q.answers, g.askAll(ctx, slices.Compact(next), askTimeout))
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	maps.DeleteFunc(g.excused, func(address string, _ bool) bool { return q.answers[address] != nil })
	q.excused = maps.Clone(g.excused)
	return q
}

// sparing is why a member that could take part does not yet. One that dies after each start would otherwise undo every election.
const sparing = "waiting a moment, since this start would cost the other members an election"

// hear asks until the answers allow a start.
func (g *Group) hear(ctx context.Context) (verdict, error) {
	// A verdict is about earlier runs, so it stays good when those who gave it are gone.
	var granted *verdict
	for began, said := time.Now(), ""; ; {
		q := g.inquire(ctx)
		v, err := q.judge()
		if _, waiting := errors.AsType[*waitError](err); waiting && granted != nil {
			v, err = *granted, nil
		} else if waiting && g.askForFreshEntry(ctx, q) {
			v, err = q.judge()
		}
		if err == nil && !v.led && q.othersSuffice(v.roster) && time.Since(began) < longestElection {
			granted, err = &v, waitf(sparing)
		}
		if err == nil {
			if twin := g.checkAlone(ctx, q); twin != nil {
				err = waitf("%v", twin)
			}
		}
		wait, waiting := errors.AsType[*waitError](err)
		if !waiting {
			return v, err
		}
		g.mu.Lock()
		g.waitingFor = wait.reason
		g.mu.Unlock()
		// Members that start together wait a moment for each other, which is not news.
		if wait.reason != said && time.Since(began) > 2*time.Second {
			g.options.Logger.Warn(wait.reason)
			said = wait.reason
		}
		if !sleep.For(ctx, askPause) {
			return verdict{}, ctx.Err()
		}
	}
}

// askForFreshEntry has the leader commit an entry. This member is not running
// Raft, so the entry's quorum is made of others, and it vouches for the leader's log.
func (g *Group) askForFreshEntry(ctx context.Context, q *inquiry) bool {
	if roster, _ := q.roster(); roster.id(q.self.Address) == 0 {
		return false
	}
	for _, a := range q.known() {
		if !a.Leading {
			continue
		}
		if fresh, err := g.ask(ctx, a.Address, freshPath, askTimeout); err == nil {
			q.answers[a.Address] = fresh
			return true
		}
	}
	return false
}

// begin makes the disk ready for Raft, whatever it has forgotten.
func (g *Group) begin(ctx context.Context) (verdict, error) {
	v, err := g.hear(ctx)
	if err != nil {
		return v, err
	}
	if v.found {
		v.charter.Cluster = cluster.ID(strings.ToLower(rand.Text()[:16]))
		if first := g.options.FirstLevel; first != nil {
			v.charter.Level = min(v.charter.Level, max(*first, release.Lowest))
		}
		g.options.Logger.Info("founding a new cluster", "cluster", v.charter.Cluster, "at_level", v.charter.Level)
	}
	own := g.disk.standing()
	unseated := own.unseated(g.options.Address, v.roster)
	if unseated {
		g.options.Logger.Warn("the other members have gone on without this one, so it copies the state from them")
	}
	if own.Charter == nil || unseated {
		if err := g.disk.adopt(v.charter); err != nil {
			return v, err
		}
	}
	// The member may have voted in any term that the others know. A new term
	// also unseats the leader, who may believe that it holds entries it has lost.
	hard := raftpb.HardState{Term: v.term + 1, Vote: v.roster.id(g.options.Address), Commit: g.disk.hard.Commit}
	if v.led {
		hard.Term = v.term
	}
	return v, g.disk.save(hard, nil, raftpb.Snapshot{})
}
