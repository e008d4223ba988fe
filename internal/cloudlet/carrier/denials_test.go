package carrier

import (
	"encoding/json"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"pgregory.net/rapid"

	_ "crest/internal/base/seeded"
	"crest/internal/cloudlet/store"
	"crest/internal/cloudlet/votes"
	"crest/internal/model/holding"
	"crest/internal/model/report"
	"crest/internal/model/rules"
	"crest/internal/step/catalog"
	"crest/internal/step/learn"
	"crest/internal/step/tally"
)

const told, denied = "Fire at Cypress School", "There is no fire at Cypress School"

// Reports fade in the log's order. So in whatever order they are carried, each denial must come after all that it ends.
func TestACarriedReportFadesNoLaterThanItsDenial(t *testing.T) {
	log, senders := openLog(t), 0
	must(t, log.SetClock(time.Now(), time.Now(), 0))
	take := Carry(log, sync.OnceValue(rules.Default), nil)
	rapid.Check(t, func(r *rapid.T) {
		senders++
		texts, before := rapid.SliceOfN(rapid.SampledFrom([]string{told, denied}), 4, 4).Draw(r, "texts"), log.Head()
		send := func(i int) {
			var line Line
			line.Reporter, line.Text = fmt.Sprint(senders), texts[i]
			line.Origin = report.Origin{ID: fromP0(uint64(4*senders + i)), Latest: time.Unix(int64(1+i), 0)}
			data, _ := json.Marshal(line)
			_, err := take(t.Context(), Pack(data))
			must(t, err)
		}
		order := rapid.Permutation([]int{0, 1, 2, 3}).Draw(r, "order")
		for _, i := range order {
			send(i)
		}
		head, last := log.Head(), [4]uint64{}
		if send(order[3]); log.Head() != head {
			r.Fatal("a second import adds to the log")
		}
		must(t, log.Scan(before, head, func(saved store.Saved) error { last[saved.Report.Origin.ID.Counter%4] = saved.Seq; return nil }))
		for later := range texts {
			for earlier := range later {
				if texts[earlier] == told && texts[later] == denied && last[later] < last[earlier] {
					r.Fatalf("report %d outlives denial %d: their seqs are %v", earlier, later, last)
				}
			}
		}
	})
}

func TestParcelsHoldEachOrderedCopyOnce(t *testing.T) {
	from, to, r := openLog(t), openLog(t), rules.Default()
	must(t, from.SetClock(time.Now().Add(-24*time.Hour), time.Now(), 0))
	carry(t, from, 1, report.Report{Text: told})
	must(t, from.SetClock(time.Now(), time.Now(), 0))
	for n := range uint64(30) {
		carry(t, from, 2+n, report.Report{Text: told})
	}
	h, take := NewHoldings(from, func() *rules.Rules { return r }), Carry(to, rules.Default, nil)
	order, parcels := holding.Order{Copies: report.Runs{{First: fromP0(1), Count: 21}}, Room: 300, Unfaded: true}, 0
	for ; ; parcels++ {
		answer, err := ask(t.Context(), h, holding.Question{Send: order})
		if must(t, err); len(answer.Parcel) == 0 {
			break
		}
		_, err = take(t.Context(), answer.Parcel)
		must(t, err)
		order.After = answer.Through
	}
	if _, err := to.FindOrigin(fromP0(1)); err == nil || to.Head() != 20 || parcels < 2 {
		t.Errorf("%d parcels brought %d reports, and of the faded one: %v", parcels, to.Head(), err)
	}
}

func TestParcelsBringTheLapsedReportsOfTheirSenders(t *testing.T) {
	from, to := openLog(t), openLog(t)
	must(t, from.SetClock(time.Now().Add(-24*time.Hour), time.Now(), 0))
	carry(t, from, 1, report.Report{Reporter: "ann", Text: "Lapsed at home", CountedElsewhere: true})
	carry(t, from, 2, report.Report{Reporter: "ann", Text: "Faded here"})
	carry(t, from, 3, report.Report{Reporter: "bob", Text: "Lapsed at home", CountedElsewhere: true})
	carry(t, from, 4, report.Report{Reporter: "bob", Text: "Faded here"})
	must(t, from.SetClock(time.Now(), time.Now(), 0))
	carry(t, from, 5, report.Report{Reporter: "ann", Text: told})
	order := holding.Order{Copies: report.Runs{{First: fromP0(2), Count: 1}, {First: fromP0(4), Count: 2}}, Room: 16 << 10, Unfaded: true}
	parcel, _, err := NewHoldings(from, rules.Default).parcel(t.Context(), order)
	must(t, err)
	_, err = Carry(to, rules.Default, nil)(t.Context(), parcel)
	must(t, err)
	var got []string
	must(t, to.Scan(0, to.Head(), func(saved store.Saved) error {
		got = append(got, fmt.Sprint(saved.Report.Origin.ID.Counter, " ", saved.Report.CountedElsewhere))
		return nil
	}))
	if want := []string{"1 true", "2 true", "5 false"}; !slices.Equal(got, want) {
		t.Errorf("the parcel brings %q, want %q", got, want)
	}
}

