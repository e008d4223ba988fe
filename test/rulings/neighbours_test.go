package rulings

import (
	"testing"

	"crest/internal/model/geo"
	"crest/internal/model/rules"
)

func TestClosedReportsCountForNoNeighbourThatGrows(t *testing.T) {
	bridge := crowd{name: "bridge", people: 30, text: "The bridge has collapsed", spreadM: 20}
	leak := crowd{name: "leak", people: 30, text: "Gas leak at Solmamer Warehouse", spreadM: 20}
	eachClosing(t, func(t *testing.T, action rules.Action) {
		for _, c := range []struct {
			closed crowd
			eastM  int64
			text   string
		}{{bridge, 5000, bridge.text}, {leak, 400, "Strong smell of gas here"}} {
			s, unpinned, other := newStory(t, 12), c.closed.named("unpinned", 15), c.closed.named("other", 3)
			s.rules.Sites = map[string]geo.Point{"p0": origin.Move(2000, 2000)}
			unpinned.spreadM, other.eastM, other.text = 0, c.eastM, c.text
			s.tell(c.closed, unpinned, other).next()
			s.next().want(rows{"E-1": 45, "E-2": 3})
			closing := s.rule(action, "E-1")
			s.next().want(rows{"E-2": 3})
			other.text = c.closed.text
			s.tell(other.named("more", 100))
			for range 3 {
				s.next().want(rows{"E-2": 103})
			}
			s.undo(closing)
			if got := s.next().rows(); got["E-1"]+got["E-2"] != 148 {
				t.Errorf("after the undo it ranks %v", got)
			}
		}
	})
}
