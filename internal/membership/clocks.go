package membership

import (
	"time"

	"example.com/catena/internal/membership/feed"
	"example.com/catena/internal/membership/group"
)

// A node goes by the clocks of most members, and may reach only the leader. So the leader passes on its own readings
// of them. They run on its monotonic time, and its clock has no more say than another member's.

// clocks enclose the latest time that most members have reached. They are nil until this leader has read so many.
type clocks struct{ floor, ceiling *feed.Reading }

// noteClocks takes a survey that this member has made as the leader.
func (s *service) noteClocks(members []group.Sighting) {
	var floors, ceilings []*feed.Reading
	for _, m := range members {
		if m.Reached && m.Clock != 0 {
			floors = append(floors, &feed.Reading{Theirs: time.UnixMicro(m.Clock), Taken: m.AnsweredAt})
			ceilings = append(ceilings, &feed.Reading{Theirs: time.UnixMicro(m.Clock + 1), Taken: m.AskedAt})
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if floor := feed.Agreed(floors, len(members), time.Now()); floor != nil && s.planner != nil {
		s.clocks = clocks{floor, feed.Agreed(ceilings, len(members), time.Now())}
	}
}
