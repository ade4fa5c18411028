// Package knownbug marks a test as expected to fail, because it shows a bug that is still open.
package knownbug

import "testing"

// Open judges what a test of an open bug saw. The error describes the wrong
// behaviour, and the test passes with it. Without one the bug is gone, and the
// test fails until it is made an ordinary test.
//
// The issue is the sentence that begins the bug's line in docs/known-issues.md, or under
// "Known issues" in the README. It must be a string literal, so that tools/doccheck can compare the two.
func Open(t testing.TB, issue string, seen error) {
	t.Helper()
	if seen == nil {
		t.Errorf("this known issue no longer shows, so assert the right behaviour here and take it out of the known issues: %s", issue)
		return
	}
	t.Logf("expected failure: %s\n%v", issue, seen)
}
