package step

import (
	"testing"

	"crest/internal/model/ranking"
	"crest/internal/model/rules"
	"crest/internal/step/catalog"
	"crest/internal/step/tally"
)

func TestWhichMovesAreAnnounced(t *testing.T) {
	split := func(from string, to ...string) ranking.Change {
		return ranking.Change{Type: ranking.Split, From: []string{from}, To: to}
	}
	for name, c := range map[string]struct {
		// E-1 keeps some reports, and others move to E-3, which has its own too.
		kept, moved, own uint64
		faded            bool
		told             []ranking.Change
		want             ranking.ChangeType
	}{
		"a border shifts":            {kept: 30, moved: 5, own: 20},
		"a quarter moves":            {kept: 30, moved: 10, own: 90, want: ranking.Split},
		"what is left moves":         {moved: 4, own: 90, faded: true, want: ranking.Merge},
		"a row is made of another":   {kept: 90, moved: 5, want: ranking.Split},
		"a lone report changes ID":   {moved: 1, own: 9, want: ranking.Split},
		"announced in two steps":     {moved: 9, told: []ranking.Change{split("E-1", "E-1", "E-2"), split("E-2", "E-2", "E-3")}},
		"announced in a wrong order": {moved: 9, told: []ranking.Change{split("E-2", "E-2", "E-3"), split("E-1", "E-1", "E-2")}, want: ranking.Split},
	} {
		state := &State{Catalog: &catalog.Catalog{Events: []catalog.Event{{ID: 1}, {ID: 3}}, LastID: 3}, Ranked: map[catalog.ID]uint64{1: 1}}
		if c.faded {
			state.Catalog.Events, state.Catalog.Faded, state.Ranked = []catalog.Event{{ID: 2}, {ID: 3}}, []catalog.Event{{ID: 1, FadedAt: 1}}, nil
		}
		r := newRun(Input{Rules: rules.Default(), State: state, Epoch: 2}, nil)
		if err := r.rebuildScheme(); err != nil {
			t.Fatal(err)
		}
		r.top = Top{All: tally.Load{Reports: 2 * smallLoad}, Events: []Scored{
			{Index: 0, Members: tally.ByKind{{Reports: c.kept}}}, {Index: 1, Members: tally.ByKind{{Reports: c.moved + c.own}}},
		}}
		r.shown, r.moved.Moves = r.top.Events, tally.Moves{{From: 1, To: 3}: c.moved}
		var got ranking.ChangeType
		for _, change := range r.announceMoves(c.told) {
			got += change.Type
		}
		if got != c.want {
			t.Errorf("%s: announced %q, want %q", name, got, c.want)
		}
	}
}

// E-1 once had 160 reporters, and now ranks below a row of 30 reports.
func TestAMoveIsJudgedByWhatAnUnrankedEventCanStillHave(t *testing.T) {
	for moved, want := range map[uint64]int{5: 0, 20: 1} {
		state := &State{Catalog: &catalog.Catalog{Events: []catalog.Event{{ID: 1}, {ID: 2}, {ID: 3}}, LastID: 3}, Reporters: map[catalog.ID]uint64{1: 160}}
		r := newRun(Input{Rules: rules.Default(), State: state, Epoch: 2}, nil)
		if err := r.rebuildScheme(); err != nil {
			t.Fatal(err)
		}
		r.k, r.top = 2, Top{All: tally.Load{Reports: 2 * smallLoad}, Events: []Scored{
			{Index: 1, Sum: tally.Sum{Score: 280}, Members: tally.ByKind{{Reports: 70}}},
			{Index: 2, Sum: tally.Sum{Score: 120}, Members: tally.ByKind{{Reports: 30}}},
		}}
		r.shown, r.moved.Moves = r.top.Events, tally.Moves{{From: 1, To: 2}: moved}
		if got := r.announceMoves(nil); len(got) != want {
			t.Errorf("a move of %d reports is announced as %+v", moved, got)
		}
	}
}
