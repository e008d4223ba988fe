package gallery

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"

	"crest/internal/base/knownbug"
)

// What a hub has not sought by then, it cannot get once the district's links fail.
func TestADistrictsPhotosAreSoughtWhileItsLinksAreUp(t *testing.T) {
	isUnsought := func(isRead bool) (wrong error) {
		synctest.Test(t, func(t *testing.T) {
			h := loneHub(t)
			defer func() { h.stop() }()
			if ranked := publishRegion(t, h, 10); isRead {
				h.PhotosIn(ranked.OfDistrict("d2"), 2)
			}
			if got := h.sought(10); !strings.Contains(got, "2 ") {
				wrong = fmt.Errorf("the searches are only %q", got)
			}
		})
		return wrong
	}
	if err := isUnsought(true); err != nil {
		t.Fatal(err)
	}
	knownbug.Always(t, "dark-district-has-no-photos", isUnsought(false))
}
