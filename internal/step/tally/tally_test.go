package tally

import (
	gocmp "cmp"
	"fmt"
	"slices"
	"testing"

	"github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"
	"pgregory.net/rapid"

	"crest/internal/model/district/districttest"
	"crest/internal/model/ranking"
	"crest/internal/model/report"
	"crest/internal/model/rules"
	"crest/internal/step/catalog"
	"crest/internal/step/feature"
	"crest/internal/step/guard"
	"crest/internal/step/learn"
)

var reader = NewReader(rules.Default())

func spot(n int) report.Report {
	return report.Report{Text: fmt.Sprintf("fire at Pier %d", n+1), Location: &report.Location{Lat: 29.1234 + float64(n)/10, Lon: -89.1234}}
}

var butLatest = cmpopts.IgnoreFields(Sums{}, "Latest")

// closing is the ruling that closed the second event.
const closing = 7

// twoEvents knows the fires at the first two spots.
func twoEvents(t *testing.T) *Scheme {
	return twoEventsUnder(t, catalog.Order{Seq: closing, Action: rules.Resolve, Events: []catalog.ID{2}, LastID: 2})
}

func twoEventsUnder(t *testing.T, orders ...catalog.Order) *Scheme {
	in := learn.Input{Rules: reader.Rules, Epoch: 1}
	for i := range 10 {
		r := spot(i % 2)
		in.Evidence = append(in.Evidence, learn.Evidence{Features: reader.Extractor.Extract(&r, nil), Reporter: uint64(i), Value: 1, Weight: 1})
	}
	known, _ := learn.Review(&catalog.Catalog{}, in)
	known.Orders = orders
	scheme, err := NewScheme(reader.Rules, known, nil)
	if err != nil || len(scheme.Events) != 2 {
		t.Fatalf("got %+v, %v", scheme, err)
	}
	return scheme
}

// drawWindow has reports from a few phones about four spots, some outside the cuts.
func drawWindow(t *rapid.T) *Window {
	w, families := &Window{}, Families{}
	size := rapid.Uint64Range(0, 200).Draw(t, "reports")
	for seq := range size {
		r := spot(rapid.IntRange(0, 3).Draw(t, "spot"))
		r.Reporter = rapid.SampledFrom([]string{"", "", "a", "b", "c"}).Draw(t, "reporter")
		r.Text = rapid.SampledFrom([]string{"", "", "", "Fwd: ", "Fwd: big "}).Draw(t, "mark") + r.Text
		r.Corrects = seq - min(seq, rapid.SampledFrom([]uint64{0, 1, 2, 5, size, size, size}).Draw(t, "corrects"))
		vote, _ := reader.Vote("p", nil, seq+1, &r)
		families.Join(&vote)
		vote.Stance = rapid.SampledFrom([]feature.Stance{0, 0, 0, feature.Disputing, feature.Aside}).Draw(t, "stance")
		if vote.Stance == feature.Disputing {
			vote.Over = &feature.Ending{Kinds: rapid.SampledFrom([]feature.KindSet{vote.Kinds, vote.Kinds, vote.Kinds << 1}).Draw(t, "over")}
		}
		w.Votes = append(w.Votes, vote)
	}
	cuts := rapid.SliceOfN(rapid.Uint64Range(0, size), 2, 8).Draw(t, "cuts")
	slices.Sort(cuts)
	slices.Reverse(cuts)
	w.Cuts = ranking.Cuts{Cut: cuts[0], LearnCut: cuts[1], Earlier: cuts[2:], Closed: map[uint64]uint64{closing: rapid.Uint64Range(0, cuts[1]).Draw(t, "closed")}}
	return w
}

// value is the contract's definition: the window less the report's age in epochs.
func value(cuts ranking.Cuts, seq uint64) uint64 {
	if seq > cuts.Cut {
		return 0
	}
	window, age := len(cuts.Earlier), 0
	for _, cut := range cuts.Earlier {
		if seq <= cut {
			age++
		}
	}
	if window == rules.WindowAll {
		return 1
	}
	return uint64(window - age)
}

