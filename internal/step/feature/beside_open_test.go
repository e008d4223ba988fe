package feature

import (
	"fmt"
	"testing"

	"crest/internal/base/knownbug"
	"crest/internal/model/plight"
	"crest/internal/model/report"
	"crest/internal/model/rules"
)

func TestGoodNewsTakesNoPleaAwayHoweverItIsTyped(t *testing.T) {
	const text = "smoke has filled the stairwell cell service has been restored"
	var wrong error
	if !ExtractorOf(rules.Default().Vocabulary()).Extract(&report.Report{Text: text}, nil).Danger {
		wrong = fmt.Errorf("%q is no call", text)
	}
	knownbug.Always(t, "run-on-good-news-hides-a-plea", wrong)
}

func TestGoodNewsThatEndsLikeHalfAClauseTakesNoRowAway(t *testing.T) {
	const text = "all the workers are accounted for we are sinking"
	var wrong error
	if f := ExtractorOf(rules.Default().Vocabulary()).Extract(&report.Report{Text: text}, nil); !f.Danger && f.PleaChance == 0 {
		wrong = fmt.Errorf("%q gets no row", text)
	}
	knownbug.Always(t, "run-on-good-news-hides-a-plea", wrong)
}

func TestATownWhereAPleaPutsItsTroubleBeatsTheTick(t *testing.T) {
	e, station := twoTownReader(), garzaSite.Move(40_000, 0)
	var wrong error
	for _, text := range []string{"My mother is trapped in Garza and her phone is dying", "My mother is on her roof in Garza"} {
		if read := e.Extract(&report.Report{Text: text, Here: true}, &station); read.Meant && read.Place == station {
			wrong = fmt.Errorf("%q is pinned at the station", text)
		}
	}
	knownbug.Always(t, "here-beats-a-town-in-a-story", wrong)
}

func TestAPlightThatIsOverIsNoCallBesideGoodNews(t *testing.T) {
	var wrong error
	if text := "We were trapped but the road is open"; ExtractorOf(rules.Default().Vocabulary()).Extract(&report.Report{Text: text}, nil).Danger {
		wrong = fmt.Errorf("%q is a call", text)
	}
	knownbug.Always(t, "past-plight-is-a-call", wrong)
}

func TestRarerWordsForDyingAreHeardBesideAnotherTrouble(t *testing.T) {
	markBeside(t, "dying-sign-is-missed", func(text string) error {
		if ExtractorOf(rules.Default().Vocabulary()).Extract(&report.Report{Text: text}, nil).Plight.Signs&plight.Dying == 0 {
			return fmt.Errorf("%q is not dying", text)
		}
		return nil
	}, "My son cannot breathe but the road is flooded", "My son can not breathe but the road is flooded")
}
