package learn

import "testing"

// A bundle whose statements have all moved stays in its labels' lists, with its old counts and no venue.
func TestAnEmptiedBundleIsNoSceneOfItsName(t *testing.T) {
	name := new(label)
	name.places.total = 3
	scene := func(venues ...venue) *bundle {
		b := &bundle{summary: summary{venues: venues, witnesses: 2}}
		b.labels.add(name)
		name.bundles = append(name.bundles, bearer{bundle: b})
		return b
	}
	home := scene(venue{})
	scene(venue{})
	if scene(); isCommonAround(home, name) {
		t.Error("one other scene makes the name common")
	}
	if scene(venue{}); !isCommonAround(home, name) {
		t.Error("two other scenes do not make the name common")
	}
}
