// Package setting reads the values of settings as people write and save them.
package setting

import (
	"regexp"
	"strings"
	"unicode"
)

// label is what follows the sign in "rack #1" or "row # B2".
var label = regexp.MustCompile(`^(\pL\d*|\d+)$`)

// Clean returns a value without the comment, quotes, spaces and line end around
// it. Each reader of environment files leaves some of these in.
func Clean(value string) string {
	for {
		cleaned := strings.TrimFunc(cutComment(value), isWrapping)
		if cleaned == value {
			return value
		}
		value = cleaned
	}
}

func isWrapping(r rune) bool {
	return unicode.In(r, unicode.White_Space, unicode.Cf, unicode.Quotation_Mark)
}

// cutComment takes a # for the start of a comment, unless it is inside a word or before a label.
func cutComment(value string) string {
	parts := strings.Split(value, "#")
	for i := 1; i < len(parts); i++ {
		before, after := parts[i-1], parts[i]
		inWord := before != "" && strings.TrimRightFunc(before, unicode.IsSpace) == before &&
			after != "" && strings.TrimLeftFunc(after, unicode.IsSpace) == after
		if !inWord && !label.MatchString(strings.TrimFunc(after, isWrapping)) {
			return strings.Join(parts[:i], "#")
		}
	}
	return value
}
