package promises

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"time"
)

// cutPower ends all nodes as a power cut does. Unlike a kill, it takes what they have not synced, or tears it.
func (n *nemesis) cutPower() error {
	n.load.logf("power cut: %v", n.nodes)
	each(n.nodes, (*process).notePeak)
	each(n.nodes, (*process).ExpectEnd)
	var err error
	for _, p := range n.nodes {
		err = errors.Join(err, p.setSwitch("TearSeed", n.random.Uint64()*n.random.Uint64N(2)), p.setSwitch("PowerOff", true))
	}
	for _, p := range n.nodes {
		for deadline := time.Now().Add(patience); err == nil && p.Running(); time.Sleep(5 * time.Millisecond) {
			if time.Now().After(deadline) {
				err = fmt.Errorf("%v has outlived a power cut; build the program with -tags faults", p)
			}
		}
		err = errors.Join(err, p.setSwitch("PowerOff", false))
	}
	if kill(n.nodes...); err != nil {
		return err
	}
	return steps(n.restart(100, n.nodes...), n.healed, n.findNoDamage)
}

// findNoDamage demands that each node has synced whatever it relied on. The other replicas would hide it if one had not.
func (n *nemesis) findNoDamage() error {
	for _, p := range n.nodes {
		log, err := os.ReadFile(p.Log)
		if err != nil {
			return err
		}
		for line := range strings.Lines(string(log)) {
			if strings.Contains(line, " is damaged") {
				return fmt.Errorf("%v has had no fault but power cuts, and says: %s", p, line)
			}
		}
	}
	return nil
}
