package tally

import (
	"errors"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"crest/internal/base/knownbug"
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

func TestACarriedReportStaysEndedOnceItsDenialHasFaded(t *testing.T) {
	scheme, told, denial := twoEvents(t), spot(0), spot(0)
	told.Reporter, told.Origin.Latest, told.Precedes = "ann", time.Unix(1, 0), 1
	denial.Reporter, denial.Origin.Latest, denial.Text = "ann", time.Unix(2, 0), "There is no "+told.Text
	first, _ := reader.Vote("p", nil, 1, &denial)
	second, _ := reader.Vote("p", nil, 2, &told)
	w := &Window{Cuts: ranking.Cuts{Cut: 2}, Votes: []Vote{first, second}}
	if standing := w.Members(scheme); len(standing) > 0 {
		t.Fatalf("%v stand beside the denial", standing)
	}
	var wrong error
	if w.Votes = w.Votes[1:]; len(w.Members(scheme)) > 0 {
		wrong = errors.New("the report stands again")
	}
	knownbug.Always(t, "denied-report-outlives-denial", wrong)
}
