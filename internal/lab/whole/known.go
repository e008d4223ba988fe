package whole

import (
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"crest/internal/lab/history"
	"crest/internal/lab/torture"
)

// knownBug is a bug that seeds still run into. Its name is that in docs/known-issues.md.
type knownBug struct {
	name    string
	promise history.Promise
	// detail matches the violations that it may cause, and explains decides from that match's groups and the run.
	detail   *regexp.Regexp
	explains func(groups []string, run Outcome) bool
}

var countedClone = regexp.MustCompile(`which ended at (\S+), counts p(\d+), which was cloned at (\S+)$`)

var knownBugs = []knownBug{
	{name: "clone-on-a-full-link", promise: history.Lost, detail: countedClone, explains: func(groups []string, _ Outcome) bool {
		cloudlet, _ := strconv.Atoi(groups[2]) // It is all digits.
		return torture.HasLeastBudget(cloudlet)
	}},
	{name: "clone-forgotten-at-a-failover", promise: history.Lost, detail: countedClone, explains: func(groups []string, run Outcome) bool {
		unsaved := between(groups[3], groups[1])
		return unsaved < TrueEpoch && slices.ContainsFunc(run.Faults, func(f history.Fault) bool {
			return strings.HasPrefix(f.Nodes[0], "h") && between(groups[3], f.From.UTC().Format("15:04:05.000")) < unsaved+history.Failover
		})
	}},
	{name: "far-hubs-miss-the-deadline", promise: history.OnTime, detail: regexp.MustCompile(`was first read (\S+) later$`), explains: func(groups []string, run Outcome) bool {
		delay, _ := time.ParseDuration(groups[1]) // The judge has written it.
		return delay < 5*time.Second+run.HubRoundTrip*3/2
	}},
	oneViolation("clone-forgotten-at-a-failover", history.Lost, "counts p002, which was cloned at 00:38:09.359"),                    // seed 30
	oneViolation("revision-lacks-moves", history.IDs, "epoch 6004806 revision 2 lacks the moves of p003, which no fault kept away"), // seed 61
}

// oneViolation names what one seed shows by the end of its text, so that it hides nothing else.
func oneViolation(name string, promise history.Promise, detail string) knownBug {
	return knownBug{name, promise, regexp.MustCompile(regexp.QuoteMeta(detail) + "$"), func([]string, Outcome) bool { return true }}
}

// between returns the time from one of the judge's times of day to the next.
func between(from, to string) time.Duration {
	first, _ := time.Parse(time.TimeOnly, from) // The judge has written them.
	second, _ := time.Parse(time.TimeOnly, to)
	return (second.Sub(first) + 24*time.Hour) % (24 * time.Hour)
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
