package whole

import (
	"regexp"
	"slices"
	"time"

	"crest/internal/lab/history"
)

// knownBug is a bug that seeds still run into. Its name is that in docs/known-issues.md.
type knownBug struct {
	name    string
	promise history.Promise
	// detail matches the violations that it may cause, and explains decides from that match's groups and the run.
	detail   *regexp.Regexp
	explains func(groups []string, run Outcome) bool
}

var knownBugs = []knownBug{
	{name: "far-hubs-miss-the-deadline", promise: history.OnTime, detail: regexp.MustCompile(`was first read (\S+) later$`), explains: func(groups []string, run Outcome) bool {
		delay, _ := time.ParseDuration(groups[1]) // The judge has written it.
		return delay < 5*time.Second+run.HubRoundTrip*3/2
	}},
}

// KnownBug returns the name of the open bug that explains one of the run's violations, or "".
func (o Outcome) KnownBug(v history.Violation) string {
	for _, bug := range knownBugs {
		if groups := bug.detail.FindStringSubmatch(v.Detail); v.Promise == bug.promise && groups != nil && bug.explains(groups, o) {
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
