package proof

import (
	"bytes"
	"encoding/json"
	"fmt"
	"iter"
	"math/rand/v2"
	"slices"
	"testing"

	"crest/internal/model/fleet"
	"crest/internal/model/ranking"
	"crest/internal/model/report"
	"crest/internal/model/rules"
	"crest/internal/ops/central"
	"crest/internal/step/feature"
	"crest/internal/step/guard"
	"crest/internal/step/tally"
	"crest/internal/workload"
	"crest/internal/workload/hostile"
)

// Hubs and the centralized computation run the same Step, so their equality cannot show
// that it misses something. These tests weigh groups by brute force, with no guard's help.

// truths gives each producer's real events by Seq, counting from 1.
type truths map[string][]string

// group is some reports that are in no event: those of a real event, or of one kind in a square of 70 m.
type group struct {
	score     uint64
	reporters map[uint64]bool
	votes     []*tally.Vote
}

func weighGroups(o *central.Outcome, truth truths) map[string]*group {
	const square = 64
	groups := map[string]*group{}
	add := func(name string, v *tally.Vote, value uint64) {
		if groups[name] == nil {
			groups[name] = &group{reporters: map[uint64]bool{}}
		}
		if g := groups[name]; !g.reporters[v.Reporter] {
			g.score, g.reporters[v.Reporter], g.votes = g.score+value, true, append(g.votes, v)
		}
	}
	for i, w := range o.Windows {
		for v, value := range w.Newest(tally.Final) {
			if v.Stance != feature.Happening || o.Scheme.Match(&v.Features, w.Site) >= 0 {
				continue
			}
			if event := truth[o.Ranking.Producers[i].ID][v.Seq-1]; event != "" {
				add(event, v, value)
			}
			for shift := int32(0); shift < square && v.Source == feature.Pin && v.Kind != 0; shift += square / 4 {
				add(fmt.Sprint("square ", v.Kind, shift, (v.Place.Lat+shift)/square, (v.Place.Lon+shift)/square), v, value)
			}
		}
	}
	return groups
}

// listedBy reports whether an entry of unresolved stands for the group.
func (g *group) listedBy(u ranking.Unresolved) bool {
	if u.Guard == "more" || u.Guard == "unexamined" {
		return u.Score >= g.score
	}
	return slices.ContainsFunc(g.votes, func(v *tally.Vote) bool {
		return slices.ContainsFunc(guard.All(nil, &v.Features), func(key guard.Key) bool { return key.String() == u.Guard })
	})
}

// missed returns the groups that would be ranked, and are not listed as unresolved.
func missed(r *ranking.Ranking, settings rules.Settings, groups map[string]*group) (all []string) {
	// Whether fewer people than this make an event is for learning alone to say.
	last := 2 * settings.EvidencePerEvent
	if len(r.Events) == settings.K {
		last = max(last, r.Events[settings.K-1].Score)
	}
	for name, g := range groups {
		if g.score > last && !slices.ContainsFunc(r.Unresolved, g.listedBy) {
			all = append(all, fmt.Sprintf("%s weighs %d, over %d", name, g.score, last))
		}
	}
	slices.Sort(all)
	return all
}

