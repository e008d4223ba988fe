package message

import (
	"slices"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"
	"pgregory.net/rapid"

	"crest/internal/model/ranking"
	"crest/internal/model/report"
	"crest/internal/model/rules"
	"crest/internal/rounds/bounds"
	"crest/internal/step/guard"
	"crest/internal/step/tally"
)

// Whatever a cloudlet can write, under any legal settings, a hub reads as it was meant.

func comesBack(t *rapid.T, c Codec, q *Question, a *Answer) {
	got, err := c.Decode(q, c.Encode(q, a))
	if diff := cmp.Diff(a, got, alike); err != nil || diff != "" {
		t.Fatalf("%v\n%s", err, diff)
	}
}

var sayings = []string{
	"", "The building shook hard", "the ground is shaking and things fell off the shelves", "a tremor woke us all", "there is smoke everywhere",
	"the roof came down on us", "we have no food left", "Pelican Bridge is down", "my son is trapped in the attic", "3 people hurt, water 2 m deep",
	"false alarm", "we are safe now", "the fire is out", "is the shelter open?", "Fwd: the dam broke", "at Zuzubar School", "at 12 Elm Street",
	"in Falls Church", "se cayó el puente", "救命", "a funnel cloud tore through", "the hillside slid onto the road", "men are breaking into the shops",
}

func drawReport(t *rapid.T) *report.Report {
	r := &report.Report{
		Text:     strings.Join(rapid.SliceOfN(rapid.SampledFrom(sayings), 1, 3).Draw(t, "text"), " "),
		Tags:     rapid.SampledFrom([][]string{nil, nil, {"fire"}, {"earthquake"}, {"other"}}).Draw(t, "tags"),
		Reporter: rapid.SampledFrom([]string{"", "phone", "sms:1"}).Draw(t, "reporter"),
		Corrects: rapid.SampledFrom([]uint64{0, 0, 0, 1}).Draw(t, "corrects"),
	}
	if rapid.Bool().Draw(t, "pinned") {
		away := rapid.SampledFrom([]float64{0, .001, .3, 20}).Draw(t, "away")
		r.Location = &report.Location{Lat: 29.3 + away, Lon: -89.9 - away, AccuracyM: rapid.SampledFrom([]float64{0, 10, 3000, 90_000}).Draw(t, "accuracy")}
	}
	return r
}

// A cloudlet that lacks an old epoch's words reads by newer ones, which may know kinds that the epoch did not.
func TestEveryVoteIsReadAsItWasCast(t *testing.T) {
	newest := rules.Default()
	rapid.Check(t, func(t *rapid.T) {
		frame := *newest
		frame.Lexicon.Kinds = slices.Clone(newest.Lexicon.Kinds[:rapid.IntRange(1, len(newest.Lexicon.Kinds)).Draw(t, "kinds")])
		reader, sample := tally.ReaderBy(&frame, newest.Vocabulary()), &Evidence{Floor: 1}
		c := Codec{Extractor: reader.Extractor}
		if rapid.Bool().Draw(t, "has a site") {
			c.Site = &site
		}
		for seq := range uint64(20) {
			vote, _ := reader.Vote("p", c.Site, seq+2, drawReport(t))
			vote.Reporter, vote.PleaChance = uint64(vote.Device()), 0 // The rest does not travel.
			sample.New, sample.Size = append(sample.New, vote), sample.Size+1
		}
		comesBack(t, c, &Question{ID: 1, Sample: &Sample{At: tally.Final, Stride: 1, Limit: sample.Size}}, &Answer{ID: 1, Cuts: ranking.Cuts{Cut: 30}, Sample: sample})
	})
}

func TestEverySumIsReadAsItWasCounted(t *testing.T) {
	const heaviestKind, mostReporters = 1000, 10_000_000
	rapid.Check(t, func(t *rapid.T) {
		window := rapid.SampledFrom([]uint64{1, 6, rules.MaxWindow}).Draw(t, "window")
		weight := rapid.SampledFrom([]uint64{1, 4, heaviestKind}).Draw(t, "weight")
		crowd := func() (load tally.Load) {
			load.Reports = rapid.OneOf(rapid.Uint64Range(1, 1000), rapid.Uint64Range(mostReporters/100, mostReporters)).Draw(t, "reporters")
			load.Mass = load.Reports * (window - rapid.Uint64Range(0, window-1).Draw(t, "age"))
			return load
		}
		sums := &tally.Sums{Events: map[int]tally.Sum{}, Members: map[int]tally.ByKind{}, Guards: map[guard.Key]uint64{}}
		request := &bounds.Request{}
		for event := range rapid.IntRange(0, 5).Draw(t, "events") {
			load := crowd()
			sums.Events[event], sums.Members[event] = tally.Sum{Score: load.Mass * weight, Reporters: load.Reports}, tally.ByKind{{Kind: 1, Reports: load.Reports}}
			if sums.All.Add(load); rapid.Bool().Draw(t, "asked") {
				request.Events = append(request.Events, event)
			}
		}
		for n := range rapid.IntRange(0, 5).Draw(t, "guards") {
			key, load := guard.Key(n<<28+5), crowd()
			sums.Guards[key] = load.Mass * weight
			sums.Unmatched.Add(load)
			if sums.All.Add(load); rapid.Bool().Draw(t, "asked") {
				request.Buckets = append(request.Buckets, key.Bucket())
			}
		}
		if sums.All.Reports > 0 {
			sums.Totals = tally.ByKind{{Kind: 1, Reports: sums.All.Reports}}
		}
		slack := rapid.Uint64Range(0, sums.All.Mass*weight).Draw(t, "slack")
		share := bounds.ShareOf(slack, sums.All.Mass)
		request.Push = &bounds.Push{Events: share, Names: share, Windows: share}
		reply := bounds.Answer(sums, request)
		comesBack(t, Codec{}, &Question{ID: 1, Sums: request}, &Answer{ID: 1, Cuts: ranking.Cuts{Cut: sums.All.Reports}, Sums: reply})
		if err := bounds.NewPartial(len(sums.Events)).Absorb(request, reply); err != nil || reply.Summary.EventFloor > max(slack, 1) {
			t.Fatalf("under a slack of %d, the floor is %d (%v)", slack, reply.Summary.EventFloor, err)
		}
	})
}
