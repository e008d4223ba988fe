package whole

import (
	"regexp"
	"slices"

	"crest/internal/lab/history"
)

// knownBug is a bug that seeds still run into. Its name is that in docs/known-issues.md.
type knownBug struct {
	name    string
	promise history.Promise
	// detail matches the violations that it causes, and after lists kinds of faults, one of which the run must have had.
	detail *regexp.Regexp
	after  []string
}

var knownBugs = []knownBug{}

// KnownBug returns the name of the open bug that explains one of the outcome's violations, or "".
func (o Outcome) KnownBug(v history.Violation) string {
	for _, bug := range knownBugs {
		hadCause := bug.after == nil || slices.ContainsFunc(o.Faults, func(f history.Fault) bool { return slices.Contains(bug.after, f.Kind) })
		if v.Promise == bug.promise && bug.detail.MatchString(v.Detail) && hadCause {
			return bug.name
		}
	}
	return ""
}

// Unexplained returns the violations that no open bug explains.
func (o Outcome) Unexplained() []history.Violation {
	return slices.DeleteFunc(slices.Clone(o.Violations), func(v history.Violation) bool { return o.KnownBug(v) != "" })
}

// Failed reports whether the run has no verdict, or shows a bug that is not known.
func (o Outcome) Failed() bool { return o.Failure != "" || len(o.Unexplained()) > 0 }

// FailsLike reports whether a run has failed in the same way as another: without a verdict, or by that one's first broken promise.
func (o Outcome) FailsLike(other Outcome) bool {
	if other.Failure != "" {
		return o.Failure != ""
	}
	broken := other.Unexplained()[0].Promise
	return slices.ContainsFunc(o.Unexplained(), func(v history.Violation) bool { return v.Promise == broken })
}
