package recount_test

import (
	"bytes"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sort"
	"strings"
	"testing"
	"time"

	"crest/internal/lab/recount"
	"crest/internal/model/fleet"
	"crest/internal/model/ranking"
	"crest/internal/model/rules"
	"crest/internal/ops/central"
	"crest/internal/step/tally"
	"crest/internal/workload"
	"crest/internal/workload/generate"
)

const k, districtK = 5, 3

// run is the record of a state's rankings.
type run struct {
	Lines     []workload.Line
	Steps     ranking.Steps
	Matches   []central.Matches
	Rankings  []ranking.Ranking
	Districts []byte
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// as copies a value by way of JSON.
func as[T any](from any) (to T) {
	must(0, json.Unmarshal(must(json.Marshal(from)), &to))
	return to
}

// rankState ranks each epoch of a generated state without a cloudlet, and then with all. Some reports are forwards or have no reporter.
func rankState(t *testing.T) (r run) {
	dir := t.TempDir()
	read := func(name string) []byte { return must(os.ReadFile(filepath.Join(dir, name))) }
	must(0, generate.Write(dir, generate.Options{Seed: 5, Cloudlets: 8, ReportsPerHour: 12_000, Duration: 25 * time.Minute, Hardships: generate.Hardships{Districts: 4}}))
	rules := must(rules.Sources{
		Fleet: must(fleet.Read(filepath.Join(dir, workload.FleetFile))), Epoch: 5 * time.Minute, Window: "3", K: k,
		DistrictsFile: filepath.Join(dir, workload.DistrictsFile), DistrictK: districtK,
	}.Assemble())
	for i := range rules.Lexicon.Kinds {
		rules.Lexicon.Kinds[i].Weight = uint64(1 + i%3)
	}
	r.Districts, r.Steps.Rules = read(workload.DistrictsFile), central.Under(rules)

	received := map[string][]time.Time{}
	for text := range bytes.Lines(read(workload.ReportsFile)) {
		line := as[workload.Line](json.RawMessage(text))
		switch len(r.Lines) % 20 {
		case 1:
			line.Reporter = ""
		case 2:
			line.Text = "Fwd: " + r.Lines[len(r.Lines)/20%2].Text
		case 3: // The forwarder says the same in their own words.
			forward := r.Lines[len(r.Lines)-1]
			line.Producer, line.Report = forward.Producer, forward.Report
			line.ID, line.Text = line.ID+"-own", strings.TrimPrefix(line.Text, "Fwd: ")
		}
		received[line.Producer] = append(received[line.Producer], line.Received)
		line.Seq = uint64(len(received[line.Producer]))
		r.Lines = append(r.Lines, line)
	}
	first := rules.Settings.EpochOf(r.Lines[0].Received)
	for epoch := first; epoch < first+5; epoch++ {
		var all []ranking.StepProducer
		for id, times := range received {
			all = append(all, ranking.StepProducer{ID: id, Cuts: tally.CutsOf(rules, epoch, func(end time.Time) uint64 {
				return uint64(sort.Search(len(times), func(i int) bool { return !times[i].Before(end) }))
			})})
		}
		slices.SortFunc(all, func(a, b ranking.StepProducer) int { return strings.Compare(a.ID, b.ID) })
		index := uint64(len(r.Steps.Steps))
		r.Steps.Steps = append(r.Steps.Steps,
			ranking.Step{Index: index + 1, Epoch: epoch, Revision: 1, Producers: all[1:], Missing: []ranking.Missing{{ID: all[0].ID}}},
			ranking.Step{Index: index + 2, Epoch: epoch, Revision: 2, Producers: all})
	}

	file := &central.File{Numbered: true, Read: func(each func(workload.Line) error) error { return workload.ReadLines(stream(r.Lines...), each) }}
	given := central.MatchesGiven{}
	must(0, central.Follow(file, &r.Steps, func(o *central.Outcome) error {
		r.Matches, r.Rankings = append(r.Matches, given.Next(o)), append(r.Rankings, o.Ranking)
		for _, d := range o.Districts {
			r.Rankings = append(r.Rankings, *o.Ranking.Of(d))
		}
		return nil
	}))
	return r
}

func stream[T any](values ...T) *bytes.Reader {
	var lines []byte
	for _, value := range values {
		lines = append(append(lines, must(json.Marshal(value))...), '\n')
	}
	return bytes.NewReader(lines)
}

func (r *run) check() recount.Verdict {
	return must(recount.Check(recount.Input{
		Reports: stream(r.Lines...), Steps: stream(r.Steps), Matches: stream(r.Matches...), Districts: bytes.NewReader(r.Districts),
		K: k, DistrictK: districtK, Rankings: as[[]recount.Ranking](r.Rankings),
	}))
}

// full returns the last ranking of a district that has all its rows.
func (r *run) full() *ranking.Ranking {
	for i, d := range slices.Backward(r.Rankings) {
		if d.District != "" && len(d.Events) == districtK {
			return &r.Rankings[i]
		}
	}
	panic("no district's ranking is full")
}

func TestRightRankingsPassAndEachPlantedErrorIsCaught(t *testing.T) {
	right := rankState(t)
	if v := right.check(); v.Violations != nil || v.Rankings != len(right.Rankings) || v.Rows < 2*v.Rankings || 4*v.TrustedHomes > v.Rows {
		t.Fatalf("%d right rankings get the verdict %+v", len(right.Rankings), v)
	}
	for name, plant := range map[string]func(r *run, d *ranking.Ranking){
		"a score":                       func(_ *run, d *ranking.Ranking) { d.Events[1].Score++ },
		"the reporters":                 func(_ *run, d *ranking.Ranking) { d.Events[1].Reporters-- },
		"the cloudlets":                 func(_ *run, d *ranking.Ranking) { d.Events[1].Cloudlets++ },
		"the order":                     func(_ *run, d *ranking.Ranking) { d.Events[1].ID, d.Events[2].ID = d.Events[2].ID, d.Events[1].ID },
		"a row left out":                func(_ *run, d *ranking.Ranking) { d.Events = d.Events[:districtK-1] },
		"a cut named":                   func(r *run, _ *ranking.Ranking) { r.Rankings[0].Producers[0].Cut-- },
		"a revision's step":             func(r *run, _ *ranking.Ranking) { r.Matches = r.Matches[:len(r.Matches)-1] },
		"an age":                        func(r *run, _ *ranking.Ranking) { r.Steps.Steps[5].Producers[2].Earlier[0]-- },
		"a report that is no receipt's": func(r *run, _ *ranking.Ranking) { r.Lines = r.Lines[1:] },
		"one reporter counted as many": func(r *run, _ *ranking.Ranking) {
			for i := range r.Lines[:len(r.Lines)/10] {
				r.Lines[i].Reporter = "one"
			}
		},
		"an unranked event that beats the last": func(r *run, d *ranking.Ranking) {
			m := &r.Matches[len(r.Matches)-1]
			m.Events = append(m.Events, central.MatchedEvent{ID: "E-9999", District: d.District})
			// The revision's own matches follow these, so it keeps only reports of no event, and every other score stands.
			p := r.Steps.Steps[len(r.Steps.Steps)-1].Producers[0]
			for seq := p.Earlier[0] + 1; seq <= p.Cut; seq++ {
				m.Reports[p.ID] = slices.Insert(m.Reports[p.ID], 0, [3]uint32{uint32(seq), 9999, 1000})
			}
		},
		"the homes": func(r *run, d *ranking.Ranking) {
			r.Districts = bytes.ReplaceAll(r.Districts, []byte(`"`+d.District+`"`), []byte(`"another"`))
		},
	} {
		wrong := as[run](right)
		if plant(&wrong, wrong.full()); wrong.check().Violations == nil {
			t.Errorf("an error in %s passes", name)
		}
	}
	if copied := as[run](right); copied.check().Violations != nil {
		t.Error("a copy fails without any planted error")
	}
}

func TestTheCountSharesNoCodeWithTheProduct(t *testing.T) {
	for name := range strings.FieldsSeq(string(must(exec.Command("go", "list", "-deps", ".").Output()))) {
		if strings.HasPrefix(name, "crest/") && name != "crest/internal/lab/recount" {
			t.Errorf("it imports %s", name)
		}
	}
}
