package promises

import (
	"errors"
	"slices"
	"syscall"
	"time"
)

// during runs the steps while the links are cut. It fails if the cut stopped nothing.
func (n *nemesis) during(links []link, all ...step) step {
	return func() error {
		c := &cut{links: map[link]bool{}, healed: make(chan struct{})}
		for _, l := range links {
			c.links[l] = true
		}
		n.network.cut.Store(c)
		err := steps(all...)
		for deadline := time.Now().Add(patience); err == nil && c.held.Load() == 0; time.Sleep(50 * time.Millisecond) {
			if time.Now().After(deadline) {
				err = errors.New("the run proves too little: a cut held no traffic")
			}
		}
		n.network.cut.Store(nil)
		close(c.healed)
		n.load.logf("the cut ends; it held %d streams", c.held.Load())
		return err
	}
}

// around returns the links, both ways, between these processes and all others.
func (n *nemesis) around(side []*process) []link {
	var links []link
	for _, outside := range without(n.everyone(), side) {
		for _, inside := range side {
			links = append(links, link{inside, outside}, link{outside, inside})
		}
	}
	return links
}

func (n *nemesis) note(what string, about any) step {
	return func() error { n.load.logf("%s: %v", what, about); return nil }
}

// isolate leaves up to f nodes with only each other and the clients, who still ask them.
func (n *nemesis) isolate() error { return n.cutOff(n.victims()) }

func (n *nemesis) isolateOne() error { return n.cutOff(n.victims()[:1]) }

func (n *nemesis) cutOff(side []*process) error {
	return steps(n.healed, n.note("cut off", side),
		n.during(n.around(side), n.operator.serving("with up to f nodes cut off"), n.wait(3000)))
}

// split cuts the membership leader off together with some nodes, which go on trusting it.
func (n *nemesis) split() error {
	if err := n.healed(); err != nil {
		return err
	}
	side := slices.Concat(n.victims(), []*process{n.operator.leader()})
	return steps(n.note("cut off", side), n.during(n.around(side), n.operator.serving("with a minority cut off"), n.wait(3000)))
}

// isolateAndCrash leaves the nodes that were cut off, and so are out of date, as the only ones
// that never restarted.
func (n *nemesis) isolateAndCrash() error {
	side := n.victims()
	rest := without(n.nodes, side)
	return steps(n.healed, n.note("cut off", side),
		n.during(n.around(side), n.operator.serving("with up to f nodes cut off"), n.wait(1500), n.send(syscall.SIGKILL, rest...)),
		n.wait(2000), n.restart(300, rest...))
}

// flapRack cuts a rack off again and again, for as long as the others need to show that they serve.
func (n *nemesis) flapRack() error {
	rack := n.largeRack()
	sleep := func(least, most int) step {
		length := time.Duration(least+n.random.IntN(most-least)) * time.Millisecond
		return func() error { time.Sleep(length); return nil }
	}
	away, back := n.during(n.around(rack), sleep(300, 1500)), sleep(100, 700)
	flap := func() error { return steps(away, back) }
	return steps(n.healed, n.note("flapping", rack), amid(flap, sleep(2000, 5000), n.operator.serving("while a rack flaps")))
}

// fray cuts a sixth of all links, each one way, several times over.
func (n *nemesis) fray() error {
	for range 3 {
		var links []link
		for _, from := range n.everyone() {
			for _, to := range n.everyone() {
				if from != to && n.random.IntN(6) == 0 {
					links = append(links, link{from, to})
				}
			}
		}
		// Heartbeats make sure that the cut has something to hold.
		links = append(links, link{n.victims()[0], n.operator.leader()})
		if err := steps(n.note("cut one way", links), n.during(links, n.wait(2000)), n.wait(500)); err != nil {
			return err
		}
	}
	return nil
}
