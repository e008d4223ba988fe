package central

import (
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"strings"
	"testing"
)

var conversations = flag.String("conversations", "", "a `file` of conversations to score, in the format of step/feature/testdata/held-out.txt")

// ranksAfter reports whether an event is ranked after one sender's messages, which all have one pin.
func ranksAfter(t *testing.T, texts ...string) (ranked bool) {
	t.Helper()
	var lines []string
	for i, text := range texts {
		line, err := json.Marshal(map[string]any{
			"producer": "p1", "id": fmt.Sprint(i), "reporter": "ana", "received": fmt.Sprintf("2027-01-05T10:0%d:00Z", i),
			"text": strings.TrimSpace(text), "location": map[string]float64{"lat": 29.3, "lon": -89.9},
		})
		if err != nil {
			t.Fatal(err)
		}
		lines = append(lines, string(line)+"\n")
	}
	err := Rank(fileOf(lines...), rulesOf(t, "2"), nil, func(o *Outcome) error {
		ranked = len(o.Ranking.Events) > 0
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	return ranked
}

// The reader's own tests ask only whether one text ends another. A ranking must also find both to be of one event.
func TestStandingTroublesStayRankedAndAllClearsAreHeard(t *testing.T) {
	path := *conversations
	if path == "" {
		path = "../../step/feature/testdata/held-out.txt"
	}
	data, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	label, ended, all := "", map[string]int{}, map[string]int{}
	for row := range strings.Lines(string(data)) {
		first, second, isPair := strings.Cut(strings.TrimSpace(row), "|")
		switch {
		case strings.HasPrefix(row, "= "):
			label = strings.TrimSpace(row[2:])
		case !isPair || strings.HasPrefix(row, "#"):
		case label != "stands" && label != "ends":
			t.Fatalf(`%q is under neither "= stands" nor "= ends"`, row)
		case !ranksAfter(t, first):
			t.Logf("left out, as no vote: %s", first)
		default:
			ends := !ranksAfter(t, first, second)
			if all[label]++; ends {
				ended[label]++
			}
			if ends != (label == "ends") {
				t.Logf("missed, %s: %s|%s", label, first, second)
			}
		}
	}
	t.Logf("%d of %d standing troubles are ended, and %d of %d all-clears are heard", ended["stands"], all["stands"], ended["ends"], all["ends"])
	if 50*ended["stands"] > all["stands"] || 5*ended["ends"] < 4*all["ends"] {
		t.Error("want at most 2% ended, and at least 80% heard")
	}
}
