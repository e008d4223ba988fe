package whole

import (
	"regexp"
	"slices"
	"strconv"
	"time"

	"crest/internal/lab/history"
	"crest/internal/lab/torture"
)

// knownBug is a bug that seeds still run into. Its name is that in docs/known-issues.md.
type knownBug struct {
	name    string
	promise history.Promise
	// detail matches the violations that it may cause, and explains decides from that match's groups.
	detail   *regexp.Regexp
	explains func(groups []string) bool
}

var countedClone = regexp.MustCompile(`which ended at (\S+), counts p(\d+), which was cloned at (\S+)$`)

var knownBugs = []knownBug{
	{name: "clone-on-a-full-link", promise: history.Lost, detail: countedClone, explains: func(groups []string) bool {
		cloudlet, _ := strconv.Atoi(groups[2]) // It is all digits.
		return torture.HasLeastBudget(cloudlet) && between(groups[3], groups[1]) < TrueEpoch
	}},
	{name: "clone-until-a-keep-alive", promise: history.Lost, detail: countedClone, explains: func(groups []string) bool {
		return between(groups[3], groups[1]) < 25*time.Second+history.NoticeClone
	}},
}

// between returns the time from one of the judge's times of day to the next.
func between(from, to string) time.Duration {
	first, _ := time.Parse(time.TimeOnly, from) // The judge has written them.
	second, _ := time.Parse(time.TimeOnly, to)
	return (second.Sub(first) + 24*time.Hour) % (24 * time.Hour)
}

// KnownBug returns the name of the open bug that explains a violation, or "".
func KnownBug(v history.Violation) string {
	for _, bug := range knownBugs {
		if groups := bug.detail.FindStringSubmatch(v.Detail); v.Promise == bug.promise && groups != nil && bug.explains(groups) {
			return bug.name
		}
	}
	return ""
}

// Unexplained returns the violations that no open bug explains.
func (o Outcome) Unexplained() []history.Violation {
	return slices.DeleteFunc(slices.Clone(o.Violations), func(v history.Violation) bool { return KnownBug(v) != "" })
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
