package cloudlet

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"crest/internal/base/entries"
	"crest/internal/cloudlet/store"
	"crest/internal/model/geo"
	"crest/internal/model/ranking"
	"crest/internal/model/report"
	"crest/internal/model/rules"
	"crest/internal/photo"
	"crest/internal/rounds"
	"crest/internal/rounds/message"
	"crest/internal/rounds/replica"
	"crest/internal/step/catalog"
	"crest/internal/step/tally"
)

// A revision of epoch 10 that is published after a split names the part. The
// count of epoch 11, from before the split, names the whole by the same ID.
func TestAnEventsReportsAreFoundOnlyUnderTheSchemeThatNamesIt(t *testing.T) {
	const whole, part entries.Digest = 1, 2
	var recent recentCounts
	count := func(epoch int64, digest entries.Digest, cut uint64) {
		scheme, err := tally.NewScheme(rules.Default(), &catalog.Catalog{}, nil)
		if err != nil {
			t.Error(err)
		}
		scheme.Digest = digest
		recent.add(epoch, scheme, &tally.Window{Cuts: ranking.Cuts{Cut: cut, Earlier: []uint64{0}}})
	}
	question := photo.Question{Epoch: 10, Scheme: part, Event: 7, Through: 5}
	count(10, whole, 5)
	count(11, whole, 6)
	if recent.find(question) != nil {
		t.Error("the whole's reports were given for the part")
	}
	time.AfterFunc(50*time.Millisecond, func() { count(11, part, 6) }) // the question has overtaken its scheme
	if _, counted := recent.Members(t.Context(), question); !counted || recent.find(question).window.Cuts.Cut != 5 {
		t.Error("the epoch's own window was not counted under a scheme that came later")
	}
	if question.Through = 4; recent.find(question) != nil {
		t.Error("a window with another cut was used")
	}
}

func TestAPastEpochIsCountedAgainFromItsBasis(t *testing.T) {
	log, err := store.Open(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	defer log.Close()
	for _, lat := range []float64{29.3, 29.3, 29.9, 29.3, 29.3} {
		if _, _, err := log.Save(t.Context(), &report.Report{Text: "Fire", Location: &report.Location{Lat: lat, Lon: -90}}, nil); err != nil {
			t.Fatal(err)
		}
	}
	fire := catalog.Event{ID: 7, Kind: "fire", Shape: []catalog.Disc{{Centre: geo.FromDegrees(29.3, -90), RadiusM: 160}}}
	scheme, err := tally.NewScheme(rules.Default(), &catalog.Catalog{Events: []catalog.Event{fire}, LastID: 7}, nil)
	if err != nil {
		t.Fatal(err)
	}
	recent := recentCounts{log: log, producer: "p0", rules: rules.Default}
	recent.add(300, scheme, &tally.Window{})
	question := photo.Question{Epoch: 10, Scheme: scheme.Digest, Event: 7, Through: 4}
	if _, counted := recent.Members(t.Context(), question); counted {
		t.Error("another epoch's count was used")
	}
	for _, basis := range []*photo.Basis{{Cuts: ranking.Cuts{Cut: 4, Earlier: []uint64{1}}, Scheme: entries.Diff(nil, scheme.Entries)}, nil} {
		question.Basis = basis // the second time, the count is remembered
		if seqs, _ := recent.Members(t.Context(), question); !slices.Equal(seqs, []uint64{4, 2}) {
			t.Errorf("the event has reports %v", seqs)
		}
	}
}

func TestAPastEpochIsListedWithTheMutesThatItHad(t *testing.T) {
	log := logOfFires(t, 29.3, 2)
	fire := catalog.Event{ID: 7, Kind: "fire", Shape: []catalog.Disc{{Centre: geo.FromDegrees(29.3, -90), RadiusM: 160}}}
	scheme, err := tally.NewScheme(rules.Default(), &catalog.Catalog{Events: []catalog.Event{fire}, LastID: 7}, nil)
	must(t, err)
	today := *rules.Default()
	today.Rulings = []rules.Ruling{{Seq: 1, Action: rules.Mute, Reporter: "0"}}
	recent := recentCounts{log: log, producer: "p0", rules: func() *rules.Rules { return &today }}
	basis := &photo.Basis{Cuts: ranking.Cuts{Cut: 2}, Scheme: entries.Diff(nil, scheme.Entries), Senders: photo.Senders{Muted: []string{"1"}}}
	if seqs, _ := recent.Members(t.Context(), photo.Question{Epoch: 10, Scheme: scheme.Digest, Event: 7, Basis: basis}); !slices.Equal(seqs, []uint64{1}) {
		t.Errorf("the event has reports %v", seqs)
	}
}

func TestAWindowIsCountedAgainUnderThePartOfALargeSchemeThatItTouches(t *testing.T) {
	var all catalog.Catalog
	for all.LastID < 1000 {
		all.LastID++
		at := geo.FromDegrees(29.3+(float64(all.LastID)-7)/100, -90)
		all.Events = append(all.Events, catalog.Event{ID: all.LastID, Kind: "fire", Shape: []catalog.Disc{{Centre: at, RadiusM: 160}}})
	}
	scheme, err := tally.NewScheme(rules.Default(), &all, nil)
	must(t, err)
	recent, schemes := recentCounts{log: logOfFires(t, 29.3, 2), producer: "p0", rules: rules.Default}, photo.SchemesOf(scheme)
	q := photo.Question{Epoch: 10, Scheme: scheme.Digest, Event: 7, Basis: &photo.Basis{Cuts: ranking.Cuts{Cut: 2}, Scheme: schemes.First()}}
	if _, counted := recent.Members(t.Context(), q); counted {
		t.Fatal("the first basis has a scheme")
	}
	q.Basis.Scheme = schemes.Second(recent.Touches(q))
	if seqs, _ := recent.Members(t.Context(), q); !slices.Equal(seqs, []uint64{2, 1}) || len(q.Basis.Scheme) > 200 {
		t.Errorf("the event has reports %v, under a scheme of %d bytes", seqs, len(q.Basis.Scheme))
	}
}

// The hub would otherwise send it the scheme, over the line that its labels are waiting for.
func TestAQuietCloudletWaitsForItsLabels(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		recent, span := recentCounts{rules: rules.Default, isQuiet: true}, replica.Span{Through: 5}
		time.AfterFunc(20*time.Second, func() {
			recent.addLabelled(rounds.Count{Count: message.Count{Epoch: 10, Scheme: 1, Span: span}, Members: message.Members{4: 7}})
		})
		if seqs, _ := recent.Members(t.Context(), photo.Question{Epoch: 10, Scheme: 1, Event: 7, Through: 5}); !slices.Equal(seqs, []uint64{4}) {
			t.Errorf("the event has reports %v", seqs)
		}
	})
}
