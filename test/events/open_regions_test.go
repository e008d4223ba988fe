package events

import (
	"testing"

	"crest/internal/base/knownbug"
	"crest/internal/model/geo"
)

func TestAnEventThatIsPinnedOnlyFromHomesIsOneRow(t *testing.T) {
	t.Parallel()
	s := sceneWithSites(t, gridAroundOrigin(3000)[:100])
	for _, id := range s.ids {
		s.sayAt(id, 3, "Pelican Bridge has collapsed", within(1500, s.rules().Sites[id]))
	}
	r := s.after(2)
	knownbug.Always(t, "home-pins-split-an-event", wrongIf(len(r.Events) != 1, r))
}

// Evacuees who tell of the first fire from a far shelter send the same reports.
func TestUnpinnedReportsOfAFarNamesakeKeepTheirOwnRow(t *testing.T) {
	t.Parallel()
	s := sceneWithSites(t, []geo.Point{at(-2000, -2000), at(300_000, 0)})
	s.sayAt("p0", 40, "Fire at the Dollar General", within(40, origin))
	s.sayAt("p1", 5, "Fire at the Dollar General", unpinned)
	r := s.after(2)
	knownbug.Always(t, "unpinned-namesake-joins", wrongIf(len(r.Events) != 2, r))
}
