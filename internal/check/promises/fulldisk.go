package promises

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"syscall"
	"time"
)

// Ballast is checked data that fills the disks. It has enough partitions to meet every shard.
const (
	ballastPartitions = 8 * shards
	ballastPrefix     = "w/"
)

// A shortage is one episode's calls on the ballast, which go on beside the workers'.
type shortage struct {
	*worker
	stored     []*call // a write that was applied, for each partition
	turnedAway []*call // writes that got DISK_FULL
}

// shortage starts an episode with a write to each partition, while there is room.
func (n *nemesis) shortage() (*shortage, error) {
	s := &shortage{worker: &worker{workload: n.load, random: rand.New(rand.NewPCG(n.random.Uint64(), 0))}}
	if err := n.healed(); err != nil {
		return nil, err
	}
	for _, p := range s.ballast {
		c := s.load(p, 5000)
		s.stored = append(s.stored, c)
		if err := s.insist(s.route(), c); err != nil {
			return nil, err
		}
	}
	return s, nil
}

// fillWithData writes until every shard is full, lets nodes fail, and deletes the data again.
func (n *nemesis) fillWithData() error {
	s, err := n.shortage()
	if err != nil {
		return err
	}
	fault := []step{n.crash, n.blackout, n.pause}[n.random.IntN(3)]
	if n.load.options.Freezes > 0 {
		fault = n.whileFrozen(fault)
	}
	return steps(s.fill, s.demandService, fault, s.demandService, n.wait(3000), s.unload, s.demandRoom, n.healed)
}

// clutterOne demands that a member whose disk another program fills is replaced.
func (n *nemesis) clutterOne() error {
	chain, err := n.chain()
	if err != nil {
		return err
	}
	return steps(n.note("cluttered", chain[0]), clutterDisks(chain[0]), n.wait(3000), n.load.probeRoom,
		func() error { return n.outage(syscall.SIGKILL, chain[0]) }, n.wait(3000), clearDisks(chain[0]), n.healed)
}

// clutterAll lets another program fill every disk, and nodes restart on them.
func (n *nemesis) clutterAll() error {
	s, err := n.shortage()
	if err != nil {
		return err
	}
	fault := []step{n.crash, n.blackout}[n.random.IntN(2)]
	return steps(n.note("cluttered", n.nodes), clutterDisks(n.nodes...), n.wait(3000), s.demandAnswers, fault, s.demandAnswers,
		clearDisks(n.nodes...), s.demandRoom, n.healed)
}

// starve lets another program take each piece of the reserve as soon as it is given up, so that
// the nodes' writes fail. No call has to be answered meanwhile, but none may be answered wrongly.
func (n *nemesis) starve() error {
	s, err := n.shortage()
	if err != nil {
		return err
	}
	starved := n.choose(n.nodes, []int{tolerated, nodeCount, nodeCount}[n.random.IntN(3)])
	stop := background(n.ctx, func(ctx context.Context) (err error) {
		for ; err == nil && ctx.Err() == nil; time.Sleep(time.Millisecond) {
			err = clutterDisks(starved...)()
		}
		return err
	})
	err = steps(n.note("starved", starved), n.wait(6000), n.crash, n.wait(6000))
	if err := errors.Join(err, stop()); err != nil {
		return err
	}
	return steps(clearDisks(starved...), s.demandRoom, n.healed)
}

// load draws a write of a new value of this size.
func (s *shortage) load(p *partition, size int) *call {
	tag := s.tags.Add(1)
	return s.named(s.commitOf(p, op{Kind: "put", Key: fmt.Sprint(ballastPrefix, tag), Value: fmt.Sprintf("v%d*%d", tag, size)}))
}

// fill writes until each partition in a row has been turned away.
func (s *shortage) fill() error {
	for deadline := time.Now().Add(patience); time.Now().Before(deadline); {
		var round []*call
		for _, p := range s.ballast {
			round = append(round, s.load(p, 256<<10))
		}
		s.together(func() time.Duration { return 5 * time.Second }, round...)
		s.turnedAway = nil
		for _, c := range round {
			if c.Reply.Reason == diskFull {
				s.turnedAway = append(s.turnedAway, c)
			}
		}
		if len(s.turnedAway) == len(round) {
			s.logf("every shard is full: %s", round[0].Reply.Message)
			return nil
		}
	}
	return fmt.Errorf("the run proves too little: only %d of %d partitions were full after %v", len(s.turnedAway), len(s.ballast), patience)
}

// demandEach insists on an answer to the calls that are drawn for each partition.
func (s *shortage) demandEach(what string, draw func(i int, p *partition) []*call) error {
	began := time.Now()
	for i, p := range s.ballast {
		for _, c := range draw(i, p) {
			if err := s.insist(s.route(), c); err != nil {
				return fmt.Errorf("%s: %w", what, err)
			}
		}
	}
	s.logf("%s: answered after %v", what, time.Since(began).Round(time.Millisecond))
	return nil
}

// demandAnswers asks for what needs no space at all.
func (s *shortage) demandAnswers() error {
	return s.demandEach("reads and replays on full disks", func(i int, p *partition) []*call {
		read := &call{Kind: readCall, Partition: p.name, Looks: []look{{Key: countKey}, {Start: ballastPrefix, Limit: 1}}}
		return []*call{read, s.stored[i].again(commitCall), s.stored[i].again(resolveCall)}
	})
}

// demandService also asks for deletes and new Resolves, which go on unless another program has the space.
func (s *shortage) demandService() error {
	return steps(s.demandAnswers, func() error {
		return s.demandEach("deletes and Resolves on full disks", func(i int, p *partition) []*call {
			return []*call{s.deletion(p, "delete", s.stored[i].Bodies[0].Ops[1].Key), s.load(p, 100).again(resolveCall)}
		})
	})
}

// deletion has neither the count nor a tag, which would add data.
func (s *shortage) deletion(p *partition, kind, key string) *call {
	c := s.newWrite(commitCall, p)
	c.Bodies = []*body{{Tag: s.tags.Add(1), Ops: []op{{Kind: kind, Key: key}}}}
	return c
}

func (s *shortage) unload() error {
	return s.demandEach("deletes of the ballast", func(_ int, p *partition) []*call {
		return []*call{s.deletion(p, "delete_prefix", ballastPrefix)}
	})
}

// demandRoom waits for writes to resume. They use the IDs that were turned away, half of them with another body.
func (s *shortage) demandRoom() error {
	return s.demandEach("writes once there is room", func(i int, p *partition) []*call {
		c := s.load(p, 5000)
		if i < len(s.turnedAway) {
			c.ID = s.turnedAway[i].ID
			if s.chance(50) {
				c.Bodies = s.turnedAway[i].Bodies
			}
		}
		return []*call{c}
	})
}

// probeRoom repeats the probe, since a write ends at once until a full member has been replaced.
func (l *workload) probeRoom() error {
	began := time.Now()
	for ; ; time.Sleep(100 * time.Millisecond) {
		err := l.probe()
		if err == nil {
			l.logf("serving after %v with one disk full", time.Since(began).Round(time.Millisecond))
			return nil
		}
		if time.Since(began) > patience/3 {
			return fmt.Errorf("a full member was not replaced: %w", err)
		}
	}
}
