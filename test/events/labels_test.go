package events

import (
	"fmt"
	"testing"

	"crest/internal/model/report"
)

func TestAFormsLabelJoinsNoStrangers(t *testing.T) {
	for _, text := range []string{
		"My uncle is missing. Caller Remark: we have had no word since Thursday",
		"Intake Notes: my sister is missing since the storm",
		"my son is missing, Zonal Desk Summary: no word yet",
	} {
		s := newScene(t, 1)
		for n := range 30 {
			village := fmt.Sprintf("%cor%ca%cu", 'B'+n%20, 'b'+n*7%20, 'k'+n/3)
			s.save("p0", report.Report{Reporter: fmt.Sprint(n), Text: text, Place: village})
		}
		if r := s.after(1); len(r.Events) > 0 && r.Events[0].Reporters > 2 {
			t.Errorf("%q gives %s", text, brief(r))
		}
	}
}

func TestAFewRelativesInOneCityDoNotPlaceATown(t *testing.T) {
	// Each number is of the relatives in one far city.
	for _, cities := range [][]int{{2, 1, 1, 1}, {1, 2, 2}, {1, 1, 3, 2}} {
		s := newScene(t, 1)
		tell := func(reporter string, pin *report.Location) {
			s.save("p0", report.Report{Reporter: reporter, Text: "Family trapped by the flood, need a boat", Place: "Garza", Location: pin})
		}
		for city, relatives := range cities {
			for n := range relatives {
				tell(fmt.Sprint(city, "-", n), fix(at(int64(city-2)*70_000, 90_000+2000*int64(n)), 20))
			}
		}
		for n := range 7 {
			tell(fmt.Sprint(n), nil)
		}
		if r := s.after(1); len(r.Events) == 0 || r.Events[0].Reporters < 7 || r.Events[0].Location != nil {
			t.Errorf("relatives %v give %s", cities, brief(r))
		}
	}
}
