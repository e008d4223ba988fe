package feature

import (
	"math/rand/v2"
	"strings"
	"testing"

	"crest/internal/base/wire"
	"crest/internal/model/report"
	"crest/internal/model/rules"
)

func TestBackIsReadByWhatComesBack(t *testing.T) {
	vocabulary := rules.Default().Vocabulary()
	reader := ExtractorOf(vocabulary)
	for want, texts := range map[string][]string{
		"flood": {"the water came back up", "Water from the flood is back"},
		"fire":  {"the fire is back down the hall", "the fire has resumed", "The fire was out but it is back", "volvió el fuego"},
		"power": {"the power is back off", "the wind knocked out our power now"},
		"": {
			"Power from the outage is back", "Power that went out in the flood is back on", "The road closed by the fire is back open",
			"The water is back", "the water went back down", "The fire is back under control",
			"Our gas is back on, thank you", "Tap water is back up", "Power and water are back up", "The wires are back up", "La luz volvió esta mañana",
			"Power is back, out for 3 days", "The power is back after 3 days off", "The sewer is back in service",
		},
	} {
		for _, text := range texts {
			got := reader.Extract(&report.Report{Text: text}, nil)
			isRight := got.Stance == Disputing
			if want != "" {
				isRight = got.Stance == Happening && got.KindNames(&rules.Default().Lexicon)[0] == want
			}
			if !isRight {
				t.Errorf("%q is %v, of %v", text, got.Stance, got.KindNames(&rules.Default().Lexicon))
			}
		}
	}
}

// What would be good news of a service never ends a harm, and what would be good news of a harm never ends a lack.
func TestGoodNewsOfOneSortEndsNoTroubleOfTheOther(t *testing.T) {
	const (
		comings = "is back|came back|has returned|has resumed|reopened|is running again|made it inside|got through|has taken over|is here now|is free|has crossed|cleared the wall|is almost out"
		goings  = "is gone|has stopped|is back off|went back out|came and went|is done|is finished|is back to nothing|will be back tomorrow|came on and went off"
	)
	stories := []struct{ report, subjects, news string }{
		{"Our house is on fire", "the fire|the blaze|the smoke|it", comings},
		{"Our street is flooding", "the water|the flood|the creek|it", comings},
		{"Gas leak in our building", "the leak|the smell|the gas|it", comings},
		{"Landslide on the hill road", "the mud|the slide|it", comings},
		{"Wildfire on the ridge", "the brushfire|the inferno|the small fire", comings},
		{"Gas is leaking from the meter", "the patch|the clamp|the valve", "gave out|is gone|came off|stopped working|let go"},
		{"The power is out", "the power|electricity|it", goings},
		{"We have no water", "the water|water|it", goings},
		{"No cell signal here", "the signal|service|it", goings},
	}
	reader, dice := ExtractorOf(rules.Default().Vocabulary()), rand.New(rand.NewPCG(1, 2))
	pick := func(choices string) string {
		all := strings.Split(choices, "|")
		return all[dice.IntN(len(all))]
	}
	for range 3000 {
		story := stories[dice.IntN(len(stories))]
		text := pick("||update: |ok |now ") + pick(story.subjects) + " " + pick(story.news) + pick("||.|!!| again")
		first, later := reader.Extract(&report.Report{Text: story.report}, nil), reader.Extract(&report.Report{Text: text}, nil)
		var sent wire.Writer
		encodeEnding(&sent, later.Over)
		if atHub := reader.decodeEnding(wire.NewReader(sent)); later.Ends(first.Trouble()) || atHub.Ends(first.Trouble()) {
			t.Errorf("%q ends %q", text, story.report)
		}
	}
}
