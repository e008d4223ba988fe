package alarm

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"crest/internal/hub/calls"
	"crest/internal/model/call"
	"crest/internal/model/report"
)

// callsRow gives what the row of a reporter's first call shows, and its messages.
func callsRow(rows []calls.Row, reporter string) string {
	row := rows[slices.IndexFunc(rows, func(row calls.Row) bool { return row.Reporter == reporter && row.Calls > 0 })]
	var said []string
	for _, p := range row.History {
		said = append(said, p.Says+" "+p.Text)
	}
	slices.Sort(said)
	return fmt.Sprintf("%s|%s|%s|%s|%v|%d|%q", row.Text, row.LatestText, row.Name, row.Contact, row.AllClear, row.Calls, said)
}

// nextVersion is the nth correction of a reporter's call.
func nextVersion(dice *rand.Rand, reporter string, n int) report.Report {
	r := []report.Report{
		ticks(reporter, fmt.Sprintf("We are trapped at %d Oak Street", 20+n), ""), ticks(reporter, atElm+", "+[]string{"hurry", "please", "help", "quick", "now"}[n], ""),
		says(reporter, fmt.Sprintf("Sorry, it is %d Fir Street", 30+n), ""), says(reporter, "We have been rescued"+"!!!!!"[:n], ""), {Reporter: reporter, Withdraws: true},
	}[dice.IntN(5)]
	r.ID, r.CorrectsID = fmt.Sprint("v", n+1), fmt.Sprint("v", n)
	return r
}

// The first correction of each call is held without what it corrects. Others follow it, during the hold and after it.
func TestACallThatIsCorrectedDuringAHoldEndsAsWithoutOne(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			dice := rand.New(rand.NewPCG(seed, 4))
			var pleas, held, after []report.Report
			for n := range 30 {
				reporter := fmt.Sprint([]string{"phone-", report.FormPrefix}[n%2], n)
				pleas = append(pleas, withID("v0", "", ticks(reporter, atElm, []string{"", "555 0101"}[dice.IntN(2)])))
				during, first := 1+dice.IntN(3), nextVersion(dice, reporter, 0)
				first.Corrects, first.CorrectsID = uint64(n+1), ""
				held = append(held, first)
				for version, all := 1, during+dice.IntN(3); version < all; version++ {
					if next := nextVersion(dice, reporter, version); version < during {
						held = append(held, next)
					} else {
						after = append(after, next)
					}
				}
			}
			want := newBoard(newBench(t)).saveEach(slices.Concat(pleas, held, after)...)
			d := newBoard(newBench(t))
			d.saveEach(pleas...)
			d.hold(held...)
			must(0, d.Log.Resume(t.Context()))
			got := d.saveEach(after...)
			for _, plea := range pleas {
				if a, b := callsRow(got, plea.Reporter), callsRow(want, plea.Reporter); a != b {
					t.Errorf("got %s\nwant %s", a, b)
				}
			}
		})
	}
}

func TestWordsThatComeBeforeTheirCallEndAsIfTheyHadFollowedIt(t *testing.T) {
	dice, early, inOrder := rand.New(rand.NewPCG(1, 5)), newBoard(newBench(t)), newBoard(newBench(t))
	var reporters []string
	for n := range 200 {
		sent := []call.Call{from(10*n+1, call.Danger, trapped)}
		for i := range 1 + dice.IntN(4) {
			c := from(10*n+2+i, call.FollowUp, fmt.Sprint("word ", i))
			switch dice.IntN(5) {
			case 0:
				c.Place, c.House, c.OnlyPlaceOrContact = c.Text, c.Text, true
			case 1:
				c.Contact, c.OnlyPlaceOrContact = fmt.Sprint("555 010", i), dice.IntN(2) == 0
			case 2:
				c.Says, c.Text = call.TakenBack, ""
			}
			if i > 0 && dice.IntN(3) == 0 {
				c.Corrects = sent[i].Key
			}
			sent = append(sent, c)
		}
		reporters = append(reporters, fmt.Sprint("phone-", n))
		for i := range sent {
			sent[i].Reporter = reporters[n]
		}
		early.deliver("far", sent[1:]...)
		early.deliver("near", sent[0])
		inOrder.deliver("near", sent[0])
		inOrder.deliver("far", sent[1:]...)
	}
	got, want := early.rows(), inOrder.rows()
	for _, reporter := range reporters {
		if a, b := callsRow(got, reporter), callsRow(want, reporter); a != b {
			t.Errorf("got %s\nwant %s", a, b)
		}
	}
	for _, row := range got {
		leadsBack := func(other calls.Row) bool {
			return other.ID == row.Follows && slices.Contains(other.SameSender, row.ID)
		}
		if row.Calls == 0 && !slices.ContainsFunc(got, leadsBack) {
			t.Errorf("no call is tied to %+v", row)
		}
	}
}

