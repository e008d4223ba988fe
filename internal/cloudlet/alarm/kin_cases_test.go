package alarm

import (
	"testing"
	"time"

	"crest/internal/hub/calls"
	"crest/internal/model/call"
)

const forFather = "My father is not breathing"

func failIf(t *testing.T, wrong bool, rows []calls.Row) {
	t.Helper()
	if wrong {
		t.Error("the rows are", summary(rows))
	}
}

func TestAnOwnerStaysWithItsRowWhenKinAreSetApart(t *testing.T) {
	d := newBoard(newBench(t))
	first := d.saveEach(texts(atElm), texts(forFather))[0]
	must(0, d.hub.Decide(t.Context(), call.Decision{ID: first.ID, State: call.Acknowledged, Owner: new("Boat 3"), By: "ops", Seen: first.Version}, time.Now()))
	rows := d.saveEach(texts("He is at 40 Oak Avenue"))
	failIf(t, rows[1].Owner != "", rows)
}

func TestARelativesAddressDoesNotFillTheSendersRow(t *testing.T) {
	rows := newBoard(newBench(t)).saveEach(texts("My brother is trapped on his roof"), texts("Help we are trapped"), texts("He is at 40 Oak Avenue"))
	failIf(t, rows[1].Name != "", rows)
}

func TestARowWithOnlyAStreetShowsTheSecondPlea(t *testing.T) {
	rows := newBoard(newBench(t)).saveEach(texts("We are trapped on Elm Street"), texts(forFather))
	failIf(t, len(rows[0].History) == 1, rows)
}

func TestAGateCodeIsNoPlace(t *testing.T) {
	rows := newBoard(newBench(t)).saveEach(texts(atElm), texts(forFather), texts("The gate code is 4412"))
	failIf(t, rows[1].Name != "", rows)
}

func TestACorrectionAboutOnlyOneOfThemKeepsTheCount(t *testing.T) {
	rows := newBoard(newBench(t)).saveEach(says("a", "40 residents are trapped at 12 Oak Street", ""), correcting(1, says("a", "Only one of us can swim", "")))
	failIf(t, rows[0].People != 40, rows)
}

func TestARowWhoseClosingIsUndoneShowsWhatWasWrittenMeanwhile(t *testing.T) {
	const word = "The dog is with us"
	d := newBoard(newBench(t))
	d.setClock(0)
	must(0, d.decide(d.saveEach(texts(atElm), texts(forFather))[0], call.Closed))
	closing := d.journal.CallEntries()
	d.setClock(time.Minute)
	first := d.saveEach(texts(word))[0]
	must(0, d.hub.Decide(t.Context(), call.Decision{ID: first.ID, Undo: closing, By: "ops", Seen: first.Version}, time.Now().Add(time.Hour)))
	rows := d.rows()
	if rows[0].State != call.Open {
		t.Fatal("the rows are", summary(rows))
	}
	failIf(t, rows[0].LatestText != word, rows)
}

func TestAStrayNounInACorrectionReplacesNoAddress(t *testing.T) {
	for _, word := range []string{"The gate code is 4412", "Only one of us can swim"} {
		rows := newBoard(newBench(t)).saveEach(says("a", atElm, ""), correcting(1, says("a", word, "")))
		failIf(t, len(rows) != 1 || rows[0].Name != "12 Elm Street", rows)
	}
}
