package events

import (
	"encoding/json"
	"maps"
	"slices"
	"testing"

	"crest/internal/model/rules"
	"crest/internal/step/catalog"
)

func TestARankedEventGetsItsIDBackAfterThousandsOfOthers(t *testing.T) {
	s := newScene(t, 1)
	s.rules().Settings.K, s.rules().Settings.Window = 200, 1
	s.say(3, "Pelican Bridge has collapsed", within(20, origin))
	was := s.want(s.rank(), "bridge", 3)[0]
	var stateBytes []int
	for i := range 3000 {
		s.say(3, "Fire at "+landmark(i)+" Market", within(20, at(int64(i%55*1000), int64(5000+i/55*1000))))
		if i%200 == 199 {
			s.rank()
			state, _ := json.Marshal(s.fold.State())
			stateBytes = append(stateBytes, len(state))
		}
	}
	if full, last := stateBytes[5], stateBytes[len(stateBytes)-1]; last > full+full/20 {
		t.Errorf("the state grows with the events that have faded: %v bytes", stateBytes)
	}
	s.rank()
	s.say(3, "Pelican Bridge has collapsed", within(20, origin))
	if e := s.want(s.rank(), "bridge", 3)[0]; e.ID != was.ID || e.FirstSeen != was.FirstSeen {
		t.Errorf("%+v has returned as %+v", was, e)
	}
}

// crowdOut stands in for a long time: it fills the catalog with later events that have faded or merged, so that the next step retires the real ones.
func (s *scene) crowdOut() {
	state := *s.fold.State()
	known := *state.Catalog
	known.Faded, known.Merged = slices.Clone(known.Faded), map[catalog.ID]catalog.ID{}
	maps.Copy(known.Merged, state.Catalog.Merged)
	for range 600 {
		known.LastID += 2
		known.Faded = append(known.Faded, catalog.Event{ID: known.LastID, Kind: "tree", FadedAt: s.epoch + 100})
		known.Merged[known.LastID-1] = known.LastID
	}
	state.Catalog = &known
	s.fold.Resume(&state)
}

func TestAReturnNeedsKindPlaceAndNameToAgree(t *testing.T) {
	for _, c := range []struct {
		text    string
		where   pins
		returns bool
	}{
		{"Fire at Heron Market", within(20, origin), true},
		{"Fire at Heron Market", unpinned, true},
		{"Fire at Herron Market", within(20, origin), true},
		{"Big fire here", within(20, origin), true},
		{"Explosion at Heron Market", within(20, origin), false},
		{"Fire at Cypress School", within(20, at(0, 70)), false},
		{"Fire at Heron Market", within(20, at(0, 2500)), false},
	} {
		for _, lull := range []int{5, 6, 20} {
			for _, late := range []bool{false, true} {
				s := newScene(t, 2)
				s.say(8, "Fire at Heron Market", within(20, origin))
				was := s.rank().Events[0]
				if s.crowdOut(); late {
					s.load(func(r *rules.Rules) { r.Places = []rules.Place{listed("Far Park", at(50_000, 0))} })
				}
				s.after(lull)
				s.late = late
				s.say(8, c.text, c.where)
				if r := s.rank(); len(r.Events) != 1 || (r.Events[0].ID == was.ID) != c.returns || len(s.reshaped()) > 0 {
					t.Errorf("%q after %d epochs, late %t, returns %t: %s, with the changes %v", c.text, lull, late, c.returns, brief(r), s.reshaped())
				}
			}
		}
	}
}
