package whole

import (
	"testing"

	"crest/internal/lab/history"
)

func TestAKnownBugExplainsNoMoreThanItsOwnViolations(t *testing.T) {
	for detail, want := range map[string]string{
		"which ended at 00:15:00.000, counts p003, which was cloned at 00:13:35.611": "clone-on-a-full-link",
		"which ended at 00:20:00.000, counts p003, which was cloned at 00:13:35.611": "",
		"which ended at 00:00:00.000, counts p002, which was cloned at 23:59:40.000": "clone-until-a-keep-alive",
		"which ended at 00:15:00.000, counts p002, which was cloned at 00:13:35.611": "",
		"p003 is counted, though its log was rolled back":                            "",
	} {
		if got := KnownBug(history.Violation{Promise: history.Lost, Detail: detail}); got != want {
			t.Errorf("%q is taken for %q, want %q", detail, got, want)
		}
	}
}
