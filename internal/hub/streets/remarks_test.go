package streets

import (
	"errors"
	"fmt"
	"testing"

	"crest/internal/base/knownbug"
	"crest/internal/model/geo"
	"crest/internal/model/report"
)

// drawnDespite is nil if the remarks keep a call off the book's only house, 77 Pecan Dr in Dunlow.
func drawnDespite(t *testing.T, remarks string) error {
	path := bookOf(t, t.TempDir(), "number,street,city,zip,lat,lon\n77,Pecan Dr,Dunlow,70041,29,-90\n")
	c := callOf("We are trapped at 77 Pecan Dr")
	c.Text += report.RemarksFollow + remarks
	if at := located(t, path, c, new(geo.FromDegrees(29, -90))); at != (geo.Point{}) {
		return fmt.Errorf("%q is at %v", c.Text, at)
	}
	return nil
}

func TestAnotherTownInAnyFormKeepsACallOffTheHouse(t *testing.T) {
	if err := drawnDespite(t, "Muni: Pellam"); err != nil {
		t.Error(err)
	}
	for _, remarks := range []string{"Muni: pellam", "Muni: Pellam LA", "CSZ: Pellam LA 70091", "Muni: Pellam; Station: Dunlow"} {
		if err := drawnDespite(t, remarks); err != nil {
			t.Error(err)
		}
	}
}

func TestAFractionInItsOwnColumnKeepsACallOffTheWholeNumber(t *testing.T) {
	if err := drawnDespite(t, "Fraction: 1/2"); err != nil {
		t.Error(err)
	}
}

func TestACellThatIsNoTownLeavesACallOnItsHouse(t *testing.T) {
	for _, remarks := range []string{"Completion time: 46396.49096877315", "Channel: Android", "PriceUnit: USD; to: 22384", "Reported By: Tom Orvel; Finished: True"} {
		if drawnDespite(t, remarks) == nil {
			t.Errorf("%q passes for a town or a postcode", remarks)
		}
	}
	if err := drawnDespite(t, "Code: 70091.0"); err != nil {
		t.Error(err)
	}
	var wrong error
	if drawnDespite(t, "Handset: Android") == nil {
		wrong = errors.New("a phone's make keeps the call off its house")
	}
	knownbug.Always(t, "unknown-name-unplaces-a-call", wrong)
}
