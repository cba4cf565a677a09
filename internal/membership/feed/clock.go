package feed

import (
	"slices"
	"time"
)

// Reading is another machine's clock, carried forward on this one's monotonic
// time. The trip of an answer makes it earlier, and that of a question later.
type Reading struct{ Theirs, Taken time.Time }

// At returns what the clock shows at now, which is from time.Now.
func (r *Reading) At(now time.Time) time.Time { return r.Theirs.Add(now.Sub(r.Taken)) }

// Agreed returns the latest reading that most of the members have reached, or nil if too few have given one.
func Agreed(readings []*Reading, members int, now time.Time) *Reading {
	if len(readings) <= members/2 {
		return nil
	}
	slices.SortFunc(readings, func(a, b *Reading) int { return b.At(now).Compare(a.At(now)) })
	return readings[members/2]
}

// Unpassed returns the earliest reading that most of the members, and at least two, have not passed, or nil if too few have given one.
func Unpassed(readings []*Reading, members int, now time.Time) *Reading {
	enough := max(members/2+1, 2)
	if len(readings) < enough {
		return nil
	}
	slices.SortFunc(readings, func(a, b *Reading) int { return a.At(now).Compare(b.At(now)) })
	return readings[enough-1]
}
