package packs

import (
	"math"

	"example.com/catena/internal/base/wire"
)

// fileWaste is the dead bytes that one more file counts as, so that small packs get merged.
const fileWaste = 128 << 10

// usage is what is known of a pack's values, in bytes.
type usage struct {
	live, dead int64
	// newest is the version on its last shelf.
	newest wire.Version
}

// total returns the live bytes of some packs, and what rewriting them as one would save.
func total(packs []usage) (live, waste int64) {
	for _, p := range packs {
		live, waste = live+p.live, waste+p.dead+fileWaste
	}
	return live, max(waste-fileWaste, 0)
}

// wasteShare returns the part of some packs that rewriting them would save.
func wasteShare(packs []usage) float64 {
	live, waste := total(packs)
	return float64(waste) / float64(live+waste+1)
}

// choose returns the adjacent packs that are most worth rewriting as one, or none if that would save nothing.
//
// Young values die soon, so a young pack's live bytes would be copied in vain,
// while an old pack would keep its dead ones for long. Age therefore counts beside the yield.
func choose(packs []usage) (from, to int) {
	best := 0.0
	for first := range packs {
		live, waste := int64(0), int64(-fileWaste)
		for last := first; last < len(packs); last++ {
			p := &packs[last]
			if live, waste = live+p.live, waste+p.dead+fileWaste; live > FullPack && last > first {
				break
			}
			age := float64(packs[len(packs)-1].newest-p.newest) + 1
			if worth := float64(waste) / float64(live+fileWaste) * math.Sqrt(age); worth > best {
				best, from, to = worth, first, last+1
			}
		}
	}
	return from, to
}