// standing returns the window's votes that nothing has replaced, oldest first, and what each is worth.
// It leaves out the disputes that are of some other trouble.
func standing(w *Window, s *Scheme) (votes []Vote, worth map[uint64]uint64) {
	inWindow := slices.DeleteFunc(slices.Clone(w.Votes), func(v Vote) bool { return value(w.Cuts, v.Seq) == 0 })
	var original func(v Vote) uint64
	original = func(v Vote) uint64 {
		if i := slices.IndexFunc(inWindow, func(o Vote) bool { return o.Reporter == v.Reporter && o.Seq == v.Corrects }); i >= 0 {
			return original(inWindow[i])
		}
		return gocmp.Or(v.Corrects, v.Seq)
	}
	originals := map[uint64]uint64{}
	for _, v := range inWindow {
		originals[v.Seq] = original(v)
	}
	uncorrected := slices.DeleteFunc(slices.Clone(inWindow), func(older Vote) bool {
		return older.Stance == feature.Disputing && older.Over.Kinds != older.Kinds || slices.ContainsFunc(inWindow, func(newer Vote) bool {
			return newer.Seq > older.Seq && newer.Reporter == older.Reporter && originals[newer.Seq] == originals[older.Seq]
		})
	})
	ended := map[uint64]bool{}
	for _, v := range uncorrected {
		event := s.Match(&v.Features, nil)
		ended[v.Seq] = event >= 0 && slices.ContainsFunc(inWindow, func(o Vote) bool {
			if o.Reporter != v.Reporter || s.Match(&o.Features, nil) != event {
				return false
			}
			closed := event == 1 && o.Seq <= w.Cuts.Closed[closing] && o.Stance == feature.Happening
			return closed || o.Seq > v.Seq && o.Stance == feature.Disputing && slices.ContainsFunc(uncorrected, func(u Vote) bool { return u.Seq == o.Seq })
		})
	}
	worth = map[uint64]uint64{}
	for _, v := range uncorrected {
		copies := slices.DeleteFunc(slices.Clone(uncorrected), func(o Vote) bool {
			return o.Seq != v.Seq && (v.Forward == 0 || o.Forward != v.Forward || o.Stance != feature.Happening || v.Stance != feature.Happening)
		})
		if live := slices.DeleteFunc(slices.Clone(copies), func(o Vote) bool { return ended[o.Seq] }); len(live) > 0 {
			copies = live
		}
		if copies[0].Seq == v.Seq {
			worth[v.Seq] = value(w.Cuts, copies[len(copies)-1].Seq)
		}
	}
	return uncorrected, worth
}

// sinceDispute returns the votes after the last dispute.
func sinceDispute(votes []Vote) []Vote {
	for i, v := range slices.Backward(votes) {
		if v.Stance == feature.Disputing {
			return votes[i+1:]
		}
	}
	return votes
}

// closedReporters counts those who had a report of the second event at its closing, even if they have corrected it since. It takes what standing returns.
func closedReporters(w *Window, s *Scheme, uncorrected []Vote, worth map[uint64]uint64) uint64 {
	cut, people := w.Cuts.Closed[closing], map[uint64]bool{}
	isOfIt := func(v Vote) bool { return v.Seq <= cut && value(w.Cuts, v.Seq) > 0 && s.Match(&v.Features, nil) == 1 }
	for _, v := range w.Votes {
		wasReplaced := slices.ContainsFunc(w.Votes, func(o Vote) bool {
			return o.Seq > v.Seq && o.Seq <= cut && o.Reporter == v.Reporter && o.family() == v.family()
		})
		wasEnded := slices.ContainsFunc(uncorrected, func(o Vote) bool {
			return o.Seq > v.Seq && o.Reporter == v.Reporter && o.Stance == feature.Disputing && isOfIt(o)
		})
		if isOfIt(v) && v.Stance == feature.Happening && !wasReplaced && !wasEnded && (v.Forward == 0 || worth[v.Seq] > 0) {
			people[v.Reporter] = true
		}
	}
	return uint64(len(people))
}

