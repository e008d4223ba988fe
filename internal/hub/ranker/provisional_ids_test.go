package ranker

import (
	"slices"
	"testing"

	"crest/internal/hub/ledger/ledgertest"
	"crest/internal/model/district/districttest"
	"crest/internal/model/geo"
	"crest/internal/model/homeward"
	"crest/internal/model/ranking"
	"crest/internal/model/report"
	"crest/internal/model/rules"
	"crest/internal/rounds"
	"crest/internal/step"
	"crest/internal/step/catalog"
	"crest/internal/step/learn"
	"crest/internal/step/tally"
)

func TestARevisionLeadsAProvisionalIDToTheIDThatItsEventHasNow(t *testing.T) {
	const epoch = 100
	r := rules.Default()
	r.Districts, r.DistrictK = districttest.Strips(1, 28, -90, 3, 2), 10
	reader, in := tally.NewReader(r), learn.Input{Rules: r, Epoch: epoch}
	for i := range 20 {
		said := report.Report{Text: "A house is on fire", Location: &report.Location{Lat: 29 + float64(i%2), Lon: -89, AccuracyM: 10}}
		in.Evidence = append(in.Evidence, learn.Evidence{Features: reader.Extractor.Extract(&said, nil), Reporter: uint64(i), Value: 1, Weight: 1})
	}
	then, _ := learn.Review(&catalog.Catalog{}, in)
	l := ledgertest.Open(t, t.TempDir())
	shown := homeward.Event{ID: "P-3TFEI841-3", Title: "Fire", Kind: "fire", At: new(geo.FromDegrees(29, -89)), Cloudlet: "p0", Epoch: epoch}
	if err := l.AddProvisional([]homeward.Event{shown}, ledgertest.During(epoch)); err != nil {
		t.Fatal(err)
	}
	leadsTo := func(now *catalog.Catalog) catalog.ID {
		p := &rounds.Proposal{
			Step:  ranking.Step{Epoch: epoch, Revision: 2, Producers: []ranking.StepProducer{{ID: "p0"}}},
			State: &step.State{Epoch: epoch + 5, Catalog: now}, Snapshot: &step.Snapshot{Epoch: epoch, Catalog: then}, Rules: r,
			Ranking: ranking.Ranking{Districts: []ranking.District{{ID: "d0"}}},
		}
		(&Ranker{ledger: l}).announceProvisional(p)
		if len(p.Ranking.Changes) != 1 || len(p.Ranking.Districts[0].Changes) != 1 {
			t.Fatalf("the ranking is %+v", p.Ranking)
		}
		to, _ := catalog.ParseID(p.Ranking.Changes[0].To[0])
		return to
	}
	own := leadsTo(then)
	other := then.Events[slices.IndexFunc(then.Events, func(e catalog.Event) bool { return e.ID != own })].ID
	merged := *then
	merged.Orders = []catalog.Order{{Seq: 1, Action: rules.Merge, Events: []catalog.ID{other, own}}}
	if to := leadsTo(&merged); to != other {
		t.Errorf("it leads to %s, and %s has been merged into %s", to, own, other)
	}

	// A Learn has undone that merge, and no ranking has said so yet.
	split := ranking.Change{Type: ranking.Split, From: []string{other.String()}, To: []string{other.String(), own.String()}}
	p := &rounds.Proposal{
		Step:  ranking.Step{Epoch: epoch, Revision: 2, Producers: []ranking.StepProducer{{ID: "p0"}}},
		State: &step.State{Epoch: epoch + 5, Catalog: then, Pending: []ranking.Change{split}}, Snapshot: &step.Snapshot{Epoch: epoch, Catalog: then}, Rules: r,
	}
	(&Ranker{ledger: l}).announceProvisional(p)
	if len(p.Ranking.Changes) > 0 {
		t.Fatalf("it says %+v before the split that brings %s back", p.Ranking.Changes, own)
	}
	for now, want := range map[*catalog.Catalog]catalog.ID{then: own, &merged: other} {
		next := &rounds.Proposal{Step: ranking.Step{Epoch: epoch + 600}, State: new(*p.State), Snapshot: &step.Snapshot{Catalog: now}, Rules: r}
		next.State.Pending, next.State.Catalog, next.Ranking.Changes = nil, now, []ranking.Change{split}
		(&Ranker{ledger: l}).announceProvisional(next)
		if said := next.Ranking.Changes; len(said) != 2 || !slices.Equal(said[1].From, []string{shown.ID, want.String()}) || next.State.Joins(shown.ID) {
			t.Errorf("the ranking with the split says %+v", said)
		}
	}
	p.Step.Joined = nil
	if (&Ranker{ledger: l}).announceProvisional(p); len(p.State.Joining) != 1 {
		t.Errorf("after another revision, these wait: %+v", p.State.Joining)
	}
}
