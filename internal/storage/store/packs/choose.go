package packs

import "math"

// fileWaste is the dead bytes that one more file counts as, so that small packs get merged.
const fileWaste = 128 << 10

// usage is what is known of a pack's values, in bytes.
type usage struct {
	live, dead int64
	// short is what the pack lacks of the size that the node's memory asks for. It counts as waste while there is another to merge it with.
	short int64
}

// total returns the live bytes of some packs, and what rewriting them as one would save.
func total(packs []usage) (live, waste int64) {
	var all merger
	for i := range packs {
		all.add(&packs[i])
	}
	return all.live, all.waste()
}

// merger is packs that are to become one.
type merger struct {
	live, dead int64
	// files is what all the files cost, and left the costliest, which stands for the one that remains.
	files, left int64
}

func (m *merger) add(p *usage) {
	file := max(fileWaste, p.short)
	*m = merger{m.live + p.live, m.dead + p.dead, m.files + file, max(m.left, file)}
}

func (m *merger) waste() int64 { return m.dead + m.files - m.left }

// wasteShare returns the part of some packs that rewriting them would save.
func wasteShare(packs []usage) float64 {
	live, waste := total(packs)
	return float64(waste) / float64(live+waste+1)
}

// copyingFor returns the bytes that must be copied to free so many from packs like these.
// Near the tight limit of a full disk that is many times as much.
func copyingFor(debt int64, packs []usage) int64 {
	live, waste := total(packs)
	return int64(float64(debt) * max(float64(live)/float64(waste+1), 1))
}

// choose returns the adjacent packs that are most worth rewriting as one, or none if that would save nothing.
//
// Young values die soon, so a young pack's live bytes would be copied in vain,
// while an old pack would keep its dead ones for long. Age therefore counts beside the yield.
// It is the bytes of the later packs. Versions would not do: they jump with each change of the chain,
// and have no bound, so a nearly full pack that is old enough would outrank a young one that is dead.
func choose(packs []usage) (from, to int) {
	best, later := 0.0, int64(0)
	for last := len(packs) - 1; last >= 0; last-- {
		var run merger
		weight := math.Sqrt(float64(later + fileWaste))
		for first := last; first >= 0; first-- {
			if run.add(&packs[first]); run.live > FullPack && last > first {
				break
			}
			if worth := float64(run.waste()) / float64(run.live+fileWaste) * weight; worth > best {
				best, from, to = worth, first, last+1
			}
		}
		later += packs[last].live + packs[last].dead
	}
	return from, to
}
