package cloudlet

import (
	"testing"

	"crest/internal/model/rules"
)

// Each folder holds a release's cache, after a gazetteer with Heron Marina was loaded.
func TestTheGazetteerOfAReleaseOutlastsTheUpgrade(t *testing.T) {
	for _, release := range []string{"62bce8a", "e62e221"} {
		f := heldFiles{"testdata/" + release}
		v := f.vocabulary()
		if v == nil {
			v = f.inherited(rules.Default())
		}
		if v == nil {
			t.Fatalf("the cache of %s is passed over", release)
		}
		if g := v.With(&rules.Rules{}).Gazetteer(); g.Len() != 1 || g.Place(0).Name != "Heron Marina" || len(g.Place(0).Aliases) != 1 {
			t.Errorf("the cache of %s gives %d places", release, g.Len())
		}
	}
}
