package feature

import (
	"errors"
	"testing"

	"crest/internal/base/knownbug"
	"crest/internal/model/geo"
	"crest/internal/model/report"
	"crest/internal/model/rules"
)

func TestTheTickForHereYieldsToAnUnlistedSchool(t *testing.T) {
	reader, site := ExtractorOf(rules.Default().Vocabulary()), geo.FromDegrees(29.9, -90.1)
	var wrong error
	if read := reader.Extract(&report.Report{Text: "A child is unconscious", Place: "Thibault School", Here: true}, &site); read.Source == Pin {
		wrong = errors.New("it is drawn at the station")
	}
	knownbug.Always(t, "here-beats-an-unlisted-school", wrong)
}
