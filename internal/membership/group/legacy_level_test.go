package group

import (
	"errors"
	"testing"

	"example.com/catena/internal/base/protocol/release"
)

func TestAMemberJoinsOlderOnesOnlyFromTheLowestLevelOn(t *testing.T) {
	for _, c := range []struct {
		founded, pinned, knows release.Level
		refused                bool
	}{
		{0, 0, 0, true}, {1, 1, 1, true}, {1, 1, 2, true}, {0, 1, 2, true},
		{1, 2, 2, false}, {2, 0, 2, false}, {0, 0, release.Highest, false},
	} {
		charter := &Charter{Cluster: "c", Level: c.founded}
		q := &inquiry{
			self:    &Answer{Address: "a", Knows: release.Highest, standing: standing{Charter: charter}},
			answers: map[string]*Answer{"b": {Address: "b", Knows: c.knows, standing: standing{Charter: charter, Pinned: c.pinned}}},
		}
		if _, err := q.judge(); errors.Is(err, release.ErrTooOld) != c.refused {
			t.Errorf("%+v gives %v", c, err)
		}
	}
}
