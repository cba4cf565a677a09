package admin

import (
	"slices"
	"strings"
	"testing"

	"example.com/catena/internal/base/protocol/cluster"
)

func TestTheOfferedCommandNamesWhatTheShardsWaitFor(t *testing.T) {
	down := func(name cluster.NodeName, rack string) Node {
		return Node{Name: name, Rack: rack, State: cluster.NodeDown}
	}
	up := func(name cluster.NodeName, rack string) Node {
		return Node{Name: name, Rack: rack, State: cluster.NodeUp}
	}
	for want, nodes := range map[string][]Node{
		"--without r1":                  {down("a", "r1"), down("b", "r1"), up("c", "r2")},
		"--without a --without b":       {down("a", "r1"), down("b", "r1"), up("c", "r1")},
		"--without c --without d":       {down("c", "r1"), down("d", "r1"), up("r1", "r2")},
		"--without e --without f":       {down("e", ""), down("f", "")},
		`--without 'it'\''s $(reboot)'`: {down("it's $(reboot)", "r1")},
	} {
		s := Status{Current: true, Nodes: nodes}
		for _, n := range nodes {
			if n.State == cluster.NodeDown {
				s.Shards = append(s.Shards, Shard{RecoversWithout: []cluster.NodeName{n.Name}})
			}
		}
		if !slices.ContainsFunc(s.Findings(), func(f string) bool { return strings.HasSuffix(f, ": catena recover "+want) }) {
			t.Errorf("the findings are %q, and should offer %q", s.Findings(), want)
		}
	}
}

func TestMembersThatWaitForTheSameShareAFinding(t *testing.T) {
	s := Status{Membership: []ServiceMember{
		{Name: "a", State: ServiceWaiting, Problem: "for c"}, {Name: "b", State: ServiceWaiting, Problem: "for c"}, {Name: "c", State: ServiceDown},
	}}
	if got, want := s.Findings()[1:], []string{"membership members a, b are waiting: for c", "membership member c is down"}; !slices.Equal(got, want) {
		t.Errorf("the findings are %q", got)
	}
}

func TestARebuildIsNamedOnlyWhenMostMembersAreDown(t *testing.T) {
	for second, want := range map[ServiceState]bool{ServiceWaiting: false, ServiceDown: true} {
		s := Status{Membership: []ServiceMember{{State: ServiceWaiting}, {State: second}, {State: ServiceDown}}}
		if text := strings.Join(s.Findings(), "\n"); strings.Contains(text, "rebuild-membership") != want {
			t.Errorf("with a second member that is %s, the findings are:\n%s", second, text)
		}
	}
}

func TestAFolderThatIsTooOldToCompareIsNotSaidToHaveMissingWrites(t *testing.T) {
	a := []cluster.NodeName{"a"}
	var f findings
	f.keptCopies(&Status{Shards: []Shard{{ID: 3, KeptBy: a, TooOld: a}}})
	if len(f) != 1 || strings.Contains(f[0], "missing") || !strings.Contains(f[0], "too old to compare with shard 3") {
		t.Errorf("the findings are %q", f)
	}
}
