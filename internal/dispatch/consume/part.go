package consume

import (
	"time"

	"example.com/catena/internal/base/protocol/changes"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/wire"
)

// part is a place, with what the consumer knows of it.
type part struct {
	changes.Place
	// proof begins with the consumer, and recent with the present call of Next.
	proof
	recent proof
	// confirmed says that its shard has served its last poll.
	confirmed bool
	// behind says that more is to be had at once.
	behind bool
	// askedAt is when a poll first asked for it since it was last served. It is zero while none does.
	askedAt time.Time
	// sender is the shard that has sent a place which is Starting to its range's former owner.
	sender cluster.ShardID
}

// proof is what a part knows of the commits that were acknowledged before its polls.
//
// A home acknowledges a commit before its guests have applied their parts, but after they have logged their holds. So all that
// was acknowledged before one page is in the shard once a later page shows no hold from before the first one's newest version.
type proof struct {
	// awaited is that version, which was learnt at awaitedAt. held says that such a hold is left.
	awaited   wire.Version
	awaitedAt time.Time
	held      bool
	// goal is a version through which the shard has all that was acknowledged before the first page.
	hasGoal bool
	goal    wire.Version
}

func (f proof) after(page *changes.Page, now time.Time) proof {
	if f.awaitedAt.IsZero() {
		f.awaited, f.awaitedAt = page.Newest, now
	}
	if f.held = page.Held > 0 && page.Held <= f.awaited; f.held {
		return f
	}
	if !f.hasGoal {
		f.hasGoal, f.goal = true, page.Newest
	}
	f.awaited, f.awaitedAt = page.Newest, now
	return f
}

func (p *part) starts() bool { return p.Stage == changes.Starting }

// bounces reports whether a start is sent on and comes no nearer to its beginning, as happens while its range's owner is not known.
func (p *part) bounces(to changes.Place) bool {
	return to.Stage == changes.Starting && (to.Version == 0 || to.Version >= p.Version)
}

// after returns the parts that follow from a page.
func (p *part) after(page *changes.Page, now time.Time) (parts []*part) {
	for _, place := range page.Next {
		next := &part{Place: place, behind: page.Behind}
		switch {
		case next.starts() && place.Shard == p.Shard:
			next.askedAt, next.sender = p.askedAt, p.sender
		case p.bounces(place):
			next.askedAt, next.sender = p.askedAt, p.Shard
		case next.starts():
			next.sender = p.Shard
		case p.starts() && place.Stage == changes.Arriving:
			// The former owner has nothing to give, and may have forgotten where the range went.
			next.Shard = p.sender
		case place.Shard == p.Shard && p.Stage != changes.Reading:
			// The range, and its holds, may have come after the node has looked for those.
			next.confirmed, next.behind = true, true
		case place.Shard == p.Shard:
			next.confirmed, next.proof, next.recent = true, p.proof.after(page, now), p.recent
		}
		parts = append(parts, next)
	}
	return parts
}

func (p *part) joins(next *part) bool {
	return adjoin(p.Place, next.Place) && p.hasGoal && next.hasGoal
}

// adjoin reports whether two places could be one.
func adjoin(p, next changes.Place) bool {
	same := next
	same.HashRange = p.HashRange
	return same == p && p.Last+1 == next.First && p.Stage == changes.Reading
}

func (p *part) caughtUp() bool { return p.meets(p.proof) }

func (p *part) meets(f proof) bool { return f.hasGoal && p.Version >= f.goal && !p.Copying }
