package whole

import (
	"testing"
	"time"

	"crest/internal/lab/history"
)

func TestAKnownBugExplainsNoMoreThanItsOwnViolations(t *testing.T) {
	run := Outcome{Faults: []history.Fault{{Nodes: []string{"h0"}, From: time.Date(2027, 2, 1, 0, 39, 54, 0, time.UTC)}}}
	for detail, want := range map[string]string{
		"which ended at 00:15:00.000, counts p003, which was cloned at 00:13:35.611": "clone-on-a-full-link",
		"which ended at 00:00:00.000, counts p002, which was cloned at 23:59:40.000": "",
		"which ended at 00:15:00.000, counts p002, which was cloned at 00:13:35.611": "",
		"which ended at 00:40:00.000, counts p002, which was cloned at 00:38:09.409": "clone-forgotten-at-a-failover",
		"which ended at 00:45:00.000, counts p002, which was cloned at 00:38:09.409": "",
		"p003 is counted, though its log was rolled back":                            "",
	} {
		if got := run.KnownBug(history.Violation{Promise: history.Lost, Detail: detail}); got != want {
			t.Errorf("%q is taken for %q, want %q", detail, got, want)
		}
	}
}
