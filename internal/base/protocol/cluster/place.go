package cluster

import (
	"iter"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"example.com/catena/internal/base/text/setting"
)

// PlaceName returns the one spelling of a rack's or a host's name. Two spellings
// would count as two places, and a chain would seem spread while it is not.
func PlaceName(written string) string {
	visible := strings.Map(func(r rune) rune {
		if unicode.Is(unicode.Cf, r) {
			return -1
		}
		return unicode.ToLower(r)
	}, written)
	return setting.Clean(strings.Join(strings.Fields(visible), " "))
}

// CountRacks returns how many racks a map's nodes name. After a rebuild the
// racks of absent nodes are not known, so the count does not fall below the last.
func CountRacks(nodes iter.Seq[Node], last int) int {
	racks, least := map[string]bool{}, 0
	for n := range nodes {
		if n.Run == 0 {
			least = last
		} else if n.Rack != "" {
			racks[n.Rack] = true
		}
	}
	return max(len(racks), least)
}

var placeWord = regexp.MustCompile(`\pL+|\d+`)

// LookAlike reports whether two results of PlaceName may mean one place: they
// differ only in punctuation, in leading zeros, or in what follows a #.
func LookAlike(a, b string) bool {
	return strings.HasPrefix(a, b+" #") || strings.HasPrefix(b, a+" #") || slices.Equal(placeWords(a), placeWords(b))
}

func placeWords(name string) []string {
	words := placeWord.FindAllString(name, -1)
	for i, word := range words {
		words[i] = strings.TrimLeft(word, "0")
	}
	return words
}