func TestCountFollowsTheContract(t *testing.T) {
	scheme := twoEvents(t)
	rapid.Check(t, func(t *rapid.T) {
		w := drawWindow(t)
		type pair struct {
			event    int
			key      guard.Key
			reporter uint64
		}
		want := &Sums{Events: map[int]Sum{}, Members: map[int]ByKind{}, Guards: map[guard.Key]uint64{}, All: w.Load(Final)}
		statements := map[pair][]Vote{}
		votes, worth := standing(w, scheme)
		counts := func(v Vote) bool { return v.Stance == feature.Happening && worth[v.Seq] > 0 }
		mostWorth := func(votes []Vote) (most uint64) {
			for _, v := range votes {
				most = max(most, worth[v.Seq])
			}
			return most
		}
		for _, vote := range votes {
			if counts(vote) {
				want.Totals.Add(ByKind{{vote.Kind, 1}})
			}
			if event := scheme.Match(&vote.Features, nil); event >= 0 && vote.Stance != feature.Aside {
				p := pair{event: event, reporter: vote.Reporter}
				statements[p] = append(statements[p], vote)
			} else if counts(vote) {
				for _, key := range scheme.divided.Keys(nil, &vote.Features) {
					p := pair{-1, key, vote.Reporter}
					statements[p] = append(statements[p], vote)
				}
			}
		}
		changeSum(want, 1, func(s *Sum) { s.Closed = closedReporters(w, scheme, votes, worth) })
		var members []uint64
		var latest []Drawn
		for p, votes := range statements {
			newest := votes[len(votes)-1]
			closed := func(v Vote) bool {
				return p.event == 1 && v.Seq <= w.Cuts.Closed[closing] && (v.Stance == feature.Happening || v.Seq == newest.Seq)
			}
			// A closed report that was replaced since still makes its sender an earlier reporter.
			earlier := slices.ContainsFunc(After(w.Votes, Start(w.Cuts)), func(v Vote) bool {
				return v.Reporter == p.reporter && v.Stance == feature.Happening && v.Seq <= w.Cuts.Cut && scheme.Match(&v.Features, nil) == 1 && closed(v)
			})
			for _, v := range votes {
				if p.event == 1 && earlier && counts(v) {
					want.Closed.Add(ByKind{{v.Kind, 1}})
				}
			}
			switch {
			case p.event < 0:
				want.Guards[p.key] += mostWorth(votes)
			case earlier || slices.ContainsFunc(votes, closed):
			case newest.Stance == feature.Disputing:
				changeSum(want, p.event, func(s *Sum) { s.Disputed++ })
			default:
				own := slices.DeleteFunc(sinceDispute(votes), func(v Vote) bool { return !counts(v) })
				if len(own) > 0 {
					changeSum(want, p.event, func(s *Sum) { s.Add(Sum{Score: mostWorth(own), Reporters: 1}) })
				}
				for _, v := range own {
					members = append(members, v.Seq)
					kinds := want.Members[p.event]
					kinds.Add(ByKind{{v.Kind, 1}})
					want.Members[p.event] = kinds
				}
			}
		}
		for _, d := range w.SampleFrom(Query{At: Final, Stride: 1, Unmatched: scheme, alone: true}, 1) {
			if want.Unmatched.Add(Load{1, d.Value}); d.Seq > w.Cuts.LearnCut {
				latest = append(latest, d)
			}
		}
		sums := w.Count(scheme)
		drawn, _ := sums.Latest(1, "", len(w.Votes))
		if diff := cmp.Diff(want, sums, butLatest) + cmp.Diff(latest, drawn); diff != "" {
			t.Fatal(diff)
		}
		var got []uint64
		for _, m := range slices.Backward(w.Members(scheme)) {
			got = append(got, m.Seq)
		}
		if slices.Sort(members); !slices.Equal(got, members) {
			t.Fatalf("the members are %v, not %v", got, members)
		}
	})
}

func TestAnAllClearThatNamesNothingTakesBackTheLastReport(t *testing.T) {
	w := &Window{Cuts: ranking.Cuts{Cut: 3}}
	for i, r := range []report.Report{spot(1), spot(0), {Text: "never mind"}} {
		r.Reporter = "a"
		vote, _ := reader.Vote("p", nil, uint64(i+1), &r)
		w.Votes = append(w.Votes, vote)
	}
	scheme := twoEvents(t)
	sums := w.Count(scheme)
	first, last := scheme.Match(&w.Votes[0].Features, nil), scheme.Match(&w.Votes[1].Features, nil)
	if sums.Events[first] != (Sum{Score: 1, Reporters: 1}) || sums.Events[last] != (Sum{Disputed: 1}) {
		t.Errorf("the sums are %+v", sums.Events)
	}
}

func TestCountingOnEqualsCountingAfresh(t *testing.T) {
	scheme := twoEvents(t)
	rapid.Check(t, func(t *rapid.T) {
		w := drawWindow(t)
		earlier := *w
		earlier.Cuts.Cut = rapid.Uint64Range(w.Cuts.LearnCut, w.Cuts.Cut).Draw(t, "through")
		sums := earlier.Count(scheme)
		w.CountOn(scheme, sums, earlier.Cuts.Cut)
		if diff := cmp.Diff(w.Count(scheme), sums, butLatest); diff != "" {
			t.Fatal(diff)
		}
	})
}

