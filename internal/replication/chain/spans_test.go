package chain

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"example.com/catena/internal/base/protocol/cluster"
)

func TestSpansMatchAPlainSet(t *testing.T) {
	const top = 24
	rapid.Check(t, func(t *rapid.T) {
		var set spans
		var plain [top + 2]bool
		seq := func() cluster.Seq { return cluster.Seq(rapid.IntRange(1, top).Draw(t, "seq")) }
		for range 20 {
			span, adding := cluster.Span{First: seq(), Last: seq()}, rapid.Bool().Draw(t, "adding")
			if adding {
				set.add(span)
			} else {
				set.remove(span)
			}
			for i := span.First; i <= span.Last; i++ {
				plain[i] = adding
			}
			for after := range cluster.Seq(top) {
				if got, want := set.runEnd(after), after+cluster.Seq(slices.Index(plain[after+1:], false)); got != want {
					t.Fatalf("%v: the run after %d ends at %d, not %d", set, after, got, want)
				}
			}
			limit := seq()
			var missing []cluster.Seq
			for i := cluster.Seq(1); i <= limit; i++ {
				if !plain[i] {
					missing = append(missing, i)
				}
			}
			gap, found := set.firstGap(limit)
			if set.missing(limit) != uint64(len(missing)) || found != (len(missing) > 0) {
				t.Fatalf("%v lacks %v up to %d, but counts %d", set, missing, limit, set.missing(limit))
			}
			if found && (gap.First != missing[0] || slices.Contains(plain[gap.First:gap.Last+1], true) || gap.Last < limit && !plain[gap.Last+1]) {
				t.Fatalf("%v lacks %v up to %d, but its first gap is %v", set, missing, limit, gap)
			}
		}
	})
}

func TestWindowMatchesAPlainSlice(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var w window
		var plain []cluster.Entry
		next := cluster.Seq(1)
		for range 100 {
			seq := next - min(next, cluster.Seq(rapid.IntRange(0, 20).Draw(t, "back")))
			switch rapid.IntRange(0, 9).Draw(t, "step") {
			case 9:
				w.dropThrough(seq)
				plain = slices.DeleteFunc(plain, func(e cluster.Entry) bool { return e.Seq <= seq })
			case 8:
				next = max(seq, 1)
				w.dropFrom(next)
				plain = slices.DeleteFunc(plain, func(e cluster.Entry) bool { return e.Seq >= next })
			default:
				plain = append(plain, cluster.Entry{Position: cluster.Position{Seq: next}, Payload: make([]byte, seq%7)})
				w.add(plain[len(plain)-1])
				next++
			}
			bytes, has := 0, false
			for _, e := range plain {
				if e.Seq <= seq {
					bytes, has = bytes+len(e.Payload), e.Seq == seq
				}
			}
			if e := w.get(seq); w.Len() != len(plain) || w.bytesThrough(seq) != bytes || (e != nil) != has || has && e.Seq != seq {
				t.Fatalf("at %d the window differs from %v", seq, plain)
			}
		}
	})
}
