package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"crest/internal/model/ranking"
	"crest/internal/model/rules"
	"crest/internal/step"
)

func TestRankFollowsAChangeOfRulesOverAPipe(t *testing.T) {
	first, second := rules.Default(), rules.Default()
	second.Settings.SceneM++
	steps := ranking.Steps{Version: step.Version, Rules: map[string]*rules.Rules{"1": first, "2": second}}
	for i, version := range []string{"1", "2"} {
		cuts := ranking.Cuts{Cut: 1, LearnCut: 1, Earlier: make([]uint64, first.Settings.Window)}
		steps.Steps = append(steps.Steps, ranking.Step{
			Index: uint64(i + 1), Epoch: int64(100 + i), Revision: 1, Rules: version, Producers: []ranking.StepProducer{{ID: "p1", Cuts: cuts}},
		})
	}
	text, errSteps := json.Marshal(steps)
	pipe, feed, errPipe := os.Pipe()
	if err := errors.Join(errSteps, errPipe); err != nil {
		t.Fatal(err)
	}
	defer pipe.Close()
	fmt.Fprintln(feed, `{"producer": "p1", "seq": 1, "text": "Pelican Bridge is down", "location": {"lat": 29.31, "lon": -89.92}}`)
	feed.Close()
	out := execute(t, rankCommand(), fmt.Sprint("/dev/fd/", pipe.Fd()), "--steps", writeTemp(t, string(text)))
	if strings.Count(out, `"reporters":1,`) != 2 || strings.Contains(out, "lacks") {
		t.Errorf("the report is not in both rankings:\n%s", out)
	}
}

func TestRankDoesNotWriteLabelsOverItsInput(t *testing.T) {
	const line = `{"producer": "p1", "received": "2027-01-05T10:03:00Z", "text": "fire"}`
	path := writeTemp(t, line)
	for _, flag := range []string{"--labels", "--calls"} {
		out := execute(t, rankCommand(), path, flag, filepath.Dir(path)+"/./"+filepath.Base(path))
		if left, _ := os.ReadFile(path); string(left) != line || !strings.Contains(out, "would overwrite") {
			t.Errorf("%s printed %q, and left %q", flag, out, left)
		}
	}
}

func TestRankWritesEveryCallRankedOrNot(t *testing.T) {
	var lines strings.Builder
	for i, text := range []string{
		"Heron Flats is flooded", "Heron Flats is flooded", "flooded, we are trapped in the attic, send a boat",
		"we have been rescued", "mi papá no respira", "my phone died",
	} {
		fmt.Fprintf(&lines, `{"id": "r%d", "producer": "p%d", "received": "2027-01-05T10:%d0:00Z", "text": %q}`+"\n", i, i/3, i, text)
	}
	calls := filepath.Join(t.TempDir(), "calls.csv")
	out := execute(t, rankCommand(), writeTemp(t, lines.String()), "--calls", calls, "--k", "1", "--window", "1")
	if got, _ := os.ReadFile(calls); string(got) != "producer,id\np0,r2\np1,r4\n" {
		t.Errorf("the calls are %q, after %s", got, out)
	}
}

func TestStepsOfALaterVersionAreRefused(t *testing.T) {
	path := writeTemp(t, `{"version": 99, "steps": []}`)
	if _, err := readSteps(path); err == nil || !strings.Contains(err.Error(), "upgrade crest") {
		t.Errorf("got %v", err)
	}
}

// rankings returns each ranking's events, as kind:reporters, and all else that rank said.
func rankings(t *testing.T, file string, flags ...string) (events []string, said string) {
	for line := range strings.Lines(execute(t, rankCommand(), append(flags, writeTemp(t, file))...)) {
		var r ranking.Ranking
		if json.Unmarshal([]byte(line), &r) != nil {
			said += line
			continue
		}
		var each []string
		for _, e := range r.Events {
			each = append(each, fmt.Sprint(e.Kind, ":", e.Reporters))
		}
		slices.Sort(each)
		events = append(events, strings.Join(each, " "))
	}
	return events, said
}

func TestRankCountsWhatAnImportWouldSave(t *testing.T) {
	const fire = ",house on fire,29.5,-89.6,red\n"
	events, said := rankings(t, "id,phone,time,text,lat,lon,colour\n"+
		"1,504-555-0100,2027-01-05 10:00 CST"+fire+"2,+1 504 555 0100,2020-01-01"+fire+
		"3,Withheld,"+fire+"3,Withheld,"+fire+"3,Withheld,2027-01-05"+fire+",Withheld,"+fire+",Withheld,"+fire+"9,short\n")
	if fmt.Sprint(events) != "[fire:5]" {
		t.Errorf("got %q", events)
	}
	for _, want := range []string{`Ignored columns: "colour"`, "line 9: ", "1 of 8 rows are bad"} {
		if !strings.Contains(said, want) {
			t.Errorf("%q is not in:\n%s", want, said)
		}
	}
	events, said = rankings(t, "time,text,lat,lon,colour\n2027-01-05 10:01"+fire+"2027-01-05 10:06"+fire, "--column", "received=time")
	if fmt.Sprint(events) != "[fire:1 fire:2]" {
		t.Errorf("over time: %q\n%s", events, said)
	}
}

func TestACorrectionFindsItsOriginalWhateverItsSeqWas(t *testing.T) {
	line := func(minute int, fields string) string {
		return fmt.Sprintf(`{"producer": "p1", "received": "2027-01-05T10:0%d:00Z", "location": {"lat": 29.5, "lon": -89.6}, %s}`+"\n", minute, fields)
	}
	events, said := rankings(t, line(2, `"reporter": "a", "id": "x", "text": "house on fire"`)+
		line(1, `"reporter": "b", "seq": 70, "text": "house on fire"`)+line(0, `"reporter": "c", "text": "house on fire"`)+
		line(3, `"reporter": "a", "corrects": 9, "corrects_id": "x", "text": "gas leak"`)+line(4, `"reporter": "b", "seq": 71, "corrects": 70, "withdraws": true`))
	if fmt.Sprint(events) != "[fire:1 gas:1]" {
		t.Errorf("got %q\n%s", events, said)
	}
}
