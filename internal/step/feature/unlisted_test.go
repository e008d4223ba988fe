package feature

import (
	"fmt"
	"strings"
	"testing"

	"crest/internal/base/knownbug"
	"crest/internal/model/report"
	"crest/internal/model/rules"
)

func laterTextEnds(first, later string) bool {
	reader := ExtractorOf(rules.Default().Vocabulary())
	trouble, news := reader.Extract(&report.Report{Text: first}, nil), reader.Extract(&report.Report{Text: later}, nil)
	return news.Ends(trouble.Trouble())
}

func TestTheComingOfAnUnlistedThingEndsNoHazard(t *testing.T) {
	const (
		reports  = "Our street is flooded|The barn is on fire|Sewage in the showers|Looters at the mall|The levee is leaking|Our wall is cracking"
		subjects = "backflow|slosh|soot|gurgle|ruckus|piping|creaking|buses"
		forms    = "the %s is back|update: the %s resumed|the %s restarted|the %s made it inside|our %s has returned"
	)
	for first := range strings.SplitSeq(reports, "|") {
		for subject := range strings.SplitSeq(subjects, "|") {
			for form := range strings.SplitSeq(forms, "|") {
				if later := fmt.Sprintf(form, subject); laterTextEnds(first, later) {
					t.Errorf("%q ends %q", later, first)
				}
			}
		}
	}
}

func TestTheComingOfAnUnlistedThingEndsALackOnlyIfItWasLacked(t *testing.T) {
	const first = "No cell signal here"
	if !laterTextEnds(first, "the dial tone is back") {
		t.Error("the dial tone's return is not heard")
	}
	var wrong error
	if later := "the static is back again"; laterTextEnds(first, later) {
		wrong = fmt.Errorf("%q ends %q", later, first)
	}
	knownbug.Always(t, "unlisted-subject-ends-a-trouble", wrong)
}
