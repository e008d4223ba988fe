package alarm

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"crest/internal/base/knownbug"
	"crest/internal/hub/calls"
	"crest/internal/model/report"
)

// Each device has one call, which lacks some of its place and contact. Then others use it, and begin with something of their own.
func TestAStrangerFillsNoRowAndIsTiedToTheCall(t *testing.T) {
	openings := []string{
		"Where can I charge my phone?", "We need diapers", "Our street is flooded too", "Has anyone seen a brown dog", "Necesitamos agua",
		"The power is out", "When does the bus leave", "My sister wants to volunteer", "Woman stuck in a car, she cannot get out",
	}
	for seed := range uint64(4) {
		d, dice := newBoard(newBench(t)), rand.New(rand.NewPCG(seed, 2))
		var contacts []string
		for n := range 40 {
			device, tablet := fmt.Sprint([]string{"kiosk-", report.FormPrefix}[n%2], n), dice.IntN(2) == 0
			send := func(r report.Report, mayPin bool) {
				if tablet && mayPin {
					r = pinned(r, float64(n*500), 10)
				}
				d.save(r)
			}
			send(ticks(device, "My father is trapped in his attic", ""), dice.IntN(3) > 0)
			opening := says(device, openings[dice.IntN(len(openings))], fmt.Sprint("555-0", 100+n))
			if dice.IntN(2) == 0 {
				opening.Text += ", at 5 Oak Street"
			}
			if contacts = append(contacts, opening.Contact); n%2 == 1 && dice.IntN(2) == 0 {
				opening.Contact = "" // the form needs no sign of another person
			}
			send(opening, true)
			send(says(device, "We are at 5 Oak Street", contacts[n]), true)
		}
		rows := d.settle()
		for _, row := range rows {
			isCall := func(other calls.Row) bool { return other.ID == row.Follows && other.Reporter == row.Reporter }
			if first := row.Text == "My father is trapped in his attic"; first && (row.Name != "" || row.Contact != "" || row.Calls != 1) {
				t.Errorf("seed %d: a stranger has filled %+v", seed, row)
			} else if row.Calls == 0 && !slices.ContainsFunc(rows, isCall) {
				t.Errorf("seed %d: no call is tied to %+v", seed, row)
			}
		}
		for _, contact := range contacts {
			if !slices.ContainsFunc(rows, func(row calls.Row) bool { return row.Contact == contact && row.Name == "5 Oak Street" }) {
				t.Errorf("seed %d: no row has %s and its address", seed, contact)
			}
		}
	}
}

func TestABareAddressGoesOnFromTheLastMessage(t *testing.T) {
	rowsAfter := func(texts ...string) string {
		d := newBoard(newBench(t))
		d.save(ticks("kiosk", trapped, ""))
		for _, text := range texts {
			d.save(says("kiosk", text, ""))
		}
		return whereabouts(d.settle())
	}
	const filled, apart = "5 Oak Street|0|", "|0|, 5 Oak Street|0|"
	for want, cases := range map[string][][]string{
		filled: {{"5 Oak Street"}, {"We're at 5 Oak Street."}, {"Estamos en 5 Oak Street"}, {"Please call us at 5 Oak Street"},
			{"There is no boat", "5 Oak Street"}, {"still no help", "5 Oak Street"}, {"The neighbours were rescued, we were not", "5 Oak Street"}},
		apart: {{"Is anyone at 5 Oak Street?"}, {"We are not at 5 Oak Street"}, {"We need diapers", "5 Oak Street"}, {"Our street is flooded", "hello", "5 Oak Street"},
			{"There is no bus", "5 Oak Street"}, {"I have no charger", "5 Oak Street"}, {"When does the bus leave", "5 Oak Street"}, {"My sister wants to volunteer", "5 Oak Street"}, {"Where can I charge my phone?", "5 Oak Street"}},
	} {
		for _, texts := range cases {
			if got := rowsAfter(texts...); got != want {
				t.Errorf("after %q the rows are %s", texts, got)
			}
		}
	}
	for _, text := range []string{"Please call us", "Estamos en Calle Hidalgo 12"} {
		d := newBoard(newBench(t))
		d.save(ticks("ana", trapped, ""), says("ana", text, "555 0101"))
		if rows := d.settle(); len(rows) != 1 || rows[0].Contact != "555 0101" {
			t.Errorf("after %q the rows are %s", text, whereabouts(rows))
		}
	}
}

func TestAnAddressAfterAGraveSecondMessageIsShownInBothRows(t *testing.T) {
	d := newBoard(newBench(t))
	d.save(ticks("ana", "Help, trapped at 9 Elm Street", ""), ticks("ana", trapped, ""), ticks("ana", "My mother cannot breathe", ""), says("ana", "18 Cypress Lane", "555 0101"))
	var got []string
	for _, row := range d.settle() {
		got = append(got, row.Name+"|"+row.LatestText)
	}
	if want := []string{"9 Elm Street|My mother cannot breathe", "|18 Cypress Lane", "18 Cypress Lane|18 Cypress Lane"}; !slices.Equal(got, want) {
		t.Errorf("the rows are %q", got)
	}
}

func TestALaterWordThatIsTakenBackLeavesItsRow(t *testing.T) {
	d := newBoard(newBench(t))
	d.save(ticks("a", trapped, ""), pinned(says("a", "18 Cypress Lane", "1"), 0, 10))
	filled := whereabouts(d.settle())
	d.save(correcting(2, report.Report{Reporter: "a", Withdraws: true}))
	if got := whereabouts(d.settle()); filled != "18 Cypress Lane|10|1" || got != "|0|" {
		t.Errorf("the rows were %s, and are %s", filled, got)
	}
}

// A caller's own address and that of the next person at her kiosk are the same bytes, so no rule gets both right.
func TestAStrangersBareAddressFillsNoRow(t *testing.T) {
	var wrong error
	if rows := newBoard(newBench(t)).saveEach(ticks("kiosk", trapped, ""), says("kiosk", "5 Oak Street", "")); rows[0].Name != "" {
		wrong = errors.New("the plea is shown at the stranger's address")
	}
	knownbug.Always(t, "bare-address-after-a-stranger", wrong)
}