func TestAHeldAllClearOutlastsNoPleaThatComesOnlyFromTheLog(t *testing.T) {
	d, safe, plea := newBoard(newBench(t)), from(2, call.AllClear, rescued), from(3, call.FollowUp, "come back")
	held := safe
	held.Seq, held.Received = 0, safe.Received.Add(time.Minute)
	d.deliver("near", from(1, call.Danger, trapped), held, plea, safe)
	if got := words(d.rows()); got != trapped+"|come back" {
		t.Error("the rows are", got)
	}
}

func TestNoRowStaysMarkedOnceItsSenderWritesOn(t *testing.T) {
	moved, takeBack := says("a", "We moved to 16 Cedar Street", ""), report.Report{Reporter: "a", Withdraws: true}
	safeAtElm := says("a", "We are safe now at 12 Elm Street, we were rescued", "")
	for name, sent := range map[string][]report.Report{
		"an address is given again":              {ticks("a", atElm, ""), moved, correcting(2, takeBack), moved},
		"one of two that give it is taken back":  {ticks("a", atElm, ""), moved, moved, correcting(2, takeBack)},
		"an all-clear becomes a plea elsewhere":  {pinned(ticks("a", atElm, ""), 0, 10), safeAtElm, correcting(2, pinned(ticks("a", onTheRoof, ""), 900, 10))},
		"an all-clear is taken back":             {ticks("a", atElm, ""), ticks("a", "Trapped at 40 Oak Avenue", ""), safeAtElm, correcting(3, takeBack)},
		"a word may be about either of two rows": {ticks("a", atElm, ""), ticks("a", "Trapped at 40 Oak Avenue", ""), safeAtElm, says("a", "wait, come back", "")},
	} {
		if rows := newBoard(newBench(t)).saveEach(sent...); slices.ContainsFunc(rows, isMarked) {
			t.Errorf("%s: the rows are %s", name, summary(rows))
		}
	}
}

// Each phone calls, reports other things, gives good news, and corrects or takes back any of that. Some of it is held for a mirror.
func TestOnlyASendersLastWordOnTheirCallMarksItsRow(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			const phones, rounds = 40, 6
			d, dice := newBoard(newBench(t)), rand.New(rand.NewPCG(seed, 6))
			// ofCall says of each phone's messages whether they are versions of a call.
			ofCall, mayMark, sent := map[string][]bool{}, map[string]bool{}, map[string][]string{}
			for round := range rounds {
				var reports []report.Report
				for n := range phones {
					phone := fmt.Sprint("phone-", n)
					r, good := says(phone, "", ""), false
					switch kind := dice.IntN(7); {
					case round == 0 || kind == 0:
						r = ticks(phone, trapped, "")
					case kind < 4:
						r.Text = []string{"There is a gas leak", "wait, come back", "There is no boat"}[kind-1]
					case kind < 6:
						r.Text, good = []string{"We have been rescued", "False alarm"}[kind-4], true
					default:
						r.Withdraws, good = true, true
					}
					r.ID = fmt.Sprint(round)
					isVersion := r.Danger
					if round > 0 && (r.Withdraws || dice.IntN(2) == 0) {
						target := dice.IntN(round)
						r.CorrectsID, isVersion = fmt.Sprint(target), isVersion || ofCall[phone][target]
						ofCall[phone][target] = isVersion // a later correction of it replaces this one
						good = good && isVersion
					}
					ofCall[phone], mayMark[phone], reports = append(ofCall[phone], isVersion), good, append(reports, r)
					sent[phone] = append(sent[phone], r.Text+"/"+r.CorrectsID)
				}
				if round > 0 && dice.IntN(3) == 0 {
					d.hold(reports...)
					must(0, d.Log.Resume(t.Context()))
				} else {
					d.save(reports...)
				}
				rows := d.settle()
				for phone, good := range mayMark {
					stands := func(row calls.Row) bool { return row.Reporter == phone && !row.AllClear }
					if !good && !slices.ContainsFunc(rows, stands) {
						t.Errorf("after %q no row stands", sent[phone])
					}
				}
			}
		})
	}
}

func TestACarriedCallShowsOnceWhicheverComesFirst(t *testing.T) {
	original := from(1, call.Danger, trapped)
	original.Origin = report.OriginID{Producer: "retired", Boot: 7, Counter: 1}
	carried, held, takenBack := original, original, from(9, call.TakenBack, "")
	carried.Seq, held.Seq, takenBack.Corrects = 5, 0, original.Key
	producers := map[bool]string{false: "retired", true: "other"}
	for name, sent := range map[string][2]call.Call{"the original": {original, carried}, "the copy": {carried, original}, "a held original": {held, carried}} {
		d := newBoard(newBench(t))
		d.deliver(producers[sent[0].Seq == 5], sent[0])
		must(0, d.decide(d.rows()[0], call.Closed))
		d.deliver(producers[sent[1].Seq == 5], sent[1])
		once := summary(d.rows())
		if d.deliver("other", takenBack); once != "clo|||1" || summary(d.rows()) != "ope|||2 clear" {
			t.Errorf("%s first: the rows are %s, and once it is taken back %s", name, once, summary(d.rows()))
		}
	}
}
