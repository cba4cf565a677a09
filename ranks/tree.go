package ranks

import (
	"fmt"
	"math/bits"
	"strconv"
)

// Each score is a leaf of a binary tree, with the higher scores on the side of 1. A counter is named by the path to a
// branch on that side, and has the number of players below it. The other side needs none: no rank counts lower scores.

// pathOf has the sign, the number of binary digits, and the digits but the first. So paths sort as their scores do,
// none starts with another, and a small score has a short one.
func pathOf(score int64) []byte {
	if score < 0 {
		path := pathOf(^score)
		for i := range path {
			path[i] ^= '0' ^ '1'
		}
		return path
	}
	return fmt.Appendf(nil, "1%06b%s", bits.Len64(uint64(score)), strconv.FormatInt(score, 2)[1:])
}

// countersOf returns those that count a player with the score, from the root down.
func countersOf(score int64) []string { return forks(score, '1') }

// countersAbove returns those that together count each player with a higher score once.
func countersAbove(score int64) []string { return forks(score, '0') }

// forks names the counter of each fork at which the score's path takes a side.
func forks(score int64, side byte) (counters []string) {
	path := pathOf(score)
	for i, taken := range path {
		if taken == side {
			counters = append(counters, string(path[:i])+"1")
		}
	}
	return counters
}
