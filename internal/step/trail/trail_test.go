package trail

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"crest/internal/model/geo"
	"crest/internal/model/report"
	"crest/internal/model/rules"
	"crest/internal/step/catalog"
	"crest/internal/step/feature"
)

func TestThinningSparesLightEvents(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var trail Trail
	for event, n := range []int{5, 40, 700, 3000} {
		for range n {
			trail = append(trail, Report{Key: Key(random.Uint32()), Event: catalog.ID(event)})
		}
	}
	kept := make([]int, 4)
	for _, r := range trail.Thinned(245, 0) {
		kept[r.Event]++
	}
	if want := []int{5, 40, 100, 100}; !slices.Equal(kept, want) {
		t.Errorf("kept %v, want %v", kept, want)
	}
}

func someReports(v *rules.Vocabulary) (trail Trail) {
	site := geo.FromDegrees(29.3, -89.9)
	for i, text := range []string{"Pelican Bridge is down", "fire at 12 Cypress Street", "help"} {
		by := Reading{Site: []*geo.Point{&site, nil}[i%2], Vocabulary: VersionOf(v.Version)}
		f := feature.ExtractorOf(v).Extract(&report.Report{Text: text, Location: &report.Location{Lat: 29.31, Lon: -89.95}}, by.Site)
		trail = append(trail, Report{Key: KeyOf("p", uint64(i), 7), Event: 3, Led: []catalog.ID{5}, Shown: i > 0, From: 100 - int64(i), Features: &f, Reading: by})
	}
	return trail
}

func TestPackedReportsKeepTheirEventsUnderOtherWords(t *testing.T) {
	r, other := rules.Default(), *rules.Default()
	other.Places = []rules.Place{{Name: "Finch Wharf", At: geo.FromDegrees(29, -90)}}
	want := someReports(r.Vocabulary())

	unread, err := want.Pack(r.Vocabulary()).Unpack(other.Vocabulary(), 99)
	if err != nil || len(unread) != 2 || unread[0].Features != nil || unread[0].Event != 3 {
		t.Fatalf("under other words: %+v, %v", unread, err)
	}
	got, err := unread.Pack(other.Vocabulary()).Unpack(r.Vocabulary(), 0)
	for i := range got {
		got[i].code = nil
	}
	if err != nil || !reflect.DeepEqual(got, want[:2]) {
		t.Errorf("got %+v, %v, want %+v", got, err, want[:2])
	}
}

func FuzzUnpack(f *testing.F) {
	v := rules.Default().Vocabulary()
	f.Add([]byte(someReports(v).Pack(v)))
	f.Fuzz(func(t *testing.T, data []byte) {
		if trail, err := Packed(data).Unpack(v, 0); err == nil {
			if again, err := trail.Pack(v).Unpack(v, 0); err != nil || len(again) != len(trail) {
				t.Errorf("%d reports came back as %d: %v", len(trail), len(again), err)
			}
		}
	})
}
