package learn

import (
	"slices"
	"testing"

	"crest/internal/step/catalog"
	"crest/internal/step/trail"
)

// rankedWorld is a world whose reports a ranking has counted.
type rankedWorld struct {
	*world
	trail trail.Trail
}

// ranked reviews the crowds, and ranks every event.
func ranked(t *testing.T, seed uint64, crowds ...crowd) *rankedWorld {
	w := &rankedWorld{world: newWorld(t, seed)}
	w.tell(crowds...).wantReview()
	for i, id := range w.labels() {
		e := &w.evidence[i]
		if e.Seq = uint64(i + 1); id != 0 {
			w.trail = append(w.trail, trail.Report{Key: e.Key(""), Event: id, Features: &e.Features, Reading: trail.Reading{Site: e.Site}})
		}
	}
	return w
}

func (w *rankedWorld) input() Input {
	in := w.world.input()
	in.Trail = w.trail
	return in
}

// reviewInto is a review that makes of each live event whatever change says, or fades it.
func (w *rankedWorld) reviewInto(change func(catalog.Event) *catalog.Event) {
	w.epoch++
	d, s := newDraft(w.catalog, w.input()), findGroups(w.input(), fitMixture)
	priors := d.findPriors(s)
	for _, p := range priors {
		p.next = change(p.Event)
	}
	d.commit(s, priors, d.newBars(s, priors))
	if w.catalog = d.finish(); len(d.changes) > 0 {
		w.t.Fatalf("announced %v", d.changes)
	}
}

// However an event comes to lose its reports to no event, a later step gives them no other ID.
func TestLostReportsAreStillTheirEvents(t *testing.T) {
	elsewhere := func(e catalog.Event) *catalog.Event {
		e.Names, e.Shape = nil, []catalog.Disc{{Centre: *at(5000, 0), RadiusM: 150}}
		return &e
	}
	for name, later := range map[string]func(*rankedWorld){
		"Grow":   func(w *rankedWorld) { w.catalog = Grow(w.catalog, w.input()) },
		"Review": func(w *rankedWorld) { w.catalog, _ = Review(w.catalog, w.input()) },
	} {
		t.Run(name, func(t *testing.T) {
			w := ranked(t, 5, fire("a", 30, "fire at Cypress School", 0))
			w.reviewInto(elsewhere)
			w.reviewInto(elsewhere)
			later(w)
			w.wantIDs(ids{"a": 1})
		})
	}
}

func TestANeighbourTakesNoReportsOfAnEventThatHasJustFaded(t *testing.T) {
	w := ranked(t, 6, fire("a", 40, "fire at Cypress School", 0), fire("b", 8, "fire at Heron Market", 900))
	w.reviewInto(func(e catalog.Event) *catalog.Event { return map[catalog.ID]*catalog.Event{1: &e}[e.ID] })

	w.epoch++
	d, s := newDraft(w.catalog, w.input()), findGroups(w.input(), fitMixture)
	priors := d.findPriors(s)
	wider := priors[0].Event
	wider.Shape, wider.Names = []catalog.Disc{{Centre: *at(450, 0), RadiusM: 900}}, append(priors[1].Names, wider.Names...)
	priors[0].next = &wider
	d.commit(s, priors, d.newBars(s, priors))
	if w.catalog = d.finish(); len(d.changes) == 0 && w.labels()[40] == 1 {
		t.Error("E-1 has the reports of E-2, unannounced")
	}
}

// The ranking that announces a merge must show it, however small the part is beside the whole.
func TestGrowLeavesMergedReportsWhereTheyWereAnnounced(t *testing.T) {
	w := ranked(t, 7, fire("a", 200, "fire at Cypress School", 0), fire("b", 12, "fire at Heron Market", 900), fire("c", 30, "fire at Finch Wharf", 9000))
	commit := func(growOnly bool, change func(d *draft, a, b, c *prior)) {
		d, s := newDraft(w.catalog, w.input()), findGroups(w.input(), fitMixture)
		d.growOnly = growOnly
		priors := d.findPriors(s)
		for _, p := range priors {
			p.next = &p.Event
		}
		change(d, priors[0], priors[len(priors)-1], priors[1])
		d.commit(s, priors, d.newBars(s, priors))
		w.catalog = d.finish()
	}
	b := *w.catalog.Find(3)
	commit(false, func(d *draft, a, b, _ *prior) { d.merge(a, b) })
	commit(true, func(_ *draft, _, _, c *prior) {
		c.next = new(c.Event)
		c.next.Absorb(&b)
		c.next.LogScore = catalog.MaxLogScore
	})
	if id := w.labels()[200]; id != 1 {
		t.Errorf("the reports of E-3, which merged into E-1, are under %v", id)
	}
}

// The trail speaks for reports that no sample holds, as when they are old or their cloudlet is cut.
func TestANeighbourTakesNoUnsampledReports(t *testing.T) {
	w := ranked(t, 8, fire("a", 40, "fire at Cypress School", 0), fire("b", 8, "fire at Heron Market", 900))
	all := w.evidence
	w.evidence = all[:40]
	w.reviewInto(func(e catalog.Event) *catalog.Event {
		if e.ID == 2 {
			return nil
		}
		e.Shape = []catalog.Disc{{Centre: *at(450, 0), RadiusM: 900}}
		return &e
	})
	w.evidence = all
	w.wantIDs(ids{"a": 1, "b": 2})
}

// A ranking without the cloudlet would show all of the event under its neighbour's ID.
func TestAMissingCloudletsReportsDiluteNoMove(t *testing.T) {
	w := ranked(t, 6, fire("a", 40, "fire at Cypress School", 0), fire("b", 32, "fire at Heron Market", 900))
	w.catalog.Events[1].Witnesses, w.evidence = map[string]int64{"missing": 26, "": 6}, w.evidence[:46]
	in := w.input()
	in.Absent = []string{"missing"}
	d, s := newDraft(w.catalog, in), findGroups(in, fitMixture)
	priors := d.findPriors(s)
	a, b := priors[0], priors[1]
	if got := d.transfersTo(a, s.items, map[*prior][]*item{a: s.items, b: d.recalled}); len(got) != 1 || got[0].from != b {
		t.Errorf("taking all of %v that can be heard makes %d transfers", b.ID, len(got))
	}
}

// A cloudlet that has lost its log gives the same seqs again, and a report without a sender has nothing else to be known by.
func TestAReportInThePlaceOfALostOneHasNotMoved(t *testing.T) {
	w := ranked(t, 8, fire("a", 40, "fire at Cypress School", 0))
	for i := range w.trail {
		w.trail[i].Features, w.trail[i].Shown = new(*w.trail[i].Features), true
	}
	earlier := slices.Clone(w.evidence)
	w.tell(fire("b", 4, "fire at Heron Market", 9000))
	for i := range w.evidence {
		w.evidence[i].Seq, w.evidence[i].Reporter = earlier[i].Seq, earlier[i].Reporter
	}
	w.evidence = append(w.evidence, earlier[4:]...)
	w.epoch++
	next, changes := Review(w.catalog, w.input())
	if len(next.Events) != 2 || len(changes) > 0 {
		t.Errorf("it has %d events, and announces %v", len(next.Events), changes)
	}
}
