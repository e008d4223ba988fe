package reporters

import (
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	_ "crest/internal/base/seeded"
	"crest/internal/cloudlet/store"
	"crest/internal/model/report"
	"crest/internal/model/rules"
	"crest/internal/step/catalog"
	"crest/internal/step/learn"
	"crest/internal/step/tally"
)

type sparseLog []store.Saved

func (l sparseLog) Scan(after, through uint64, visit func(store.Saved) error) error {
	for _, saved := range l {
		if after < saved.Seq && saved.Seq <= through {
			if err := visit(saved); err != nil {
				return err
			}
		}
	}
	return nil
}

func fire(place int) report.Report {
	return report.Report{Text: "A house is on fire", Location: &report.Location{Lat: 29 + float64(place), Lon: -89, AccuracyM: 10}}
}

func TestASearchFindsExactlyThoseWhoHadNotReportedTheEvent(t *testing.T) {
	r := rules.Default()
	r.Rulings = []rules.Ruling{{Seq: 1, Action: rules.Mute, Reporter: "muted"}}
	reader, in := tally.NewReader(r), learn.Input{Rules: r, Epoch: 100}
	for i := range 20 {
		in.Evidence = append(in.Evidence, learn.Evidence{Features: reader.Read(nil, new(fire(i%2))), Reporter: uint64(i), Value: 1, Weight: 1})
	}
	known, _ := learn.Review(&catalog.Catalog{}, in)
	scheme, err := tally.NewScheme(r, known, nil)
	if err != nil {
		t.Fatal(err)
	}
	event, closedAt := scheme.Events[scheme.Match(new(reader.Read(nil, new(fire(0)))), nil)].ID, time.Unix(1e9, 0)
	rapid.Check(t, func(t *rapid.T) {
		const apart = lookBack / 4
		bounds := rapid.SliceOfN(rapid.Uint64Range(0, 14), 3, 3).Draw(t, "bounds")
		slices.Sort(bounds)
		s := Search{Producer: "p0", Reader: reader, Scheme: scheme, Event: event, From: bounds[0] * apart, Since: bounds[1] * apart, Through: bounds[2] * apart, ClosedAt: closedAt}
		var log sparseLog
		var recent [][]string
		var earlier []string
		for seq := uint64(apart - 1); seq <= 14*apart; seq += apart {
			sort := rapid.SampledFrom([]string{"plain", "plain", "elsewhere", "denial", "visit", "carried", "withdrawn", "forward"}).Draw(t, "sort")
			said := fire(0)
			switch sort {
			case "elsewhere":
				said = fire(1)
			case "denial":
				said.Text = "The fire is out"
			case "forward":
				said.Text = "Fwd: " + said.Text
			case "visit":
				said.CorrectsID = "at another cloudlet"
			case "carried":
				said.Precedes, said.Origin.Latest = 1, closedAt.Add(-time.Second)
			}
			said.Reporter = rapid.SampledFrom([]string{"a", "b", "c", "muted", ""}).Draw(t, "sender")
			log = append(log, store.Saved{Seq: seq, Report: said})
			voices := slices.DeleteFunc([]string{said.Reporter, sort}, func(v string) bool { return len(v) != 1 && v != "forward" })
			switch {
			case sort == "withdrawn":
				log = append(log, store.Saved{Seq: seq + 1, Report: report.Report{Reporter: said.Reporter, Corrects: seq, Withdraws: true}})
				if said.Reporter != "muted" && s.From < seq && seq <= s.Since {
					earlier = append(earlier, voices...)
				}
			case sort == "elsewhere", sort == "denial", said.Reporter == "muted", seq <= s.From, seq > s.Through:
			case (sort == "plain" || sort == "forward") && seq > s.Since:
				recent = append(recent, voices)
			default:
				earlier = append(earlier, voices...)
			}
		}
		want := slices.ContainsFunc(recent, func(voices []string) bool {
			return !slices.ContainsFunc(voices, func(v string) bool { return slices.Contains(earlier, v) })
		})
		if got, err := s.FindsAnyone(t.Context(), log); got != want || err != nil {
			t.Fatalf("it gives %t and %v for %q after %q", got, err, recent, earlier)
		}
		s.Scheme = nil
		candidates, err := s.Candidates(t.Context(), log, len(log))
		for _, vote := range candidates {
			if scheme.IsOf(event, &vote.Features, nil) {
				s.Matches = append(s.Matches, vote.Seq)
			}
		}
		if got, failure := s.FindsAnyone(t.Context(), log); got != want || err != nil || failure != nil {
			t.Fatalf("by the matches %v it gives %t, %v and %v for %q after %q", s.Matches, got, err, failure, recent, earlier)
		}
	})
}
