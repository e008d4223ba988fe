package step

import (
	"testing"

	"crest/internal/model/ranking"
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

// A commander undoes a merge while neither part is on the board. The part that comes back first needs no second announcement.
func TestASplitIsNotAnnouncedAgainUnlessItsEventWasRankedSince(t *testing.T) {
	split := []ranking.Change{{Type: ranking.Split, From: []string{"E-1"}, To: []string{"E-1", "E-2"}}}
	for _, wasRanked := range []bool{false, true} {
		r := run{k: 25, scheme: &tally.Scheme{Events: []catalog.ViewEvent{{ID: 1}}}, catalog: &catalog.Catalog{}}
		r.Rules, r.Epoch, r.State = rules.Default(), 99, &State{}
		if wasRanked {
			r.shown = []Scored{{Members: tally.ByKind{{Reports: 24}}}}
		}
		r.State.Leads = r.leadsAfter(split)
		r.Epoch, r.shown, r.trail = 100, nil, trail.Trail{{Event: 1, From: 96}}
		r.moved.Moves = tally.Moves{{From: 1, To: 2}: 24}
		if owed := r.announceMoves(nil); len(owed) > 0 != wasRanked {
			t.Errorf("ranked since the split: %v; announced %+v", wasRanked, owed)
		}
	}
}
