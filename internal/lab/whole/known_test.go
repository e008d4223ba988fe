package whole

import (
	"testing"
	"time"

	"crest/internal/lab/history"
)

func TestAKnownBugExplainsNoMoreThanItsOwnViolations(t *testing.T) {
	far := Outcome{HubRoundTrip: 600 * time.Millisecond}
	late := func(by string) history.Violation {
		return history.Violation{Promise: history.OnTime, Detail: "was first read " + by + " later"}
	}
	if far.KnownBug(late("5.5s")) == "" || far.KnownBug(late("6s")) != "" || (Outcome{}).KnownBug(late("5.5s")) != "" {
		t.Error("only a ranking that is under 0.9 s late with far hubs is known")
	}
}
