package importer

import (
	"fmt"
	"strings"
	"testing"

	"pgregory.net/rapid"
)

func TestALayerThatIsPublishedAgainAddsOnlyItsNewFeatures(t *testing.T) {
	s, run := newStation(t, "p0"), 0
	rapid.Check(t, func(r *rapid.T) {
		run++
		column, withID := rapid.SampledFrom([]string{"OBJECTID", "FID", "objectid", "OBJECTID_1"}).Draw(r, "column"), rapid.Bool().Draw(r, "id")
		words, saved := rapid.SampledFrom([]string{"Fire at Heron Market", "We are trapped in the attic"}).Draw(r, "words"), 0
		for range 2 {
			first, n := rapid.SampledFrom([]int{1, 3, 301, 250_000}).Draw(r, "first"), saved+rapid.IntRange(1, 3).Draw(r, "new")
			features := make([]string, n)
			for i := range features {
				id := ""
				if withID {
					id = fmt.Sprintf(`"id":%d,`, first+i)
				}
				features[i] = fmt.Sprintf(`{"type":"Feature",%s"properties":{%q:%d,"description":%q},"geometry":{"type":"Point","coordinates":[-89.9%d,29.%03d1]}}`, id, column, first+i, words, i, run)
			}
			file := `{"type":"FeatureCollection","features":[` + strings.Join(features, ",") + "]}"
			got, err := Import(t.Context(), strings.NewReader(file), Options{To: []Cloudlet{s.Cloudlet}, Log: &strings.Builder{}})
			if want := (Counts{Rows: n, Saved: n - saved, Repeated: saved}); err != nil || got != want {
				r.Fatalf("%s gives %+v and %v, not %+v", file, got, err, want)
			}
			saved = n
		}
	})
}

func TestAHeadCountIsSavedAndACorrectedOneReachesItsCall(t *testing.T) {
	for _, file := range []string{
		"phone,message,people\n504-555-0181,We are trapped,40", "Phone,Message,Number of People\n504-555-0181,We are trapped,40.0", "text,headcount\nWe are trapped,４０",
		`{"text":"We are trapped","people":40}`, `{"producer":"p0","received":"2020-01-09T09:00:00Z","text":"We are trapped","people":40}`,
	} {
		if got, _, err := preview(t, file, Options{}); err != nil || got[0].People != 40 {
			t.Errorf("%q gives %+v, %v", file, got, err)
		}
	}
	const file = "Time,Phone,Address,Message,People\n2020-01-09 10:00,504-555-0111,12 Elm St,We are trapped,"
	s := newStation(t, "p0")
	expect(t, file+"2", printedMapping(t, file+"2", ", gives: people", ""), Counts{Saved: 1}, s)
	expect(t, file+"2", Options{}, Counts{Repeated: 1}, s)
	expect(t, file+"40", Options{}, Counts{Saved: 1}, s)
	if held := standing(t, []*station{s}); len(held) != 1 || held[0].People != 40 {
		t.Errorf("there stand %+v", held)
	}
}

func TestTheUserSaysWhetherDittoBeginsAName(t *testing.T) {
	const file = "Phone,Location,Message\n504-555-0192,905 Oak St,Tree on the fence\n504-555-0193,Ditto Landing,We are trapped"
	if _, _, err := preview(t, file, Options{}); err == nil || !strings.Contains(err.Error(), "may stand for the cell above") {
		t.Errorf("the guess gives %v", err)
	}
	for verdict, want := range map[string]string{"words": "Ditto Landing", "ditto": "905 Oak St Landing"} {
		if got, _, err := preview(t, file, printedMapping(t, file, `Landing: "?"`, "Landing: "+verdict)); err != nil || got[1].Place != want {
			t.Errorf("%s gives %+v, %v", verdict, got, err)
		}
	}
}

func TestNoLineOfJSONIsATotal(t *testing.T) {
	const rows = `{"id":"a","reporter":"r1","text":"Fire at Heron Market"}` + "\n" + `{"id":"b","reporter":"r2","text":"Road is flooded"}` + "\n"
	for _, last := range []string{`{"text":"Total 15"}`, `{"text":"Total"}`} {
		if got, _, err := preview(t, rows+last, Options{}); err != nil || len(got) != 3 {
			t.Errorf("%s gives %+v, %v", last, got, err)
		}
	}
}
