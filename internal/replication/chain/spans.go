package chain

import (
	"slices"

	"example.com/catena/internal/base/protocol/cluster"
)

// spans is a set of sequence numbers, as ordered spans that do not touch.
// There are few, and nearly all work is on the last, so searches go backwards.
type spans []cluster.Span

func (s *spans) add(span cluster.Span) {
	if span.First > span.Last {
		return
	}
	set := *s
	end := len(set)
	if end > 0 && set[end-1].Last+1 == span.First {
		set[end-1].Last = span.Last
		return
	}
	for end > 0 && set[end-1].First > span.Last+1 {
		end--
	}
	start := end
	for start > 0 && set[start-1].Last+1 >= span.First {
		start--
		span = cluster.Span{First: min(span.First, set[start].First), Last: max(span.Last, set[start].Last)}
	}
	*s = slices.Replace(set, start, end, span)
}

func (s *spans) remove(span cluster.Span) {
	if span.First > span.Last || span.First > s.highest() {
		return
	}
	var kept spans
	for _, old := range *s {
		if old.First < span.First {
			kept = append(kept, cluster.Span{First: old.First, Last: min(old.Last, span.First-1)})
		}
		if old.Last > span.Last {
			kept = append(kept, cluster.Span{First: max(old.First, span.Last+1), Last: old.Last})
		}
	}
	*s = kept
}

// runEnd returns the highest number such that the set has all from after+1 up
// to it. That is after itself if the set lacks after+1.
func (s spans) runEnd(after cluster.Seq) cluster.Seq {
	for i := len(s) - 1; i >= 0; i-- {
		if s[i].First <= after+1 {
			return max(s[i].Last, after)
		}
	}
	return after
}

// firstGap returns the lowest run of numbers from 1 to limit that the set lacks.
func (s spans) firstGap(limit cluster.Seq) (gap cluster.Span, found bool) {
	gap = cluster.Span{First: s.runEnd(0) + 1, Last: limit}
	for _, span := range s {
		if span.First > gap.First {
			gap.Last = min(limit, span.First-1)
			break
		}
	}
	return gap, gap.First <= limit
}

// missing counts the numbers from 1 to limit that the set lacks.
func (s spans) missing(limit cluster.Seq) uint64 {
	count := limit
	for _, span := range s {
		if span.First <= limit {
			count -= min(span.Last, limit) - span.First + 1
		}
	}
	return uint64(count)
}

func (s spans) highest() cluster.Seq {
	if len(s) == 0 {
		return 0
	}
	return s[len(s)-1].Last
}
