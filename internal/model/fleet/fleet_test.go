package fleet

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"
)

func read(t *testing.T, text string) (*Fleet, error) {
	t.Helper()
	path := filepath.Join(t.TempDir(), "fleet.json")
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	return Read(path)
}

func TestReadAndBudget(t *testing.T) {
	f, err := read(t, "\ufeff"+`{"note": "x", "producers": [
		{"id": "p1", "lat": 29.3, "lon": -89.9, "kbps": 64, "colour": "red", "budget_bytes": null},
		{"id": "shelter-2.a", "kbps": 512, "budget_bytes": 12000.0, "daily_bytes": 2e6, "budget": 1}]}`)
	if err != nil {
		t.Fatal(err)
	}
	if got := f.Producers[0].Budget(5 * time.Minute); got != 1_920_000 {
		t.Errorf("the default budget is %d, not 80%% of 2,400,000", got)
	}
	if got := f.Producers[1].Budget(5 * time.Minute); got != 12_000 {
		t.Errorf("the declared budget became %d", got)
	}
	if got := f.Producers[1].DailyBytes; got != 2_000_000 {
		t.Errorf("the daily cap became %d", got)
	}
	if !slices.Equal(f.Ignored, []string{"budget", "colour"}) {
		t.Errorf("the ignored fields are %q", f.Ignored)
	}
}

func TestASiteCanLieOnTheEquatorOrTheMeridian(t *testing.T) {
	f, err := read(t, `{"producers": [{"id": "a", "kbps": 64, "lat": 0, "lon": 32.5}, {"id": "b", "kbps": 64, "lat": 5.6, "lon": 0}]}`)
	if err != nil || f.Producers[0].Lon != 32.5 || f.Producers[1].Lat != 5.6 {
		t.Errorf("got %+v, %v", f, err)
	}
}

func TestBadFleetsAreExplained(t *testing.T) {
	for producers, want := range map[string]string{
		``:                                 "no cloudlets",
		`{`:                                "a fleet looks like",
		"\n" + `{"id": "a", "kbps": "64"}`: `fleet.json:2: "kbps" cannot be a JSON string; give a number`,
		`{"id": "a", "kbps": 64, "budget_bytes": 0.8}`: "at least 12000",
		`null`:                       `"id" must be`,
		`{"id": "../x", "kbps": 64}`: `"id" must be`,
		`{"id": "-x", "kbps": 64}`:   `"id" must be`,
		`{"id": "a", "kbps": 64}, {"id": "A", "kbps": 64}`: `producer 2 ("A"): duplicate of the id of producer 1`,
		`{"id": "a", "kbps": 64, "lat": 91}`:               "not on earth",
		`{"id": "a", "kbps": 64, "lat": 29}`:               "only one",
		`{"id": "a"}`:                                      `"kbps" is 0`,
		`{"id": "a", "kbps": 1e300}`:                       `"kbps" is 1e+300`,
		`{"id": "a", "kbps": 64, "budget_bytes": 11999}`:   "at least 12000",
		`{"id": "a", "kbps": 64, "budget_bytes": -1}`:      "at least 12000",
		`{"id": "a", "kbps": 64, "daily_bytes": 99999}`:    "at least 100000",
		`{"id": "a", "kbps": 64, "loss": 2}`:               "a fraction",
		`{"id": "a", "kbps": 64, "rtt_ms": -1}`:            "negative",

		`{"id": "a", "kbps": 64, "uplink": "t"}`:                                               `there is no uplink "t"`,
		`{"id": "a", "kbps": 64}], "uplinks": [{"id": "t"}`:                                    `uplink 1 ("t"): "kbps" is 0`,
		`{"id": "a", "kbps": 64}], "uplinks": [{"id": "t", "kbps": 1}, {"id": "t", "kbps": 1}`: "another uplink has that id",
		`{"id": "a", "kbps": 64}], "hub_line": {"in_kbps": 9}, "uplinks": [`:                   `"hub_line" needs`,
	} {
		if _, err := read(t, `{"producers": [`+producers+`]}`); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want %q", producers, err, want)
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add([]byte(`{"producers": [{"id": "p1", "lat": 29.3, "lon": -89.9, "kbps": 64, "budget_bytes": 12000}]}`))
	f.Fuzz(func(t *testing.T, data []byte) {
		fleet, err := parse("fleet.json", data)
		if err != nil {
			return
		}
		for _, p := range fleet.Producers {
			if filepath.Base(p.ID) != p.ID || !filepath.IsLocal(p.ID) || p.Budget(24*time.Hour) < 0 {
				t.Errorf("accepted %+v", p)
			}
		}
	})
}
