package feature

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"crest/internal/model/report"
	"crest/internal/model/rules"
)

func TestGoodNewsOfAnotherThingTakesNoPleaAway(t *testing.T) {
	const (
		openings = "||We need an ambulance, |We need help, |After the storm |Since last night |Lost our roof, "
		pleas    = "dad collapsed|mom unconscious|we have a man trapped|cut my leg bleeding badly|smoke has filled the stairwell|I keep passing out when I stand|" +
			"my baby has a high fever|grandma has no insulin|my son is missing|we are stuck in the attic|my wife is in labor|mi hijo no respira|my neighbor fell and can't get up"
		news  = "the road is open|power is back on|the bridge is fine|cell service has been restored|the power is back, the road is open"
		forms = "%[1]s, %[2]s|%[1]s. %[2]s.|%[2]s. %[1]s|%[2]s but %[1]s|%[2]s, %[1]s, the bridge is open"
	)
	reader, dice := ExtractorOf(rules.Default().Vocabulary()), rand.New(rand.NewPCG(1, 2))
	pick := func(choices string) string {
		all := strings.Split(choices, "|")
		return all[dice.IntN(len(all))]
	}
	for range 3000 {
		plea := pick(openings) + pick(pleas)
		text := fmt.Sprintf(pick(forms), plea, pick(news))
		alone, beside := reader.Extract(&report.Report{Text: plea}, nil), reader.Extract(&report.Report{Text: text}, nil)
		if !beside.Danger && (alone.Danger || alone.PleaChance > 0 && beside.PleaChance == 0) {
			t.Errorf("%q is less of a plea than %q", text, plea)
		}
	}
}

func TestAPleaIsNoPastCause(t *testing.T) {
	reader := ExtractorOf(rules.Default().Vocabulary())
	for _, text := range []string{"We trapped in attic power is on", "The power that electrocuted my son is on", "After the storm my dad collapsed, send help, the road is open"} {
		if !reader.Extract(&report.Report{Text: text}, nil).Danger {
			t.Errorf("%q is no call", text)
		}
	}
}

func TestGoodNewsOfTheSameTroubleMakesNoCall(t *testing.T) {
	reader := ExtractorOf(rules.Default().Vocabulary())
	for _, text := range []string{"We were trapped, we are safe now", "Our house was on fire, the fire is out", "45 Elm Avenue, the power is back on", "Nobody is hurt, the road is open"} {
		if reader.Extract(&report.Report{Text: text}, nil).Danger {
			t.Errorf("%q is a call", text)
		}
	}
}
