package plan

import (
	"fmt"
	"slices"
	"time"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/membership/detect"
)

// dropSlow lets a stand-in take the place of a slow member, or of the later end of a slow link.
// The chain works meanwhile, so this is no
// fault: it waits for a sound node, and never leaves fewer than two full copies, or one rack of them.
func (d *proposal) dropSlow() {
	j := d.job
	for _, m := range slices.Backward(slices.Clone(d.members)) {
		if n := j.node(m.Node); !n.is(detect.Slow) && !d.farFromChain(n) {
			continue
		}
		// Another node may become free at any time, which would not have the shard decided again.
		j.retry(d.s, j.options.Patience/4)
		rest := proposal{job: j, s: d.s, members: slices.DeleteFunc(slices.Clone(d.members), func(o cluster.Member) bool { return o == m })}
		if countFull(rest.members) < 2 || m.Role == cluster.Full && d.spans(m) {
			continue
		}
		if rest.short() {
			n := rest.spare()
			if n == nil || !n.welcome() || n.outOfRoom() || j.doubts(d.s, n) || rest.farFromChain(n) {
				continue
			}
			rest.add(n.Peer, cluster.StandIn)
		}
		if !rest.short() {
			d.members = rest.members
		}
	}
}

// farFromChain reports whether n has a slow link to a member.
func (d *proposal) farFromChain(n *node) bool {
	to, _ := n.health.SlowTo()
	return to != "" && d.has(to)
}

// avoids reports whether the chain has its length without n, and is better off so.
func (d *proposal) avoids(n *node) bool { return d.farFromChain(n) && !d.short() }

func (n *node) hasSlowLink() bool {
	to, _ := n.health.SlowTo()
	return to != ""
}

func (n *node) whySlowLink() string {
	to, c := n.health.SlowTo()
	return fmt.Sprintf("round trips on its link to %s take %v, and on the other links of the two at most %v", to, rounded(c.Own), rounded(c.Peers))
}

func rounded(seconds float64) time.Duration {
	return time.Duration(seconds * float64(time.Second)).Round(time.Millisecond / 10)
}

func (n *node) slowCause() string {
	if c := n.health.Cause(); c != nil && n.is(detect.Slow) {
		return c.Gauge.String()
	}
	return ""
}

// whySlow takes a nil cause too.
func whySlow(c *detect.Cause) string {
	if c == nil {
		return "it has held up its chains, and joins none until it has been quick for a second"
	}
	if c.WithRack {
		return fmt.Sprintf("it loses %.1f%% of its packets, and the heartbeats of its rack keep coming late", 100*c.Own)
	}
	return compareWith("its peers", c)
}

func whyDrags(c *detect.Cause) string { return compareWith("the best third of its peers", c) }

func compareWith(peers string, c *detect.Cause) string {
	if c.Gauge == cluster.Loss {
		return fmt.Sprintf("it loses %.1f%% of its packets, and %s at most %.1f%%", 100*c.Own, peers, 100*c.Peers)
	}
	what := [...]string{
		cluster.Lag: "its waits for a CPU", cluster.Trip: "its round trips to other nodes", cluster.Sync: "its disk's syncs", cluster.Read: "its disk's reads",
	}[c.Gauge]
	return fmt.Sprintf("%s take %v, and those of %s at most %v", what, rounded(c.Own), peers, rounded(c.Peers))
}
