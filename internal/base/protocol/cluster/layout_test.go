package cluster

import "testing"

func TestARunTrustsALayoutOnlyFromInsideAnOpenChain(t *testing.T) {
	run, earlier := Peer{Node: "a", Run: 2}, Peer{Node: "a", Run: 1}
	for name, c := range map[string]struct {
		config Config
		want   bool
	}{
		"the chain of its earlier run": {Config{Open: true, Members: []Member{{Peer: earlier}}}, false},
		"a chain that has not opened":  {Config{Members: []Member{{Peer: run}}}, false},
		"an open chain":                {Config{Open: true, Members: []Member{{Peer: run}}}, true},
	} {
		if _, trusted := (&Map{Shards: []*Config{&c.config, {Shard: 1}}}).LayoutFor(run); trusted != c.want {
			t.Errorf("with %s it is trusted: %v", name, trusted)
		}
	}
}
