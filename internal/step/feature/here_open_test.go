package feature

import (
	"fmt"
	"testing"

	"crest/internal/base/knownbug"
	"crest/internal/model/geo"
	"crest/internal/model/report"
	"crest/internal/model/rules"
)

func TestTheTickForHereTellsARoomFromAnotherPlace(t *testing.T) {
	reader, site := ExtractorOf(rules.Default().Vocabulary()), geo.FromDegrees(29.9, -90.1)
	for bug, c := range map[string]struct {
		box   string
		isPin bool
	}{"unknown-room-unpins-here": {"Cafeteria", true}, "here-beats-an-unlisted-school": {"Thibault School", false}} {
		var wrong error
		if read := reader.Extract(&report.Report{Text: "A child is unconscious", Place: c.box, Here: true}, &site); (read.Source == Pin) != c.isPin {
			wrong = fmt.Errorf("%q is placed by %v", c.box, read.Source)
		}
		knownbug.Always(t, bug, wrong)
	}
}
