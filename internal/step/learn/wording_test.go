package learn

import (
	"slices"
	"testing"

	"crest/internal/model/rules"
	"crest/internal/step/feature"
)

func TestANewGazetteerAtOneCloudletInvitesNoStranger(t *testing.T) {
	w := newWorld(t, 1)
	leak := fire("a", 6, "Gas leak at Kavtibgul", 0)
	in := w.tell(leak, crowd{event: "b", n: 1, text: "Gas leak at Quotibmez"}).input()
	leak.n = 1
	ahead := newWorld(t, 2, rules.Place{Name: "Kavtibgul Hall", Aliases: []string{"Kavtibgul"}, At: *at(0, 0)})
	ahead.extractor = feature.NewExtractor(ahead.rules)
	odd := ahead.tell(leak).input().Evidence[0]
	odd.Reporter += 1000
	in.Evidence = slices.Insert(in.Evidence, 0, odd)
	for _, e := range Grow(nil, in).Events {
		if hasKey(e.Names, "kavtibgul") && hasKey(e.Names, "quotibmez") {
			t.Errorf("one event goes by %+v", e.Names)
		}
	}
}
