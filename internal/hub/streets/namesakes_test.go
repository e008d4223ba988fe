package streets

import (
	"fmt"
	"strings"
	"testing"

	"crest/internal/base/knownbug"
	"crest/internal/model/geo"
	"crest/internal/model/report"
)

func TestACallIsNotPutOnAHouseThatOnlyPartOfItNames(t *testing.T) {
	path := bookOf(t, t.TempDir(), "number,street,city,zip,lat,lon\n77,Pecan Dr,Dunlow,70041,29,-90\n1500,Hwy 23,Dunlow,70041,29.01,-90\n")
	misplaced := func(address string) error {
		typed, _, _ := strings.Cut(address, report.RemarksFollow)
		c := callOf("We are trapped at " + typed)
		c.Text += address[len(typed):]
		if at := located(t, path, c, new(geo.FromDegrees(29, -90))); at != (geo.Point{}) {
			return fmt.Errorf("%q is at %v", address, at)
		}
		return nil
	}
	const remarked = "77 Pecan Dr" + report.RemarksFollow
	for _, address := range []string{
		"77 Pecan Dr, Dunlow, TX 77001", "77 Pecan Dr, Dunlow Heights", "1500 Hwy 23 Spur, Dunlow",
		remarked + "Update: Wrong address, they are at 25 Bayou Rd",
	} {
		if err := misplaced(address); err != nil {
			t.Error(err)
		}
	}
	knownbug.Always(t, "town-in-unknown-column", misplaced(remarked+"Last Known Address (City): Farville"))
	knownbug.Always(t, "half-number-ignored", misplaced("77 1/2 Pecan Dr, Dunlow"))
}
