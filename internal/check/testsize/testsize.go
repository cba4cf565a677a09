// Package testsize makes tests smaller under -short. Only tests import it.
package testsize

import "testing"

// Of returns how many of n seeds or cases to run: all, or a quarter of them under -short.
func Of[N int | uint64](n N) N {
	if testing.Short() {
		return (n + 3) / 4
	}
	return n
}

// Long skips the test under -short. It is for one that takes more than about 10 s.
func Long(t *testing.T) {
	t.Helper()
	if testing.Short() {
		t.Skip("takes more than 10 s")
	}
}
