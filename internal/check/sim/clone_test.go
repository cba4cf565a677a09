package sim

import (
	"testing"
	"time"
)

func TestClonesOfAllMembersTakeNoNameThroughChangesOfLeader(t *testing.T) {
	play(t, 3, 3, func(s script) {
		s.write()
		var clones []*node
		for _, n := range s.members() {
			clones = append(clones, &node{name: n.name, host: "clone-" + n.host, rack: n.rack, disk: n.disk.clone()})
		}
		s.write()
		epoch := s.config.Epoch
		for _, clone := range clones {
			s.start(clone)
		}
		for range 10 {
			s.runFor(time.Second)
			s.require(s.config.Epoch == epoch, "a clone has changed the chain")
			s.write()
			s.service.depose()
			s.service.elect()
		}
		for _, clone := range clones {
			s.stop(clone, true)
		}
	})
}

func TestAnOriginalThatWakesGetsItsNameBack(t *testing.T) {
	play(t, 3, 3, func(s script) {
		n := s.members()[0]
		original := n.latest.peer
		s.nemesis.active = true
		s.nemesis.cloneNode(n, 3*time.Second)
		s.write()
		s.await("the clone in the chain", func() bool { return n.latest.peer != original && s.config.Index(n.latest.peer) >= 0 })
		s.write()
		s.await("the original in the chain", func() bool { return s.config.Index(original) >= 0 })
		s.nemesis.active = false
	})
}
