package rulings

import (
	"errors"
	"fmt"
	"testing"

	"crest/internal/base/knownbug"
)

func TestMoreVisitorsThanAClosingHadReportersBringItBackAfterAnOutage(t *testing.T) {
	t.Parallel()
	isBack := func(outage bool) bool {
		s := resolvedSchool(t, 12)
		s.cut["p1"] = outage
		s.next()
		s.cut["p1"] = false
		for i := range 60 {
			s.strangerVisits(fmt.Sprint("stranger", i))
		}
		s.next()
		return len(s.next().rows()) > 0
	}
	if !isBack(false) {
		t.Fatal("new reporters do not bring it back")
	}
	var wrong error
	if !isBack(true) {
		wrong = errors.New("an outage from before their corrections keeps it out")
	}
	knownbug.Always(t, "unrelated-restart-hides-returned-event", wrong)
}
