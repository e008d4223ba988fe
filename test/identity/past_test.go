package identity

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"crest/internal/model/geo"
	"crest/internal/model/ranking"
	"crest/internal/model/report"
	"crest/internal/model/rules"
	"crest/internal/ops/central"
	"crest/internal/step/tally"
	"crest/internal/workload"
)

const firstEpoch = 5997144

// script is a ledger of two cloudlets, a and b, that is written by hand. Its epochs count from zero.
type script struct {
	rules *rules.Rules
	lines []workload.Line
	steps []ranking.Step
}

func newScript(k int) *script {
	r := *rules.Default()
	r.Settings.K = k
	return &script{rules: &r}
}

// send has n people report a text early in an epoch. Their pins, if any, lie evenly between two eastings.
func (s *script) send(producer string, epoch int64, n int, text string, eastM ...int64) {
	for i := range int64(n) {
		id := fmt.Sprint(len(s.lines))
		line := workload.Line{
			Report:   report.Report{ID: id, Reporter: id, Text: text},
			Producer: producer, Received: s.rules.Settings.End(firstEpoch + epoch - 1).Add(time.Minute),
		}
		if len(eastM) > 0 {
			lat, lon := geo.FromDegrees(29.31234, -89.92345).Move(eastM[0]+(eastM[1]-eastM[0])*i/int64(n), i*37%41).Degrees()
			line.Location = &report.Location{Lat: lat, Lon: lon}
		}
		s.lines = append(s.lines, line)
	}
}

func (s *script) step(sort ranking.StepType, epoch int64, present ...string) {
	step := ranking.Step{Index: uint64(len(s.steps) + 1), Type: sort, Epoch: firstEpoch + epoch}
	for _, id := range []string{"a", "b"} {
		if !slices.Contains(present, id) {
			step.Missing = append(step.Missing, ranking.Missing{ID: id})
			continue
		}
		step.Producers = append(step.Producers, ranking.StepProducer{ID: id, Cuts: tally.CutsOf(s.rules, step.Epoch, func(at time.Time) (cut uint64) {
			for _, line := range s.lines {
				if line.Producer == id && line.Received.Before(at) {
					cut++
				}
			}
			return cut
		})})
	}
	s.steps = append(s.steps, step)
}

func (s *script) epoch(epoch int64, present ...string) {
	s.step(ranking.Learn, epoch, present...)
	s.step(ranking.Rank, epoch, present...)
}

// want checks each ranking's events, with their reporters, and its announcements.
func (s *script) want(t *testing.T, want ...string) {
	t.Helper()
	file := &central.File{Read: func(each func(workload.Line) error) error {
		for _, line := range s.lines {
			must(t, each(line))
		}
		return nil
	}}
	var got []string
	must(t, central.Follow(file, &ranking.Steps{Steps: s.steps, Rules: central.Under(s.rules)}, func(o *central.Outcome) error {
		text := fmt.Sprint(o.Ranking.Epoch - firstEpoch)
		for _, e := range o.Ranking.Events {
			text += fmt.Sprintf(" %s=%d", e.ID, e.Reporters)
		}
		for _, c := range o.Ranking.Changes {
			text += fmt.Sprintf(", %s %v %v", c.Type, c.From, c.To)
		}
		got = append(got, text)
		return nil
	}))
	if !slices.Equal(got, want) {
		t.Errorf("got %q\nwant %q", got, want)
	}
}

// Learn drops a twin that no ranking has shown, and only then does a revision show it.
func TestATwinThatOnlyARevisionRankedIsMerged(t *testing.T) {
	s := newScript(1)
	s.send("a", 0, 20, "bridge down at Rusty Swing")
	s.send("a", 0, 10, "Pelican Bridge is down")
	s.send("b", 0, 15, "Pelican Bridge is down")
	s.send("a", 1, 30, "bridge down at Rusty Swing", 0, 40)
	s.send("a", 1, 10, "Pelican Bridge is down", 0, 40)
	s.epoch(0, "a")
	s.step(ranking.Learn, 1, "a")
	s.step(ranking.Rank, 0, "a", "b")
	s.step(ranking.Rank, 1, "a", "b")
	s.want(t, "0 E-1=20", "0 E-2=25", "1 E-1=85, merge [E-1 E-2] [E-1]")
}

// A past epoch has reports on ground that an event has since grown over.
func TestLateReportsThatALiveEventCountsFoundNoOther(t *testing.T) {
	s := newScript(k)
	s.send("a", 0, 20, "flooding", 0, 60)
	s.send("b", 0, 15, "flooding", 900, 960)
	s.send("a", 1, 150, "flooding", 0, 1000)
	s.epoch(0, "a")
	s.epoch(1, "a")
	s.step(ranking.Rank, 0, "a", "b")
	s.epoch(2, "a", "b")
	s.want(t, "0 E-1=20", "1 E-1=170", "0 E-1=35", "2 E-1=185")
}
