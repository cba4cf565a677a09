package plan

import (
	"cmp"
	"slices"

	"example.com/catena/internal/membership/detect"
)

// standing ranks the nodes that can work in a chain, best first. The better node joins first, and never
// leaves to make room for a slow one.
type standing int

const (
	prompt standing = iota
	// deserted is in a rack most of whose nodes are stopping or away. It may follow them, and could not carry all their chains.
	deserted
	lagging
	// From here on a node is unfit to be a head or a tail.
	overworked
	sluggish
)

func (n *node) standing() standing {
	switch {
	case n.is(detect.Slow):
		return sluggish
	case n.health.Overworked():
		return overworked
	case n.health.Lags():
		return lagging
	case n.roll != nil && 2*n.roll.away > n.roll.nodes:
		return deserted
	}
	return prompt
}

func byStanding(nodes []*node) []*node {
	return slices.SortedStableFunc(slices.Values(nodes), func(a, b *node) int { return cmp.Compare(a.standing(), b.standing()) })
}

// roll counts a rack's nodes, and those of them that cannot work.
type roll struct{ nodes, away int }

// enrolment is a node's part in a roll.
type enrolment struct {
	roll    *roll
	counted roll
}

// enrol brings n's part up to date.
func (v *view) enrol(n *node) {
	if n.roll != nil {
		n.roll.nodes, n.roll.away = n.roll.nodes-n.counted.nodes, n.roll.away-n.counted.away
	}
	if n.enrolment = (enrolment{}); !n.stays() || !n.hasRack() {
		return
	}
	if v.rolls[n.Rack] == nil {
		v.rolls[n.Rack] = &roll{}
	}
	if n.roll, n.counted.nodes = v.rolls[n.Rack], 1; !n.usable() {
		n.counted.away = 1
	}
	n.roll.nodes, n.roll.away = n.roll.nodes+n.counted.nodes, n.roll.away+n.counted.away
}
