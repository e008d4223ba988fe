package alarm

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"crest/internal/cloudlet/store"
	"crest/internal/hub/calls"
	"crest/internal/model/call"
	"crest/internal/model/report"
)

const (
	motherTrapped = "My mother is trapped under the roof at 12 Elm Street"
	elmBurns      = "Help, 12 Elm Street is on fire"
	fireIsOut     = "The fire is out"
)

func rowsWith(rows []calls.Row, reporter, text string) []calls.Row {
	return slices.DeleteFunc(slices.Clone(rows), func(row calls.Row) bool {
		return row.Reporter != reporter || !slices.ContainsFunc(row.History, func(p calls.Past) bool { return p.Message != nil && p.Text == text })
	})
}

// The model: every word after a plea is in a row, no good news of another trouble marks the plea's row, and the way changes nothing.
func TestConversationsEndAlikeByLinkRestartCutAndCarrier(t *testing.T) {
	topics := [][]string{
		{elmBurns, fireIsOut}, {"Joe Smith is missing from 12 Elm Street", "Joe Smith was found"},
		{"Is anybody coming?", "The gate is blue"}, {"The power is out", "The power is back"},
	}
	for seed := range uint64(3) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			const phones = 8
			dice, rounds := rand.New(rand.NewPCG(seed, 9)), make([][]report.Report, 3)
			for n := range phones {
				phone := fmt.Sprint("phone-", n)
				rounds[0] = append(rounds[0], says(phone, []string{atElm, motherTrapped}[n%2], ""))
				for i, topic := range dice.Perm(len(topics))[:len(rounds)-1] {
					rounds[i+1] = append(rounds[i+1], says(phone, topics[topic][0], ""), says(phone, topics[topic][1], ""))
				}
			}
			gap := []time.Duration{time.Minute, 4 * time.Hour, 30 * time.Hour}[seed]
			send := func(afterRound func(*board)) *board {
				d := newBoard(newBench(t))
				for i, round := range rounds {
					d.setClock(time.Duration(i) * gap)
					d.save(slices.Clone(round)...)
					afterRound(d)
				}
				return d
			}
			want, cutOff := send(func(d *board) { d.settle() }).rows(), send(func(*board) {})
			carrier := newBoard(newBenchAt(t, "p2"))
			carrier.setClock(3 * gap)
			carrier.save(cutOff.export(cutOff.Log.Head())...)
			ways := map[string][]calls.Row{
				"link": want, "restart": send(func(d *board) { d.settle(); d.restart() }).rows(), "cut": cutOff.settle(), "carrier": carrier.settle(),
			}
			for way, rows := range ways {
				for _, r := range slices.Concat(rounds...) {
					if len(rowsWith(rows, r.Reporter, r.Text)) == 0 {
						t.Errorf("by %s, %q of %s is in no row", way, r.Text, r.Reporter)
					}
				}
				for _, plea := range rounds[0] {
					got := callsRow(rows, plea.Reporter)
					if got != callsRow(want, plea.Reporter) || slices.ContainsFunc(rowsWith(rows, plea.Reporter, plea.Text), isMarked) {
						t.Errorf("by %s: %s\nby link: %s", way, got, callsRow(want, plea.Reporter))
					}
				}
			}
		})
	}
}

func TestACarrierThatLacksAPleaDoesNotEndIt(t *testing.T) {
	home := newBoard(newBench(t))
	home.setClock(0)
	home.saveEach(says("a", motherTrapped, ""))
	home.save(ticks("a", elmBurns, ""), says("a", fireIsOut, ""))
	carrier := home.neighbour()
	carrier.save(home.export(4)[2:]...)
	if rows := carrier.settle(); len(rowsWith(rows, "a", fireIsOut)) == 0 || slices.ContainsFunc(rows, isMarked) {
		t.Error("the rows are", summary(rows))
	}
}

func TestACarriedCallFindsWhatItsSenderWroteAtTheCarrier(t *testing.T) {
	home := newBoard(newBench(t))
	home.setClock(0)
	home.save(says("a", trapped, ""))
	carrier := home.neighbour()
	carrier.setClock(time.Minute)
	carrier.saveEach(says("a", "12 Elm Street", ""))
	carrier.setClock(2 * time.Hour)
	others := make([]report.Report, remembered+1)
	for n := range others {
		others[n] = says(fmt.Sprint("phone-", n), "hello", "")
	}
	carrier.save(others...)
	carrier.settle()
	if rows := carrier.saveEach(home.export(1)...); len(rowsWith(rows, "a", "12 Elm Street")) == 0 {
		t.Error("the rows are", summary(rows))
	}
}

