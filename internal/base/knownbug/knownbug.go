// Package knownbug marks a test's check as expected to fail, while its bug is
// listed in docs/known-issues.md. The test still runs, and a failure
// of anything but the marked check fails it as usual.
package knownbug

// T is the part of testing.TB that the marks need.
type T interface {
	Helper()
	Logf(format string, args ...any)
	Errorf(format string, args ...any)
}

// Always marks a bug that shows in every run. wrong describes the wrong outcome,
// and is nil if the outcome was right, which fails the test: the mark must go.
func Always(t T, bug string, wrong error) {
	t.Helper()
	if wrong == nil {
		t.Errorf("known bug %q is gone: make this a plain check, and take it out of docs/known-issues.md", bug)
		return
	}
	Sometimes(t, bug, wrong)
}

// Sometimes marks a bug that only some runs show, so a right outcome proves nothing.
func Sometimes(t T, bug string, wrong error) {
	t.Helper()
	if wrong != nil {
		t.Logf("expected failure, known bug %q: %v", bug, wrong)
	}
}
