package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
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