func TestALateWordReopensNoRowThatWasClosedLongBefore(t *testing.T) {
	d := newBoard(newBench(t))
	d.setClock(0)
	must(0, d.decide(d.saveEach(says("a", atElm, ""))[0], call.Closed))
	d.setClock(5 * time.Hour)
	if rows := d.saveEach(says("a", "Is the shelter open?", "")); summary(rows) != "clo|12 Elm Street||1" {
		t.Error("the rows are", summary(rows))
	}
	if rows := d.saveEach(says("a", trapped, "")); len(rowsWith(rows, "a", "Is the shelter open?")) == 0 {
		t.Error("a new call lacks the word before it:", summary(rows))
	}
}

func TestACallTakesAlongAllThatLedUpToIt(t *testing.T) {
	d := newBoard(newBench(t))
	d.setClock(0)
	var words []report.Report
	for n := range 2 * mostEarlier {
		words = append(words, says("a", fmt.Sprint("good morning ", n), ""))
	}
	d.save(slices.Clone(words)...)
	d.settle()
	d.restart()
	rows := d.saveEach(says("a", trapped, ""))
	for _, r := range words {
		if len(rowsWith(rows, "a", r.Text)) == 0 {
			t.Errorf("%q is in no row", r.Text)
		}
	}
}

func TestAnUnreadPleaHasARowWhichItsAddressFills(t *testing.T) {
	for _, plea := range []string{"Mein Vater atmet nicht", "Het water stijgt, wij zitten vast op zolder", "Gas im Haus, meine Frau ist bewusstlos", "Помогите, мы на крыше"} {
		if rows := newBoard(newBench(t)).saveEach(says("a", plea, "555 0101"), says("a", "12 Elm Street", "555 0101")); len(rowsWith(rows, "a", plea)) == 0 || !strings.Contains(summary(rows), "|12 Elm Street|") {
			t.Errorf("after %q the rows are %s", plea, summary(rows))
		}
	}
}

func TestATextedAllClearMustBeLaterThanEveryPlea(t *testing.T) {
	at := func(second int, text string) report.Report {
		return report.Report{Reporter: "sms-a", Relayed: true, Text: text, Time: fmt.Sprintf("2027-01-05T12:00:%02dZ", second)}
	}
	for second, marks := range map[int]bool{5: false, 9: false, 10: true} {
		rows := newBoard(newBench(t)).saveEach(at(1, atElm), at(9, "We are trapped again at 12 Elm Street"), at(second, "We are safe now"))
		if slices.ContainsFunc(rows, isMarked) != marks {
			t.Errorf("with an all-clear at second %d the rows are %s", second, summary(rows))
		}
	}
}

// damagedLog fails every scan that covers one seq, before it gives any report.
type damagedLog struct {
	*store.Store
	seq atomic.Uint64
}

func (l *damagedLog) Scan(after, through uint64, fn func(store.Saved) error) error {
	if seq := l.seq.Load(); after < seq && seq <= through {
		return store.ErrCorrupt
	}
	return l.Store.Scan(after, through, fn)
}

func (l *damagedLog) Get(seq uint64) (store.Saved, error) {
	if seq == l.seq.Load() {
		return store.Saved{}, store.ErrCorrupt
	}
	return l.Store.Get(seq)
}

func TestADamagedReportHoldsUpNoCallAndFollowsOnceMended(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newSmallFleet(t, 1, 1)
		s := f.sites[0]
		s.restart()
		log := &damagedLog{Store: s.Log}
		log.seq.Store(1)
		s.alarm.reports = log
		for _, r := range []report.Report{says("a", motherTrapped, ""), says("a", "The gate is blue", ""), says("b", trapped, ""), says("b", "40 Oak Avenue", "")} {
			_, _, err := s.Log.Save(t.Context(), &r, nil)
			must(0, err)
		}
		f.link(s)
		time.Sleep(time.Minute)
		if shown := f.texts(); shown[trapped] != "b" || shown["40 Oak Avenue"] != "b" {
			t.Error("beside the damage the hub has", shown)
		}
		log.seq.Store(0)
		time.Sleep(time.Minute + 3*retryPause)
		if shown := f.texts(); len(shown) != 4 {
			t.Error("after the repair the hub has", shown)
		}
	})
}

func TestACloudletWithANewDiskEndsNoPleaThatItHasLost(t *testing.T) {
	for _, later := range [][]string{{elmBurns, fireIsOut}, {"Joe Smith is missing from 12 Elm Street", "Joe Smith was found"}, {elmBurns, "False alarm"}, {rescued}} {
		lost := newBoard(newBench(t))
		lost.setClock(0)
		lost.saveEach(says("a", motherTrapped, ""))
		d := &board{bench: newBench(t), journal: lost.journal, hub: lost.hub}
		d.cursor = lost.cursor
		d.setClock(time.Minute)
		for _, text := range later {
			d.save(says("a", text, ""))
		}
		if rows := d.settle(); slices.ContainsFunc(rowsWith(rows, "a", motherTrapped), isMarked) {
			t.Errorf("after %q the rows are %s", later, summary(rows))
		}
	}
}
