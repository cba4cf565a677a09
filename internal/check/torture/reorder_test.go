package torture

import "testing"

func TestOnlyFullMembersThatTradePlacesAreNoRepair(t *testing.T) {
	for name, c := range map[string]struct {
		changes []string
		want    int
	}{
		"a new head":    {[]string{"from=head to=middle", "from=middle to=head"}, 1},
		"a rotation":    {[]string{"from=head to=tail", "from=middle to=head", "from=tail to=middle"}, 1},
		"a stand-in":    {[]string{"from=middle to=head", "from=none to=stand-in", "from=head to=none"}, 0},
		"another one":   {[]string{"from=stand-in to=none", "from=none to=stand-in"}, 0},
		"a short chain": {[]string{"from=middle to=tail"}, 0},
		"a promotion":   {[]string{"from=joiner to=head", "from=head to=middle"}, 0},
	} {
		var lines []string
		for _, change := range c.changes {
			lines = append(lines, `level=INFO msg="role changed" node=node1 shard=3 epoch=2 `+change+"\n")
		}
		if got := reorderings(lines); got != c.want {
			t.Errorf("%s counts as %d reorderings", name, got)
		}
	}
}
