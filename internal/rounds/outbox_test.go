package rounds

import (
	"fmt"
	"testing"

	"crest/internal/base/entries"
	"crest/internal/model/district/districttest"
	"crest/internal/model/geo"
	"crest/internal/model/ranking"
	"crest/internal/model/report"
	"crest/internal/model/rules"
	"crest/internal/rounds/bounds"
	"crest/internal/rounds/memledger"
	"crest/internal/rounds/message"
	"crest/internal/step"
	"crest/internal/step/catalog"
	"crest/internal/step/guard"
	"crest/internal/step/learn"
	"crest/internal/step/tally"
)

func TestANewLeaderSendsOnlyTheChangesSinceTheLastRanking(t *testing.T) {
	r := rules.Default()
	reader, in := tally.NewReader(r), learn.Input{Rules: r, Epoch: 1}
	for i := range 400 {
		said := report.Report{Text: fmt.Sprintf("fire at Pier %d", i%40), Location: &report.Location{Lat: 29 + float64(i%40)/37, Lon: -89}}
		in.Evidence = append(in.Evidence, learn.Evidence{Features: reader.Extractor.Extract(&said, nil), Reporter: uint64(i), Value: 1, Weight: 1})
	}
	known, _ := learn.Review(&catalog.Catalog{}, in)
	responder := NewResponder("p", NewLibrary(), r, Sets{}, nil)
	// lead is a leader that asks under each scheme in turn, and returns the size of its last question's update.
	lead := func(state *step.State, schemes ...guard.Divided) (size int) {
		ledger := memledger.New(r)
		ledger.Commit(&ranking.Step{Type: ranking.Learn}, state, nil, nil, nil)
		c := NewCoordinator(Config{Fleet: []Member{{ID: "p", Kbps: 64}}, Ledger: ledger}, benchStart)
		if err := c.Receive("p", responder.Hello(message.Hello{Log: 1}), benchStart); err != nil {
			t.Fatal(err)
		}
		for _, divided := range schemes {
			scheme, _ := tally.NewScheme(r, known, divided)
			p := c.peers[0]
			c.outbox.post(p, c.about(p, 1, r), sumsQuestion(scheme, &bounds.Request{}), benchStart)
			data := c.Outbox(benchStart)[0].Data
			got, err := responder.Receive(data)
			if err != nil || got.Task.Under.Digest != scheme.Digest {
				t.Fatalf("the cloudlet holds another scheme: %v", err)
			}
			if size = got.Task.Scheme.Update.Size(); len(data)-size > 20 {
				t.Errorf("the question has %d bytes beside its update", len(data)-size)
			}
		}
		return size
	}
	whole := lead(nil, nil)
	lead(nil, guard.Divided{2: true}) // and dies before publishing
	if changes := lead(&step.State{Catalog: known}, guard.Divided{4: true}); 10*changes > whole {
		t.Errorf("it sent %d bytes, and the whole scheme has %d", changes, whole)
	}
}

// A desk shows the IDs of that scheme, and those of any other may yet go to other events.
func TestACloudletTellsTheCommittedSchemeFromThoseThatAStepOnlyTries(t *testing.T) {
	r := rules.Default()
	withEvents := func(n catalog.ID) *step.State {
		known := &catalog.Catalog{LastID: n}
		for id := range n {
			known.Events = append(known.Events, catalog.Event{ID: id + 1, Kind: "fire", Names: []catalog.Name{{Key: fmt.Sprint("pier ", id)}}})
		}
		return &step.State{Catalog: known}
	}
	responder := NewResponder("p", NewLibrary(), r, Sets{}, nil)
	for _, turn := range []struct {
		inLedger, asked, kept catalog.ID
		isNews                bool
	}{{1, 1, 1, true}, {1, 2, 1, false}, {1, 1, 1, false}, {3, 2, 1, false}, {3, 3, 3, true}, {3, 1, 3, false}} {
		ledger := memledger.New(r)
		ledger.Commit(&ranking.Step{Type: ranking.Learn}, withEvents(turn.inLedger), nil, nil, nil)
		c := NewCoordinator(Config{Fleet: []Member{{ID: "p", Kbps: 64}}, Ledger: ledger}, benchStart)
		if err := c.Receive("p", responder.Hello(message.Hello{Log: 1}), benchStart); err != nil {
			t.Fatal(err)
		}
		asked, _ := withEvents(turn.asked).Scheme(r)
		c.outbox.post(c.peers[0], c.about(c.peers[0], 1, r), sumsQuestion(asked, &bounds.Request{}), benchStart)
		got, err := responder.Receive(c.Outbox(benchStart)[0].Data)
		if err != nil {
			t.Fatal(err)
		}
		if kept, _ := withEvents(turn.kept).Scheme(r); responder.Sets().Committed.Digest() != kept.Digest || (got.Task.Committed != nil) != turn.isNews {
			t.Errorf("%+v: it keeps another scheme, or is told of it out of turn", turn)
		}
	}
}

// A frame has every site, so sending it whole to every cloudlet takes bytes that grow with the square of the fleet.
func TestACloudletThatWasSetUpWithoutDistrictsIsNotSentTheFleetsSites(t *testing.T) {
	withSites := func(sites int) *rules.Rules {
		r := rules.Default()
		r.Districts, r.DistrictK, r.Sites = districttest.Strips(4, 29, -90, 0.5, 0.1), 10, map[string]geo.Point{}
		for i := range sites {
			r.Sites[fmt.Sprint("p", i)] = geo.FromDegrees(29+float64(i*i%499)/1000, -90+float64(i%397)/1000)
		}
		return r
	}
	first, later := withSites(2000), withSites(2001)
	for name, c := range map[string]struct {
		setUp      *rules.Rules
		laterSteps int
	}{
		"at the start":                  {first, 0},
		"switched on after many epochs": {first, 2 * keptSets},
		"enrolled later":                {later, 0},
	} {
		o := newOutbox([]*rules.Rules{first, later})
		for i := range c.laterSteps {
			scheme := entries.Set{fmt.Sprint(i)}
			o.sets.Add(scheme.Digest(), scheme)
		}
		held, wanted := c.setUp.WithoutDistricts().Frame(), o.frameOf(later)
		update := o.place(&shelf{digests: [message.Slots]entries.Digest{held.Digest()}}, wanted.digest, wanted.set, 1).Update
		if got, err := update.Apply(held); err != nil || got.Digest() != wanted.digest || update.Size() > 100 {
			t.Errorf("%s: an update of %d bytes gives another frame, or is too long: %v", name, update.Size(), err)
		}
	}
}
