package feature

import (
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/cespare/xxhash/v2"

	"crest/internal/model/rules"
)

// saying is a report with the main kinds that would be right for it.
type saying struct {
	line  string
	kinds []string
}

func readSayings(t *testing.T, path string) (sayings []saying) {
	t.Helper()
	data, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	for row := range strings.Lines(string(data)) {
		if kinds, lines, _ := strings.Cut(strings.TrimSpace(row), ": "); row[0] != '#' {
			for line := range strings.SplitSeq(lines, " / ") {
				sayings = append(sayings, saying{line, strings.Fields(kinds)})
			}
		}
	}
	return sayings
}

// scoreSayings returns the share whose main kind is right, and logs the rest.
func scoreSayings(t *testing.T, sayings []saying) float64 {
	t.Helper()
	r := rules.Default()
	e := NewExtractor(r)
	outcomes := map[string]int{}
	for _, s := range sayings {
		f := e.Extract(say(s.line), nil)
		got, outcome := append(kindNames(r, f), "-")[0], "wrong"
		switch {
		case slices.Contains(s.kinds, got):
			outcomes["right"]++
			continue
		case f.Kind == 0:
			outcome = "unread"
		case slices.Contains(r.Lexicon.Kinds[f.Kind-1].Related, s.kinds[0]):
			outcome = "related"
		}
		outcomes[outcome]++
		t.Logf("%s: %q is %s, not %s", outcome, s.line, got, s.kinds[0])
	}
	t.Logf("of %d: %v", len(sayings), outcomes)
	return float64(outcomes["right"]) / float64(len(sayings))
}

func TestSayings(t *testing.T) {
	var tuning, heldOut []saying
	for _, s := range readSayings(t, "testdata/sayings.txt") {
		if xxhash.Sum64String(s.line)%3 == 0 {
			heldOut = append(heldOut, s)
		} else {
			tuning = append(tuning, s)
		}
	}
	check := func(name string, sayings []saying, least float64) {
		t.Run(name, func(t *testing.T) {
			if right := scoreSayings(t, sayings); right < least {
				t.Errorf("%.3f are read rightly, want %.2f", right, least)
			}
		})
	}
	check("tuning", tuning, 0.96)
	check("held out", heldOut, 0.95)
}

func TestMessages(t *testing.T) {
	if right := scoreSayings(t, readSayings(t, "testdata/messages.txt")); right < 0.87 {
		t.Errorf("%.3f are read rightly, want 0.87", right)
	}
}

// checkReadings takes for each line its stance, then any of: "danger" or "-danger",
// a kind that it must have, and "-kind" for one that it must not.
func checkReadings(t *testing.T, r *rules.Rules, cases map[string]string) {
	t.Helper()
	e := NewExtractor(r)
	for line, want := range cases {
		f := e.Extract(say(line), nil)
		got := append(f.KindNames(&r.Lexicon), f.Stance.String())
		if f.Danger {
			got = append(got, "danger")
		}
		for word := range strings.FieldsSeq(want) {
			if name, without := strings.CutPrefix(word, "-"); slices.Contains(got, name) == without {
				t.Errorf("%q is read as %v, want %s", line, got, want)
			}
		}
	}
}

func TestStanceKindsAndDanger(t *testing.T) {
	checkReadings(t, rules.Default(), map[string]string{
		"no water":                         "happening water",
		"can't get out":                    "happening",
		"the fire is not out":              "happening fire",
		"the fire is out":                  "disputing fire",
		"the power is out":                 "happening power",
		"el dique no aguantó":              "happening levee",
		"el dique no se rompió":            "disputing levee",
		"heard the bridge fell":            "happening bridge",
		"is it true that the bridge fell?": "aside",
		"we have extra water to give away": "aside",
		"my phone died":                    "aside -death",
		"our generator died":               "happening power -death",

		"tsunami warning issued for Korvel":                 "aside",
		"flooding is expected tonight":                      "aside",
		"quake in Korvel, tsunami warning for Tibzan":       "happening earthquake -tsunami",
		"sismo en Korvel, hay alerta de tsunami":            "happening earthquake -tsunami",
		"possible gas leak at Korvel Market":                "happening gas",
		"need rescue at Korvel Market":                      "happening rescue danger",
		"looters smashing windows":                          "happening security -danger",
		"aid needed at 12 Korvel Avenue":                    "happening -road -medical",
		"the fire is out, but we have no water":             "happening water -fire",
		"flooded, we are trapped in the attic, send a boat": "happening flood rescue danger",
		"thank you coast guard for rescuing us":             "-happening -danger",
		"mi papá no respira":                                "happening medical danger",
		"tree down on Oak Street":                           "happening tree -danger",
		"at Tarpon Library|zorblat":                         "happening",
		"stay away from Korvel Shipyard":                    "happening -boat",
		"taps are dry, 911 not answering":                   "happening water -danger",
		"the wall came down on my son":                      "happening danger",
		"praying for the flood victims #rescuePH":           "aside",
		"phone at 5%":             "aside",
		"at Grey Mabel":           "happening -medical",
		"ada yang tahu toko buka": "-flood",
		"se inundó todo el bajo":  "happening flood",
		"nou pa gen dlo ak manje": "happening water",
	})
}

func TestADangerStandsInALongText(t *testing.T) {
	calm := strings.Repeat("we had coffee on the porch and talked about the garden. ", 12)
	checkReadings(t, rules.Default(), map[string]string{
		"we are trapped in the attic, " + calm:        "happening danger",
		calm + "my son is not breathing":              "happening danger",
		calm + "there is a tree down on the driveway": "-danger",
	})
}

func TestADenialStandsWhateverFollowsIt(t *testing.T) {
	cases := map[string]string{}
	for _, denial := range []string{"There is no fire", "There is no gas leak", "Nobody is trapped", "No ambulance needed", "No hace falta ambulancia"} {
		for _, rest := range []string{"", " at Tibzanrus", " at Korvel Market, call 555-0142", " at Tibzanrus, call 555-0142"} {
			cases[denial+rest] = "disputing"
		}
	}
	checkReadings(t, rules.Default(), cases)
}

func TestAnOperatorsWordsAndKindsWin(t *testing.T) {
	r := rules.Default()
	kind := func(name string) *rules.Kind {
		return &r.Lexicon.Kinds[slices.IndexFunc(r.Lexicon.Kinds, func(k rules.Kind) bool { return k.Name == name })]
	}
	kind("flood").Words = append(kind("flood").Words, "gumbo")
	kind("fire").Words = slices.DeleteFunc(kind("fire").Words, func(w string) bool { return w == "inferno" })
	kind("security").Words = append(kind("security").Words, "inferno")
	r.Lexicon.Kinds = append(r.Lexicon.Kinds, rules.Kind{Name: "locusts", Label: "Locusts", Words: []string{"locust", "hopper swarm"}})
	checkReadings(t, r, map[string]string{
		"gumbo on Oak Street":              "happening flood -food",
		"inferno at the market":            "happening security -fire",
		"locusts all over the corn":        "happening locusts",
		"hopper swarm":                     "happening locusts",
		"there are no locusts here":        "disputing locusts",
		"are there locusts at the market?": "aside",
		"the house is on fire":             "happening fire",
	})
}
