package cli

import (
	"errors"
	"testing"

	"example.com/catena/internal/admin"
	"example.com/catena/internal/base/protocol/release"
)

func TestAnUpgradesExitCodeSaysWhetherThereIsAWayBack(t *testing.T) {
	const to = release.Highest
	waiting := func(pinned bool, reason admin.WaitReason) admin.Status {
		return admin.Status{Current: true, Upgrade: &admin.Upgrade{To: to, Pinned: pinned, WaitsFor: []admin.UpgradeWait{{Node: "n", Reason: reason}}}}
	}
	ready := admin.Status{Current: true, Upgrade: &admin.Upgrade{To: to}}
	for name, c := range map[string]struct {
		statuses []admin.Status
		answer   error
		want     int
	}{
		"in force":                     {[]admin.Status{ready, {Current: true, Level: to}}, nil, 0},
		"no quorum":                    {[]admin.Status{{}}, nil, exitFailure},
		"no new program at all":        {[]admin.Status{{Current: true}}, nil, exitRefused},
		"an older program":             {[]admin.Status{waiting(false, admin.OlderProgram)}, nil, exitRefused},
		"the call is refused":          {[]admin.Status{ready}, admin.Refuse(errors.New("no")), exitRefused},
		"the call may have been heard": {[]admin.Status{ready, waiting(false, admin.Unheard)}, errors.New("cut off"), exitUnknown},
		"pinned by another":            {[]admin.Status{waiting(true, admin.Storing)}, nil, exitUnknown},
		"no quorum after the pin":      {[]admin.Status{ready, {}}, nil, exitUnknown},
		"a node has not heard":         {[]admin.Status{{Current: true, Level: to, Nodes: []admin.Node{{State: "up", Replicas: 1}}}}, nil, exitUnknown},
	} {
		u := upgrade{to: to, pin: func(release.Level) error { return c.answer }}
		var err error
		for _, s := range c.statuses {
			err = u.step(&s)
		}
		if err = u.outcome(err); (err == nil) != (c.want == 0) || err != nil && exitCode(err) != c.want {
			t.Errorf("%s: got %v, want the code %d", name, err, c.want)
		}
	}
}
