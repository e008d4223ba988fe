package streets

import (
	"testing"

	"crest/internal/model/geo"
)

func TestAPleaFromHomeIsDrawnDespiteWordsThatNameNoOtherPlace(t *testing.T) {
	path, house := bookOf(t, t.TempDir(), "address,lat,lon\n120 Magnolia St,29,-90\n"), geo.FromDegrees(29, -90)
	for _, rest := range []string{" in my apartment", " at the moment", ", two of my kids are hurt", " and ran out of my oxygen"} {
		if text := "I live at 120 Magnolia St and I am trapped" + rest; located(t, path, callOf(text), &house) != house {
			t.Errorf("%q is not on its house", text)
		}
	}
}
