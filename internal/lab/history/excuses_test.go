package history

import (
	"slices"
	"testing"
)

// bringBackBeta has the partial epoch's revision bring Beta in, after a restore that took back a ranking with it.
func bringBackBeta(r *Record, announced ...Change) (lost *Reading[Ranking]) {
	revise(r, announced...)
	r.Restores = []Restore{{Backup: at(51.5), At: at(74)}}
	for i := range r.Rankings {
		again := r.Rankings[i]
		again.At = at(86)
		r.Rankings = append(r.Rankings, again)
	}
	taken := *ranked(r, partialAt)
	taken.Revision, taken.PublishedAt = 9, at(52)
	for i := range r.Rankings {
		if first := ranked(r, i); first.Edition == (Edition{firstEpoch + partialAt, 1}) {
			first.Events = first.Events[:1]
		}
	}
	for _, step := range r.Steps {
		step.At = at(86)
		r.Steps = append(r.Steps, step)
	}
	r.Rankings = append(r.Rankings, Reading[Ranking]{"h0", at(52), taken})
	return &r.Rankings[len(r.Rankings)-1]
}

func TestWhatALostRankingShowedIsNotLate(t *testing.T) {
	late := Change{Type: "late", To: []string{"E-2"}}
	for name, c := range map[string]struct {
		wrong  bool
		doctor func(*Record)
	}{
		"shown, and not announced":  {false, func(r *Record) { bringBackBeta(r) }},
		"shown, and announced":      {true, func(r *Record) { bringBackBeta(r, late) }},
		"shown at the last moment":  {false, func(r *Record) { bringBackBeta(r, late).At = at(73) }},
		"shown in an earlier epoch": {true, func(r *Record) { bringBackBeta(r).Value.Epoch-- }},
		"not shown":                 {true, func(r *Record) { bringBackBeta(r).Value.Events = nil }},
		"shown in no district": {true, func(r *Record) {
			lost := &bringBackBeta(r).Value
			r.Districts, lost.Events, lost.Districts = []District{{}}, nil, []Ranking{{}}
		}},
		"its districts were not read": {false, func(r *Record) { r.Districts, bringBackBeta(r).Value.Events = []District{{}}, nil }},
		"a kept revision has it too":  {false, func(r *Record) { bringBackBeta(r, late).Value.Epoch++ }},
		"late, and not announced":     {true, func(r *Record) { bringBackBeta(r).Value.Changes = []Change{late} }},
		"late, and announced afresh":  {false, func(r *Record) { bringBackBeta(r, late).Value.Changes = []Change{late} }},
	} {
		r := sound()
		c.doctor(r)
		j := rebuild(r)
		j.verdict.Violations = nil
		j.checkBelated()
		if found := j.verdict.Violations; len(found) > 0 != c.wrong {
			t.Errorf("%s: found %v", name, found)
		}
	}
}

func TestAnEpochBelowALostOneIsPast(t *testing.T) {
	r := sound()
	restore(r)
	ranked(r, epochs-2).Epoch += 2
	if ledger := rebuild(r).ledger; !ledger[len(ledger)-1].past {
		t.Error("it is taken for a live ranking")
	}
}

func TestNearlyRightIsWrong(t *testing.T) {
	vanish := func(r *Record) {
		show(r, "a21")
		r.Showings[0].Value.Final = false
	}
	for name, c := range map[string]struct {
		breaks Promise
		words  string
		doctor func(*Record, *Answer)
	}{
		"a stray seq is not the form's first version": {Exact, "the receipts give", func(r *Record, _ *Answer) {
			r.Reports[0].Reporter = "one more"
			for epoch, worth := range []uint64{2, 1} {
				ranked(r, epoch).Events[0].Score += worth
				ranked(r, epoch).Events[0].Reporters++
			}
			sendFormTwice(r, true, 2)
		}},
		"a photo goes for an earlier denial": {Pictured, "no longer does", func(r *Record, _ *Answer) { vanish(r); r.Reports[0].Denies = true }},
		"a photo goes for an undone mute": {Pictured, "no longer does", func(r *Record, _ *Answer) {
			vanish(r)
			r.Rulings = []Ruling{{Seq: 1, Action: Mute, Reporter: "0-0"}, {Seq: 2, Action: Undo, Undoes: 1}}
		}},
		"a handful is undercounted": {OnDemand, "the receipts give", func(r *Record, a *Answer) {
			for _, report := range r.Reports {
				if report.Scene == 2 {
					report.Reporter = "the same"
				}
			}
			a.Events[0].Score, a.Events[0].Reporters, a.Events[0].Cloudlets = 2, 1, 1
		}},
		"a box has a name that no gazetteer places": {OnDemand, "the receipts give", func(r *Record, _ *Answer) { r.Natures[2].Pinned = false }},
		"a box has a name that one places": {"", "", func(r *Record, _ *Answer) {
			r.Natures[2].Pinned, r.Gazetteers = false, []Gazetteer{{at(1), []int{2}}}
		}},
		"a box lacks a name that its ranking places": {OnDemand, "leaves out Beta", func(r *Record, a *Answer) {
			r.Natures[1].Pinned, r.Gazetteers = false, []Gazetteer{{at(1), []int{1}}}
			a.Query.Kind, a.Asked.Kind = "", ""
		}},
		"an older ID that no ranking showed loses a tie": {Exact, "leaves out Gamma", func(r *Record, _ *Answer) {
			r.Lookups = append(r.Lookups, Reading[Lookup]{"h0", at(86), Lookup{ID: "E-0", Location: &r.Scenes[2].Location}})
		}},
	} {
		t.Run(name, func(t *testing.T) {
			r, a := withAnswer()
			c.doctor(r, a)
			wantViolation(t, r, c.breaks, c.words)
		})
	}
}

// b is retired before the fifth epoch ends, and a revision of that epoch counts it.
func TestOnlyACloudletThatIsBackMayCountInAPastEpoch(t *testing.T) {
	for backAt, excused := range map[float64]bool{55: true, 200: false} {
		r := sound()
		ban(r, Retired, "b", 45, backAt)
		revise(r)
		j := rebuild(r)
		if named := slices.Contains(j.fleetOf(j.ledger[len(j.ledger)-1]), "b"); named != excused {
			t.Errorf("enrolled again at second %v, b is of the revision's fleet: %v", backAt, named)
		}
	}
}

func TestAMissedEpochFollowsOnTheNearestRankingInItsWindow(t *testing.T) {
	j := &judge{Record: &Record{Settings: Settings{Window: 4}}}
	ranking := func(epoch int64, published float64) *Ranking {
		return &Ranking{Edition: Edition{epoch, 1}, PublishedAt: at(published)}
	}
	missed := entry{Ranking: ranking(10, 50)}
	for name, c := range map[string]struct {
		lost int64
		kept []entry
		want int64
	}{
		"the epoch before":              {9, nil, 9},
		"across another missed epoch":   {8, nil, 8},
		"which was published later":     {8, []entry{{Ranking: ranking(9, 51)}}, 8},
		"but not across a kept ranking": {8, []entry{{Ranking: ranking(9, 49)}}, 9},
		"nor beyond the window":         {6, nil, 9},
	} {
		j.ledger = c.kept
		if got := j.followsOn(missed, []Reading[Ranking]{{Value: *ranking(c.lost, 20)}}); got != c.want {
			t.Errorf("%s: it follows on epoch %d", name, got)
		}
	}
}
