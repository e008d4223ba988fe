package post

import (
	"testing"
	"time"

	"crest/internal/model/rules"
	"crest/internal/step/catalog"
)

func TestADeskBeginsWithTheHubsLapsedClosingsLapsed(t *testing.T) {
	r := rules.Default()
	held := []rules.Ruling{{Seq: 4, Action: rules.Resolve}, {Seq: 9, Action: rules.Resolve}}
	view := (&catalog.Catalog{LastID: 2, Events: []catalog.Event{{ID: 1}, {ID: 2}}, Orders: []catalog.Order{
		{Seq: 4, Action: rules.Resolve, Events: []catalog.ID{1}, Lapsed: true}, {Seq: 9, Action: rules.MarkFalse, Events: []catalog.ID{2}, Bar: 30, ReportedIn: 77},
	}}).View(r)
	k := &knowledge{rules: r, catalog: view.Catalog(r)}
	r.Rulings, k.closings = view.Rulings(held)
	closings := k.start(t.TempDir(), time.Unix(2e9, 0), nil).Closings
	if closings[1].ReturnedIn == 0 || closings[2].ReturnedIn != 0 || closings[2].Had != 30 || closings[2].ReportedIn != 77 || r.Rulings[1].Action != rules.MarkFalse {
		t.Errorf("it has %+v for %+v", closings, r.Rulings)
	}
}
