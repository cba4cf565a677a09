package promises

import (
	"slices"
	"testing"
	"time"
)

func TestPaymentsAreJudgedAcrossALoss(t *testing.T) {
	at := func(second time.Duration, answer reply) *call {
		return &call{Partition: "home", Start: int64(second * time.Second), End: int64(second*time.Second) + 1, Reply: answer}
	}
	ran := func(second time.Duration) *call { return at(second, reply{Outcome: applied, Version: uint64(second)}) }
	// The loss is from second 10 to second 20.
	for name, test := range map[string]struct {
		attempts    []*call
		home, guest int64
		broken      string
	}{
		"kept":                          {[]*call{ran(1)}, 1, 1, ""},
		"lost":                          {[]*call{ran(15)}, 0, 0, ""},
		"split":                         {[]*call{ran(15), at(25, reply{Outcome: tooOld})}, 0, 1, ""},
		"lost, and run again":           {[]*call{ran(15), ran(25)}, 1, 1, ""},
		"lost in a guest that was late": {[]*call{ran(9)}, 1, 0, ""},
		"lost from before the folders":  {[]*call{ran(9)}, 0, 1, promiseLossBounded},
		"split after the recovery":      {[]*call{ran(15), ran(25)}, 1, 0, promiseLossBounded},
		"paid twice in a guest":         {[]*call{ran(15), ran(25)}, 1, 2, promiseOnce},
		"run again with no loss":        {[]*call{ran(1), ran(25)}, 1, 1, promiseOnce},
		"cancelled, though paid":        {[]*call{ran(15), at(25, reply{Outcome: refused, Reason: cancelled})}, 0, 1, promiseNoEffect},
		"turned away, though paid":      {[]*call{at(15, reply{Outcome: retryable})}, 1, 1, promiseNoEffect},
		"a version that comes again":    {[]*call{ran(15), at(25, reply{Outcome: applied, Version: 15})}, 1, 1, promiseVersions},
	} {
		p := &payment{call: &call{Partition: "home", Bodies: []*body{{}}}, partitions: []string{"home", "guest"}, attempts: test.attempts}
		record := payments{losses: []period{{int64(10 * time.Second), int64(20 * time.Second)}}, all: []*payment{p}}
		var j judged
		record.check(map[place]int64{{"home", p.key()}: test.home, {"home", countKey}: test.home, {"guest", p.key()}: test.guest, {"guest", countKey}: test.guest}, &j)
		other := func(v violation) bool { return v.Promise != test.broken }
		if slices.ContainsFunc(j.violations, other) || test.broken != "" && len(j.violations) == 0 {
			t.Errorf("%s: want %q, got %v", name, test.broken, j.violations)
		}
	}
}
