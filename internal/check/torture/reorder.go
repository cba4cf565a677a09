package torture

import (
	"regexp"
	"slices"
	"time"
)

var roleChange = regexp.MustCompile(`(shard=\d+ epoch=\d+) from=(\S+) to=(\S+)`)

// repairs counts all epochs but those in which placement has only given a chain another order.
func (r *rig) repairs() int {
	// The logs and the status do not show an epoch at the same moment.
	count := -1
	r.until("the chains stop changing", func() bool {
		r.sleep(time.Second / 2)
		last := count
		count = r.epochs() - reorderings(r.logged("role changed", r.cluster.Nodes()...))
		return count == last
	})
	return count
}

// reorderings counts the epochs in which, by the nodes' logs, full members have traded places and nothing else has changed.
func reorderings(lines []string) (count int) {
	type roles struct{ left, taken []string }
	epochs := map[string]roles{}
	for _, line := range lines {
		if m := roleChange.FindStringSubmatch(line); m != nil {
			epochs[m[1]] = roles{append(epochs[m[1]].left, m[2]), append(epochs[m[1]].taken, m[3])}
		}
	}
	notFull := func(role string) bool { return role != "head" && role != "middle" && role != "tail" }
	for _, e := range epochs {
		slices.Sort(e.left)
		slices.Sort(e.taken)
		if slices.Equal(e.left, e.taken) && !slices.ContainsFunc(e.left, notFull) {
			count++
		}
	}
	return count
}
