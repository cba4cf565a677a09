package verify

import (
	"strings"
	"testing"

	"example.com/catena/internal/base/protocol/cluster"
)

func TestOnlyAMajorityCondemns(t *testing.T) {
	// Each letter of sums is the checksum of one member. They are named 0, 1 and so on.
	for _, test := range []struct{ sums, condemned, says string }{
		{"a", "", "1 replicas agree"},
		{"aaa", "", "3 replicas agree"},
		{"ab", "", "none has a majority"},
		{"abc", "", "none has a majority"},
		{"aabb", "", "none has a majority"},
		{"aabcd", "", "none has a majority"},
		{"baa", "0", `"0" differed`},
		{"abaca", "13", `"1" "3" differed`},
	} {
		r := Result{Sums: map[cluster.NodeName]string{}}
		var members []cluster.Member
		for i, sum := range test.sums {
			name := cluster.NodeName(rune('0' + i))
			r.Sums[name], members = string(sum), append(members, cluster.Member{Peer: cluster.Peer{Node: name}})
		}
		r.judge(members)
		var condemned strings.Builder
		for _, name := range r.Condemned {
			condemned.WriteString(string(name))
		}
		if condemned.String() != test.condemned || r.Equal != strings.Contains(test.says, "agree") || !strings.Contains(r.String(), test.says) {
			t.Errorf("%s gave %+v: %s", test.sums, r, &r)
		}
	}
}
