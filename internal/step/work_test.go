package step

import (
	"fmt"
	"runtime"
	"testing"
	"time"

	"crest/internal/model/ranking"
	"crest/internal/model/report"
	"crest/internal/model/rules"
	"crest/internal/step/catalog"
	"crest/internal/step/tally"
)

// oneWindow is the Source of one cloudlet, as far as samples go.
type oneWindow struct {
	Source
	Window *tally.Window
}

const noLimit = 1 << 30

func (s oneWindow) Load(at tally.Moment) (tally.Load, error) { return s.Window.Load(at), nil }
func (s oneWindow) Sizes() []uint64                          { return []uint64{s.Window.Cuts.LearnCut} }
func (s oneWindow) Cuts() []uint64                           { return []uint64{s.Window.Cuts.Cut} }

func (s oneWindow) Evidence(q tally.Query) ([][]tally.Drawn, error) {
	drawn, _ := s.Window.Sample(q, noLimit)
	return [][]tally.Drawn{drawn}, nil
}

func (s oneWindow) Latest(scheme *tally.Scheme, stride uint64, districts tally.Strides, _ Forecast) ([][]tally.Drawn, error) {
	drawn, _ := s.Window.Latest(scheme)(stride, districts, noLimit)
	return [][]tally.Drawn{drawn}, nil
}

// fires returns a window with so many reports of each of some fires, a kilometre apart. The first early come before the learning cut.
func fires(r *rules.Rules, events, each, early int) oneWindow {
	w, reader := &tally.Window{}, tally.NewReader(r)
	for event := range events {
		at := &report.Location{Lat: 29 + float64(event/40)/100, Lon: -90 + float64(event%40)/100, AccuracyM: 10}
		vote, _ := reader.Vote("p", nil, 0, &report.Report{Text: "the house is on fire", Location: at})
		for range each {
			vote.Seq, vote.Reporter = uint64(len(w.Votes)+1), uint64(len(w.Votes)+1)
			w.Votes = append(w.Votes, vote)
		}
	}
	w.Cuts = ranking.Cuts{Cut: uint64(len(w.Votes)), LearnCut: uint64(early), Earlier: make([]uint64, r.Settings.Window)}
	return oneWindow{Window: w}
}

func TestNoSampleOfAPlanOutgrowsItsCap(t *testing.T) {
	const surge = 60_000
	in := Input{Rules: rules.Default(), State: Start(), Epoch: 100, Producers: []Producer{{ID: "p"}}, Prepares: true}
	quiet, err := Learn(in, fires(in.Rules, 0, 0, 0))
	if err != nil {
		t.Fatal(err)
	}
	quiet.Plan.Denser = true
	in.State = quiet
	late, early := fires(in.Rules, 20, surge/20, 0), fires(in.Rules, 20, surge/20, surge)
	for name, c := range map[string]struct {
		source oneWindow
		take   func(*run) error
		most   int
	}{
		"after the learning cut":          {late, func(r *run) error { _, err := r.prepare(); return err }, 6000},
		"before the second Learn":         {late, func(r *run) error { _, err := r.takeLateSample(); r.addEvidence(r.latest); return err }, 6000},
		"at a cloudlet that Learn lacked": {early, (*run).follow, 46_000},
	} {
		r := newRun(in, c.source)
		if err := r.recall(); err != nil {
			t.Fatal(err)
		}
		if err := c.take(r); err != nil {
			t.Fatal(err)
		}
		var mass uint64
		for _, item := range r.evidence.items {
			mass += item.Weight
		}
		if all := c.source.Window.Load(tally.Final).Mass; len(r.evidence.items) > c.most || 10*mass < 9*all || 10*mass > 11*all {
			t.Errorf("a surge %s gives %d items, which stand for %d of %d", name, len(r.evidence.items), mass, all)
		}
	}
}

// allocations returns how many objects some work allocates, which stands for its time.
func allocations(work func()) uint64 {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	work()
	runtime.ReadMemStats(&after)
	return after.Mallocs - before.Mallocs
}

func TestManyClosingsCostLittleMoreThanOne(t *testing.T) {
	const events, each, many = 400, 4, 300
	r := rules.Default()
	r.Settings.K = events
	in, source := Input{Rules: r, State: Start(), Epoch: 100, Producers: []Producer{{ID: "p"}}}, fires(r, events, each, events*each)
	known, err := Learn(in, source)
	if err != nil || len(known.Catalog.Events) != events {
		t.Fatalf("it has learnt %d events (%v)", len(known.Catalog.Events), err)
	}
	cost := func(closings int) uint64 {
		ruled := *r
		source.Window.Cuts.Closed = map[uint64]uint64{}
		for n := range uint64(closings) {
			at, event := r.Settings.End(in.Epoch).Add(time.Second), []string{catalog.ID(n + 1).String()}
			ruled.Rulings = append(ruled.Rulings,
				rules.Ruling{Seq: 2*n + 1, At: at, FromEpoch: in.Epoch + 1, Action: rules.Rename, Events: event, Name: fmt.Sprint("Fire ", n)},
				rules.Ruling{Seq: 2*n + 2, At: at, FromEpoch: in.Epoch + 1, Action: rules.Resolve, Events: event})
			source.Window.Cuts.Closed[2*n+2] = events * each
		}
		archive := NewArchive(func(int64) ([]Scopes, error) { return nil, nil })
		return allocations(func() {
			state, err := Learn(Input{Rules: &ruled, State: known, Epoch: in.Epoch + 1, Producers: in.Producers, Archive: archive}, source)
			if err != nil || len(state.Catalog.Orders) != 2*closings {
				t.Fatalf("it has %d orders (%v)", len(state.Catalog.Orders), err)
			}
			for _, o := range state.Catalog.Orders {
				if scope, err := archive.Find(o.Scope, state.Scopes); o.Closes() && (err != nil || scope.common.Closes[0] != o.Events[0]) {
					t.Fatalf("the scope of ruling %d is %+v (%v)", o.Seq, scope, err)
				}
			}
		})
	}
	if one, all := cost(1), cost(many); all > 3*one {
		t.Errorf("one closing takes %d allocations, and %d take %d", one, many, all)
	}
}
