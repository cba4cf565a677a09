// Package knownbug marks the tests of bugs that are not fixed. Only tests import it.
//
// Each such bug is also among the manual's known issues.
package knownbug

import "testing"

// Shows ends a test that is expected to fail. broken is how the promise was broken, or nil if it held.
// A promise that held fails the test, so that the mark and the known issue go with the bug.
func Shows(t testing.TB, bug string, broken error) {
	t.Helper()
	if broken == nil {
		t.Fatalf("the known bug %q did not show; if it is fixed, remove this mark and its known issue", bug)
	}
	MayShow(t, bug, broken)
}

// MayShow is Shows for a bug that depends on timing, and so fails the test in neither case.
func MayShow(t testing.TB, bug string, broken error) {
	t.Helper()
	if broken == nil {
		t.Skipf("the known bug %q did not show this time", bug)
	}
	t.Skipf("expected failure, from the known bug %q: %v", bug, broken)
}
