package feature

import (
	"errors"
	"testing"

	"crest/internal/base/knownbug"
	"crest/internal/model/geo"
	"crest/internal/model/report"
	"crest/internal/model/rules"
)

func TestTheTickForHereYieldsToAnUnlistedName(t *testing.T) {
	reader, site := ExtractorOf(rules.Default().Vocabulary()), geo.FromDegrees(29.9, -90.1)
	for bug, box := range map[string]string{"here-beats-an-unlisted-school": "Thibault School", "here-beats-everyday-words": "Ninth Ward"} {
		var wrong error
		if read := reader.Extract(&report.Report{Text: "A child is unconscious", Place: box, Here: true}, &site); read.Source == Pin {
			wrong = errors.New("it is drawn at the station")
		}
		knownbug.Always(t, bug, wrong)
	}
}
