package step

import (
	"testing"

	"crest/internal/model/rules"
	"crest/internal/step/catalog"
	"crest/internal/step/guard"
)

func TestASchemeIsSharedOnlyByEqualCatalogsGuardsAndRules(t *testing.T) {
	r, divided := rules.Default(), map[guard.Key]int64{guard.OfName("harbor"): 1}
	withEvent := func(id catalog.ID) *catalog.Catalog {
		return &catalog.Catalog{LastID: id, Events: []catalog.Event{{ID: id, Kind: "fire"}}}
	}
	for name, c := range map[string]struct {
		rules   *rules.Rules
		event   catalog.ID
		divided map[guard.Key]int64
		shared  bool
	}{
		"an equal catalog": {r, 1, divided, true},
		"another catalog":  {r, 2, divided, false},
		"other guards":     {r, 1, nil, false},
		"other rules":      {rules.Default(), 1, divided, false},
	} {
		first, err := schemeOf(r, withEvent(1), divided)
		second, failure := schemeOf(c.rules, withEvent(c.event), c.divided)
		if err != nil || failure != nil || (first == second) != c.shared {
			t.Errorf("%s: shared is %t (%v, %v)", name, first == second, err, failure)
		}
	}
}