// rankAndCheck ranks the lines, and fails for each ranking that misses a group or loses a report.
func rankAndCheck(t *testing.T, r *rules.Rules, f *fleet.Fleet, lines iter.Seq[hostile.Line], each func(*ranking.Ranking, map[string]*group)) {
	var data bytes.Buffer
	truth := truths{}
	for line := range lines {
		truth[line.Producer] = append(truth[line.Producer], line.Truth)
		if err := json.NewEncoder(&data).Encode(line); err != nil {
			t.Fatal(err)
		}
	}
	file := &central.File{Read: func(each func(workload.Line) error) error {
		return workload.ReadLines(bytes.NewReader(data.Bytes()), each)
	}}
	err := central.Rank(file, r, f, func(o *central.Outcome) error {
		groups := weighGroups(o, truth)
		if all := missed(&o.Ranking, r.Settings, groups); len(all) > 0 {
			t.Errorf("epoch %d misses %d groups: %s. Unresolved: %v", o.Ranking.Epoch, len(all), all[0], o.Ranking.Unresolved)
		}
		if lost := troubleOutsideTotals(o); lost != 0 {
			t.Errorf("the totals of epoch %d lack %d reports of trouble", o.Ranking.Epoch, lost)
		}
		each(&o.Ranking, groups)
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
}

func troubleOutsideTotals(o *central.Outcome) (reports int64) {
	for _, w := range o.Windows {
		for v := range w.Newest(tally.Final) {
			if v.Stance == feature.Happening {
				reports++
			}
		}
	}
	for _, total := range o.Ranking.Totals {
		reports -= int64(total.Reports)
	}
	return reports
}

func TestNoShapeHidesAHeavyGroup(t *testing.T) {
	search(t, func(t *testing.T, shape string, w *hostile.World, r *rules.Rules) {
		rankAndCheck(t, r, w.Fleet, w.Lines(), func(got *ranking.Ranking, _ map[string]*group) {
			if scattered := shape == "city" || shape == "crowd" || shape == "few" || shape == "words"; scattered && len(got.Unresolved) > 1 {
				t.Errorf("scattered reports leave unresolved %v", got.Unresolved)
			}
		})
	})
}

// unlucky turns some reports of the shape "few" into a group that is half as heavy again as
// the first event, from reporters whom no sample at the usual stride draws.
func unlucky(w *hostile.World, r *rules.Rules, tell func(*hostile.Line, *rand.Rand)) iter.Seq[hostile.Line] {
	return func(yield func(hostile.Line) bool) {
		random, reader := rand.New(rand.NewPCG(1, 1)), tally.NewReader(r)
		drawn := func(line *hostile.Line) bool {
			vote, _ := reader.Vote(line.Producer, r.Site(line.Producer), 1, &line.Report)
			window := tally.Window{Cuts: ranking.Cuts{Cut: 1, Earlier: make([]uint64, 6)}, Votes: []tally.Vote{vote}}
			return len(window.SampleFrom(tally.Query{At: tally.Final, Stride: 12}, 1)) > 0
		}
		for line := range w.Lines() {
			if line.Truth != "" && line.Truth != "event-1" && random.IntN(100) < 56 {
				line.Truth = "unlucky"
				for tell(&line, random); drawn(&line); {
					line.Reporter = fmt.Sprint(random.Uint64())
				}
			}
			if !yield(line) {
				return
			}
		}
	}
}

// The group weighs between one and two times the threshold, so a guard that is any more
// lenient misses it. The sample cannot show it, so only a guard of its own size can.
func TestAGroupThatTheSampleMissesIsFoundOrListed(t *testing.T) {
	over := func(metres float64) func(*hostile.Line, *rand.Rand) {
		return func(line *hostile.Line, random *rand.Rand) {
			degrees := metres / 111e3
			line.Text, line.Location = "our street is flooded", &report.Location{Lat: 29.3 + degrees*random.Float64(), Lon: -95.9 + degrees*random.Float64(), AccuracyM: 15}
		}
	}
	for name, tell := range map[string]func(*hostile.Line, *rand.Rand){
		"a name":  func(line *hostile.Line, _ *rand.Rand) { line.Text, line.Location = "fire at Corvina Market", nil },
		"a house": over(30), "a block": over(200), "a district": over(1000), "a town": over(4000), "a region": over(30_000),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w, r := world(t, "few", 1, 1)
			hidden := false
			rankAndCheck(t, r, w.Fleet, unlucky(w, r, tell), func(got *ranking.Ranking, groups map[string]*group) {
				if g := groups["unlucky"]; g != nil && g.score > got.Events[0].Score && g.score < 2*got.Events[0].Score {
					hidden = true
				}
				if slices.ContainsFunc(got.Unresolved, func(u ranking.Unresolved) bool { return u.Guard == "unexamined" }) {
					t.Errorf("epoch %d gives up on the guards, at a threshold of %d", got.Epoch, got.Events[0].Score)
				}
			})
			if !hidden {
				t.Error("the group never lay between one and two thresholds outside the catalog, so this tests no guard")
			}
		})
	}
}
