package outage

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// counts lists each event's kind and reporters, and any who dispute it.
func (p published) counts() string {
	var events []string
	for _, e := range p.Events {
		events = append(events, fmt.Sprint(e.Kind, " ", e.Reporters))
		if e.Disputed > 0 {
			events[len(events)-1] += fmt.Sprint(" against ", e.Disputed)
		}
	}
	return strings.Join(events, ", ")
}

func (r *rig) wantCounts(want string) {
	r.Helper()
	if got := r.settled().counts(); got != want {
		r.Fatalf("the events are %q, want %q", got, want)
	}
}

func TestOnlyReportsOfTroubleMakeEvents(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		file string
		want string
	}{
		"denials":               {"denials", "fire 2"},
		"the rescued":           {"rescued", "fire 8"},
		"a denied breach":       {"denial", ""},
		"all-clears":            {"allclear", ""},
		"offers":                {"offers", ""},
		"a phone that died":     {"phone-died", "chemical 1"},
		"a generator that died": {"generator-died", "power 1"},
	} {
		t.Run(name, func(t *testing.T) {
			r := start(t, plan{places: "testdata/places.csv"})
			r.replay("testdata/reading/" + c.file + ".jsonl")
			r.wantCounts(c.want)
		})
	}
}

func TestARumourOfQuestionsAndDenialsIsNoEvent(t *testing.T) {
	r := start(t, plan{places: "testdata/places.csv"})
	r.tell(near, scene{text: "is it true the Bayou Noir Levee broke?"}, 10)
	r.tell(far, scene{text: "Bayou Noir Levee has NOT broken"}, 10)
	r.wantCounts("")
	believers := r.tell(third, scene{text: "Bayou Noir Levee just broke"}, 3)
	r.wantCounts("levee 3 against 10")
	r.send(third, scene{text: "I was wrong, Bayou Noir Levee is fine"}, believers[0], false)
	r.wantCounts("levee 2 against 11")
}

func TestForwardsOfOneTextAreOneVoteAtEachCloudlet(t *testing.T) {
	r := start(t, plan{places: "testdata/places.csv"})
	r.replay("testdata/reading/forwards.jsonl")
	r.wantCounts("fire 12, levee 1")
	r.tell(far, scene{text: "Fwd: Levee breach at Heron Market!! Share this"}, 15)
	r.wantCounts("fire 12, levee 2")
}

func TestACallInsideAFloodCountsThereAndIsStillACall(t *testing.T) {
	const file = "testdata/reading/attic-in-flood.jsonl"
	r := start(t, plan{places: "testdata/places.csv"})
	r.replay(file)
	if p := r.settled(); p.Totals["flood"].Ranked+p.Totals["rescue"].Ranked != 41 {
		t.Errorf("the events are %s, of %v", p.counts(), p.Totals)
	}

	lines, err := os.ReadFile(file)
	r.must(err)
	var numbered, want []byte
	for i, line := range slices.Collect(bytes.Lines(lines)) {
		numbered = fmt.Appendf(numbered, `{"seq": %d, %s`, i+1, line[1:])
		var report struct{ ID, Text string }
		if r.must(json.Unmarshal(line, &report)); strings.Contains(report.Text, "attic") {
			want = fmt.Appendf(nil, "producer,id\np1,%s\n", report.ID)
		}
	}
	_, steps := r.request(http.MethodGet, "/v1/steps", "")
	calls := filepath.Join(t.TempDir(), "calls.csv")
	out, err := exec.Command(program, "rank", r.write("reports.jsonl", string(numbered)), "--steps", r.write("steps.json", string(steps)), "--calls", calls).CombinedOutput()
	if got, _ := os.ReadFile(calls); err != nil || !bytes.Equal(got, want) {
		t.Errorf("the calls are %q, want %q: %v %.300s", got, want, err, out)
	}
}
