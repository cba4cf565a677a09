package cluster

import "testing"

func TestOnlyAReportThatAsksForNothingCanWait(t *testing.T) {
	at := func(seq Seq) Position { return Position{Epoch: 1, Seq: seq} }
	for name, c := range map[string]struct {
		old, now Report
		waits    bool
	}{
		"a stand-in's first":       {Report{}, Report{Shard: 7, Epoch: 2, Taken: 2}, true},
		"a head's next epoch":      {Report{Epoch: 1, Taken: 1, Committed: at(5)}, Report{Epoch: 2, Taken: 2}, true},
		"a later commit point":     {Report{Epoch: 1, Committed: at(5)}, Report{Epoch: 1, Committed: at(6)}, true},
		"an epoch that has opened": {Report{Epoch: 1, WantOpen: true}, Report{Epoch: 1}, true},
		"a promotion":              {Report{Epoch: 1, CaughtUp: true}, Report{Epoch: 2}, true},
		"a wish to open":           {Report{Epoch: 1}, Report{Epoch: 1, WantOpen: true}, false},
		"the next wish to open":    {Report{Epoch: 1, WantOpen: true}, Report{Epoch: 2, WantOpen: true}, false},
		"catching up again":        {Report{Epoch: 1, CaughtUp: true}, Report{Epoch: 2, CaughtUp: true}, false},
		"holdings":                 {Report{Epoch: 1}, Report{Epoch: 2, Holdings: new(Holdings)}, false},
		"damage with a new epoch":  {Report{Epoch: 1}, Report{Epoch: 2, Damaged: true}, false},
		"an opening that is late":  {Report{Epoch: 1}, Report{Epoch: 1, Unopened: true}, false},
		"a copy outside any chain": {Report{}, Report{Shard: 7, Taken: 2}, false},
	} {
		if c.now.CanWait(c.old) != c.waits {
			t.Errorf("%s: it can wait: %v", name, !c.waits)
		}
	}
}
