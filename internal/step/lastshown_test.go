package step

import (
	"testing"

	"crest/internal/model/rules"
	"crest/internal/step/catalog"
	"crest/internal/step/tally"
	"crest/internal/step/trail"
)

func TestAMoveOfWhatAnUnrankedEventLastShowedIsAnnounced(t *testing.T) {
	var r run
	r.Rules, r.Epoch = rules.Default(), 100
	oldest := r.Epoch - int64(r.Rules.Settings.Window) + 1
	for name, c := range map[string]struct {
		shown trail.Trail
		want  bool
	}{
		"ranked only in the window's first epoch": {trail.Trail{{Event: 1, From: oldest}}, true},
		"ranked until now":                        {trail.Trail{{Event: 1, From: oldest}, {Event: 1, From: r.Epoch - 1}}, false},
		"announced since it was counted":          {trail.Trail{{Event: 1, From: oldest, Led: []catalog.ID{2}}}, false},
		"never shown":                             {nil, false},
	} {
		if got := r.takesLastShown(tally.Move{From: 1, To: 2}, 4, 23, c.shown); got != c.want {
			t.Errorf("%s: 4 of 23 reports are announced: %v", name, got)
		}
	}
}
