package report

import (
	"encoding/json"
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"
)

var accepted = map[string]Report{
	``:     {},
	`null`: {},
	"\uFEFF" + `{"text": "Peñón", "extra": [1]}`:                                    {Text: "Peñón"},
	`{"id": null, "reporter": "", "time": {}, "tags": "", "location": ""}`:          {},
	`{"tags": [null, "", " ", "gas"], "location": {}}`:                              {Tags: []string{"gas"}},
	`{"location": {"lat": null, "lon": null, "accuracy_m": null}}`:                  {},
	`{"location": {"lat": 29.31}}`:                                                  {},
	`{"location": {"lat": 0, "lon": 0, "accuracy_m": 5}}`:                           {},
	`{"location": {"lat": 0, "lon": -78.5, "accuracy_m": -1}}`:                      {Location: &Location{Lon: -78.5}},
	`{"location": {"lat": 29.31, "lon": -89.92, "accuracy_m": 30}, "id": "a"}`:      {ID: "a", Location: &Location{29.31, -89.92, 30}},
	`{"location": {"lat": -95.4, "lon": 29.7}, "landmark": {"name": "Mill"}}`:       {Location: &Location{Lat: -95.4, Lon: 29.7}},
	`{"place": "Elm", "here": true, "landmark": {"name": "M", "lat": 1, "lon": 2}}`: {Place: "Elm", Here: true, Landmark: &Landmark{"M", 1, 2}},
	`{"danger": true, "contact": "Ana", "photo_location": {"lat": 1, "lon": 2}}`:    {Danger: true, Contact: "Ana", PhotoLocation: &Location{Lat: 1, Lon: 2}},
	`{"reporter": "a", "corrects": 4, "corrects_id": "x", "withdraws": true}`:       {Reporter: "a", Corrects: 4, CorrectsID: "x", Withdraws: true},
	`{"time": "yesterday"}`:                         {Time: "yesterday"},
	`{"time": 1799143380}`:                          {Time: "1799143380"},
	`{"time": "` + strings.Repeat("9", 1000) + `"}`: {},
}

func TestParseTakesWhatPhonesSend(t *testing.T) {
	for input, want := range accepted {
		if got, err := Parse([]byte(input)); err != nil || !cmp.Equal(got, want) {
			t.Errorf("Parse(%q) = %+v, %v; want %+v", input, got, err, want)
		}
	}
}

func TestParseNamesWhatIsWrong(t *testing.T) {
	for input, says := range map[string]string{
		`{"text": "x"`:    "not valid JSON",
		`{} {}`:           "at byte 4",
		`[{"text": "x"}]`: "not an object",
		`{"text": 5}`:     "text has the wrong type",
		`{"tags": "gas"}`: "a list of strings",
		`{"location": {"lat": "north", "lon": 1}}`: "location.lat",
		`{"location": {"lat": 1, "lon": 1e999}}`:   "location.lon",
	} {
		if _, err := Parse([]byte(input)); err == nil || !strings.Contains(err.Error(), says) {
			t.Errorf("Parse(%q): %v; want %q", input, err, says)
		}
	}
}

func TestLimitsAreExact(t *testing.T) {
	for over := range 2 {
		text := func(n int) string { return strings.Repeat("x", n+over) }
		for name, err := range map[string]error{
			"text":     (&Report{Text: text(MaxTextBytes)}).Validate(0),
			"id":       (&Report{ID: text(MaxIDBytes)}).Validate(1),
			"reporter": (&Report{Reporter: text(MaxIDBytes)}).Validate(1),
			"tag":      (&Report{Tags: []string{text(MaxTagBytes)}}).Validate(0),
			"tags":     (&Report{Tags: slices.Repeat([]string{"x"}, MaxTags+over)}).Validate(0),
			"photos":   (&Report{}).Validate(MaxPhotos + over),
		} {
			if over == 0 && err != nil || over == 1 && !errors.Is(err, ErrTooLarge) {
				t.Errorf("%s, %d over its limit: %v", name, over, err)
			}
		}
	}
}

func TestAReportNeedsContentAndACorrectionItsOriginal(t *testing.T) {
	for _, r := range []Report{
		{ID: "a", Text: " \n", Tags: []string{""}, Location: &Location{Lat: 1, Lon: 1}},
		{Text: "x", Corrects: 4},
		{Reporter: "a", Withdraws: true},
	} {
		if err := r.Validate(0); err == nil || errors.Is(err, ErrTooLarge) {
			t.Errorf("%+v: %v", r, err)
		}
	}
}

// What Parse accepts must come through an export and a second Parse unchanged.
func FuzzParse(f *testing.F) {
	for input := range accepted {
		f.Add([]byte(input))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		first, err := Parse(data)
		if err != nil || first.Validate(1) != nil {
			return
		}
		exported, _ := json.Marshal(first)
		if second, err := Parse(exported); !errors.Is(err, ErrTooLarge) && !cmp.Equal(first, second) {
			t.Errorf("%+v became %+v, %v", first, second, err)
		}
	})
}