func TestAParcelHasTheNoteThatEndedItsCopy(t *testing.T) {
	log := openLog(t)
	carry(t, log, 1, report.Report{Reporter: "ann", Text: "Fire"})
	_, err := log.Supersede(t.Context(), fromP0(1), fromP0(2))
	must(t, err)
	order := holding.Order{Copies: report.Runs{{First: fromP0(1), Count: 1}}, Room: 16 << 10}
	if _, through, err := NewHoldings(log, rules.Default).parcel(t.Context(), order); through != 2 {
		t.Errorf("it ends at %d: %v", through, err)
	}
}

// Ann's first report is carried in three epochs after her later messages. It must count in no epoch, or else in each of its window.
func TestALateReportStandsOnlyIfItWouldBesideItsSendersLaterMessages(t *testing.T) {
	const first, elsewhere, allClear = 5_000_000, "Fire at Heron Market", "The fire is out"
	r := rules.Default()
	r.Carried = []rules.Carried{{Run: report.Run{First: fromP0(1), Count: 1}, CountedBy: "p1"}}
	s, reader := r.Settings, tally.NewReader(r)
	in := learn.Input{Rules: r, Epoch: 1}
	for i := range 20 {
		said := report.Report{Text: []string{told, elsewhere}[i%2]}
		in.Evidence = append(in.Evidence, learn.Evidence{Features: reader.Extractor.Extract(&said, nil), Reporter: uint64(i), Value: 1, Weight: 1})
	}
	known, _ := learn.Review(&catalog.Catalog{}, in)
	scheme, err := tally.NewScheme(r, known, nil)
	must(t, err)
	for _, c := range []struct {
		later  []string
		stands bool
	}{
		{[]string{allClear}, false},
		{[]string{told, allClear}, false},
		{[]string{told, "False alarm"}, false},
		{[]string{elsewhere, told, denied}, false},
		{[]string{elsewhere, allClear}, true},
		{[]string{"The power is out", allClear}, true},
	} {
		for _, byEarlierRelease := range []bool{false, true} {
			log := openLog(t)
			must(t, log.SetClock(s.End(first-1).Add(time.Second), time.Now(), 0))
			for _, text := range c.later {
				_, _, err := log.Save(t.Context(), &report.Report{Reporter: "ann", Text: text}, nil)
				must(t, err)
			}
			must(t, log.SetClock(s.End(first+2).Add(time.Second), time.Now(), 0))
			var line Line
			line.Reporter, line.Text, line.Origin = "ann", told, report.Origin{ID: fromP0(1), Latest: time.Unix(1, 0)}
			data, _ := json.Marshal(line)
			if byEarlierRelease {
				_, _, err = log.Save(t.Context(), &line.Report, nil)
			} else {
				_, err = Carry(log, rules.Default, nil)(t.Context(), Pack(data))
			}
			must(t, err)
			late := uint64(len(c.later) + 1)
			for range 2 {
				_, err = ask(t.Context(), NewHoldings(log, rules.Default), holding.Question{Ready: report.Runs{r.Carried[0].Run}, Epoch: first + 3})
				must(t, err)
			}
			must(t, log.SetClock(s.End(first+20), time.Now(), 0))
			for epoch := int64(first + 3); epoch < first+3+int64(s.Window); epoch++ {
				cuts := tally.CutsOf(r, epoch, func(at time.Time) uint64 {
					cut, err := log.CutAt(t.Context(), at)
					must(t, err)
					return cut
				})
				window, err := votes.New(log, "p1", nil).Window(reader, cuts, tally.Final)
				must(t, err)
				members := window.Members(scheme)
				stands := slices.ContainsFunc(members, func(m tally.Member) bool { return m.Seq == late })
				if revived := slices.ContainsFunc(members, func(m tally.Member) bool { return m.Seq > late }); stands != c.stands || revived || log.Head() > late+2 {
					t.Errorf("before %q, imported by an earlier release (%t): in epoch %d, %v count of %d", c.later, byEarlierRelease, epoch-first, members, log.Head())
				}
			}
		}
	}
}
