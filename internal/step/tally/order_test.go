package tally

import (
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"crest/internal/model/call"
	"crest/internal/model/ranking"
	"crest/internal/model/report"
)

// Some of a sender's reports and denials are carried in after the others, in any order. Just the reports after the last denial stand.
func TestDenialsEndWhatWasSaidBeforeThemWheneverTheyArrive(t *testing.T) {
	scheme := twoEvents(t)
	rapid.Check(t, func(t *rapid.T) {
		var own, carried []report.Report
		var lastDenial time.Time
		for i := range rapid.Int64Range(1, 8).Draw(t, "messages") {
			r := spot(0)
			r.Reporter, r.Origin.Latest = "ann", time.Unix(i+1, 0)
			if rapid.Bool().Draw(t, "denies") {
				r.Text, lastDenial = "There is no "+r.Text, r.Origin.Latest
			}
			if rapid.Bool().Draw(t, "carried") {
				r.Precedes = uint64(len(own) + 1)
				carried = append(carried, r)
			} else {
				own = append(own, r)
			}
		}
		log := append(own, rapid.Permutation(carried).Draw(t, "order")...)
		w := &Window{Cuts: ranking.Cuts{Cut: uint64(len(log))}}
		var got, want []uint64
		for i, r := range log {
			vote, _ := reader.Vote("p", nil, uint64(i+1), &r)
			if w.Votes = append(w.Votes, vote); r.Origin.Latest.After(lastDenial) {
				want = append(want, vote.Seq)
			}
		}
		if rapid.Bool().Draw(t, "packed") {
			w.Older, w.Votes = []*Block{reader.Pack(w.Votes, nil)}, nil
		}
		for _, m := range slices.Backward(w.Members(scheme)) {
			got = append(got, m.Seq)
		}
		if !slices.Equal(got, want) {
			t.Fatalf("%v stand; want %v", got, want)
		}
	})
}

func TestATextedDenialEndsNoReportThatWasSentAfterIt(t *testing.T) {
	told := spot(0)
	told.Reporter, told.Relayed, told.Time = call.TextPrefix+"ann", true, "2027-01-09T10:10:00Z"
	for sent, stands := range map[string]bool{"2027-01-09T10:00:00Z": true, "2027-01-09T10:20:00Z": false, "": false} {
		denial := told
		denial.Time, denial.Text = sent, "There is no "+told.Text
		first, _ := reader.Vote("p", nil, 1, &told)
		second, _ := reader.Vote("p", nil, 2, &denial)
		w := &Window{Cuts: ranking.Cuts{Cut: 2}, Older: []*Block{reader.Pack([]Vote{first}, nil)}, Votes: []Vote{second}}
		if got := len(w.Members(twoEvents(t))) > 0; got != stands {
			t.Errorf("after a denial of %q, the report stands: %t", sent, got)
		}
	}
}

func TestARenewedAllClearEndsWhatItsFirstEntryDid(t *testing.T) {
	afar := *spot(0).Location
	afar.Lat += 0.2
	for name, c := range map[string]struct {
		clear         report.Report
		faded, stands bool
	}{
		"bare":                       {clear: report.Report{Text: "False alarm"}},
		"bare and faded":             {clear: report.Report{Text: "False alarm"}, faded: true},
		"pinned elsewhere":           {clear: report.Report{Text: "False alarm", Location: &afar}},
		"pinned elsewhere and faded": {clear: report.Report{Text: "False alarm", Location: &afar}, faded: true},
		"of another report":          {clear: report.Report{Text: "False alarm", CorrectsID: "other"}, faded: true, stands: true},
	} {
		log := []report.Report{spot(0), c.clear}
		for i, r := range log {
			r.Again, r.Corrects, r.Precedes = true, uint64(i+1), uint64(i+1)
			log = append(log, r)
		}
		var votes []Vote
		for i, r := range log {
			r.Reporter = "ann"
			if vote, _ := reader.Vote("p", nil, uint64(i+1), &r); r.Again || !c.faded {
				votes = append(votes, vote)
			}
		}
		for _, w := range []*Window{{Votes: votes}, {Older: []*Block{reader.Pack(votes, nil)}}} {
			if w.Cuts.Cut = 4; (len(w.Members(twoEvents(t))) > 0) != c.stands {
				t.Errorf("%s: the report stands: %t", name, !c.stands)
			}
		}
	}
}

func TestAPackedVoteTakesNoExtrasFromItsNeighbour(t *testing.T) {
	w := &Window{Cuts: ranking.Cuts{Cut: 2}, Older: []*Block{reader.Pack([]Vote{{Seq: 1}, {Seq: 2, TextedAt: 7}}, nil)}}
	for vote := range w.Newest(Final) {
		if vote.HasExtras() != (vote.Seq == 2) {
			t.Errorf("it unpacks as %+v", vote)
		}
	}
}