func TestASampleCanBeRebuiltFromAnyPartThatHoldsIt(t *testing.T) {
	scheme := twoEvents(t)
	scheme.grid = districttest.Strips(3, 29, -89.5, 1, 0.25).Grid()
	rapid.Check(t, func(t *rapid.T) {
		w, limit := drawWindow(t), rapid.IntRange(0, 100).Draw(t, "limit")
		q := Query{At: Moment(rapid.IntRange(0, 1).Draw(t, "at")), Stride: rapid.Uint64Range(1, 20).Draw(t, "stride")}
		if rapid.Bool().Draw(t, "unmatched") {
			q.Unmatched = scheme
		}
		if rapid.Bool().Draw(t, "by district") {
			q.Unmatched, q.PerEvent = scheme, rapid.Uint64Range(0, 2).Draw(t, "per event")
			q.Districts = StridesOf(rapid.SliceOfN(rapid.Uint64Range(1, 8), 3, 3).Draw(t, "strides"))
			for i := range w.Votes {
				w.Votes[i].Place.Lon += rapid.SampledFrom([]int32{0, 0, 0, -25_000, 25_000}).Draw(t, "east")
			}
		}
		want, floor := w.Sample(q, limit)
		part := *w
		part.Votes = slices.DeleteFunc(slices.Clone(w.Votes), func(v Vote) bool {
			return !slices.ContainsFunc(want, func(d Drawn) bool { return d.Seq == v.Seq }) && rapid.Bool().Draw(t, "drop")
		})
		if diff := cmp.Diff(want, part.SampleFrom(q, floor)); diff != "" || len(want) > limit {
			t.Fatalf("%d votes were drawn\n%s", len(want), diff)
		}
	})
}

func TestASampleStandsForItsWindow(t *testing.T) {
	const reports, stride = 60_000, 40
	w := &Window{Cuts: ranking.Cuts{Cut: reports, Earlier: []uint64{40_000, 20_000, 0}}}
	for seq := range uint64(reports) {
		r := spot(0)
		vote, _ := reader.Vote("p", nil, seq+1, &r)
		w.Votes = append(w.Votes, vote)
	}
	var estimate uint64
	for _, d := range w.SampleFrom(Query{At: Final, Stride: stride}, 1) {
		estimate += d.Weight
	}
	if mass := w.Load(Final).Mass; estimate < mass*94/100 || estimate > mass*106/100 {
		t.Errorf("the sample stands for %d of %d", estimate, mass)
	}
}

func TestAMutedReporterHasNoVote(t *testing.T) {
	muting := *reader.Rules
	muting.Rulings = []rules.Ruling{{Seq: 1, By: "commander", Action: rules.Mute, Reporter: "spam"}}
	for reporter, want := range map[string]bool{"spam": false, "other": true, "": true} {
		if _, counts := NewReader(&muting).Vote("p", nil, 1, &report.Report{Reporter: reporter, Text: "dam burst"}); counts != want {
			t.Errorf("reporter %q counts: %v", reporter, counts)
		}
	}
}

func TestAPackedWindowCountsAlike(t *testing.T) {
	defer func(usual int) { mostUnpacked = usual }(mostUnpacked)
	mostUnpacked = 3
	scheme := twoEvents(t)
	rapid.Check(t, func(t *rapid.T) {
		w := drawWindow(t)
		packed, size := *w, rapid.IntRange(1, 30).Draw(t, "block")
		for len(packed.Votes) > size && rapid.IntRange(0, 15).Draw(t, "more") > 0 {
			packed.Older, packed.Votes = append(packed.Older, reader.Pack(packed.Votes[:size], nil)), packed.Votes[size:]
		}
		earlier := packed
		earlier.Cuts.Cut = w.Cuts.LearnCut
		sums := earlier.Count(scheme)
		packed.CountOn(scheme, sums, w.Cuts.LearnCut)
		q := Query{At: Early, Stride: 2}
		if diff := cmp.Diff(w.Count(scheme), sums, butLatest) + cmp.Diff(w.Members(scheme), packed.Members(scheme)) + cmp.Diff(w.SampleFrom(q, 1), packed.SampleFrom(q, 1)); diff != "" {
			t.Fatal(diff)
		}
	})
}

func changeSum(sums *Sums, event int, change func(*Sum)) {
	sum := sums.Events[event]
	change(&sum)
	if sums.Events[event] = sum; sum == (Sum{}) {
		delete(sums.Events, event)
	}
}
