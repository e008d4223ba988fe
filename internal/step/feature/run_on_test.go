package feature

import (
	"fmt"
	"strings"
	"testing"

	"crest/internal/model/report"
	"crest/internal/model/rules"
)

func TestNoGoodNewsLeavesACallWithoutARow(t *testing.T) {
	const (
		pleas = "SOS|come quick|I am in the storm drain|smoke has filled the stairwell|trench caved in on the crew|our only road out is burning|buried to the waist|" +
			"I can touch the ceiling now|dad collapsed|my baby has a high fever|se lo llevo el rio|my neighbor fell and can't get up"
		news = "the road is open|power is back on|cell service has been restored|we have power again|ya volvió la luz|" +
			"the storm has passed|the wind died down|ya pasó la tormenta|the dog is safe|the kids are safe"
		forms = "%[1]s %[2]s|%[2]s %[1]s|%[1]s and %[2]s|%[1]s, %[2]s|%[2]s but %[1]s"
	)
	reader := ExtractorOf(rules.Default().Vocabulary())
	read := func(text string) Features { return reader.Extract(&report.Report{Text: text}, nil) }
	for plea := range strings.SplitSeq(pleas, "|") {
		if !read(plea).Danger {
			t.Errorf("%q is no call by itself", plea)
		}
		for good := range strings.SplitSeq(news, "|") {
			for form := range strings.SplitSeq(forms, "|") {
				text := fmt.Sprintf(form, plea, good)
				if f := read(text); !f.Danger && f.PleaChance == 0 {
					t.Errorf("%q gets no row", text)
				}
			}
		}
	}
}

func TestGoodNewsIsNotCutIntoACall(t *testing.T) {
	reader := ExtractorOf(rules.Default().Vocabulary())
	for _, text := range []string{
		"the man who was trapped under the bridge is fine", "the collapsed bridge is open again", "the hospital's generator is working again",
		"firefighters got all three of us out", "somebody dragged the limb off the road", "the fire is out at the nursing home",
		"The water went down, ignore my last text", "The water is gone, we no longer need a boat", "The water went down, no estamos atrapados, estamos bien",
	} {
		if reader.Extract(&report.Report{Text: text}, nil).Danger {
			t.Errorf("%q is a call", text)
		}
	}
}
