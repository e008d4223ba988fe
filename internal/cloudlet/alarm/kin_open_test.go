package alarm

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"crest/internal/base/knownbug"
	"crest/internal/hub/calls"
	"crest/internal/model/call"
)

const forFather = "My father is not breathing"

func rowsAreWrongIf(wrong bool, rows []calls.Row) error {
	if wrong {
		return errors.New("the rows are " + summary(rows))
	}
	return nil
}

func TestAnOwnerStaysWithItsRowWhenKinAreSetApart(t *testing.T) {
	d := newBoard(newBench(t))
	first := d.saveEach(texts(atElm), texts(forFather))[0]
	must(0, d.hub.Decide(t.Context(), call.Decision{ID: first.ID, State: call.Acknowledged, Owner: new("Boat 3"), By: "ops", Seen: first.Version}, time.Now()))
	rows := d.saveEach(texts("He is at 40 Oak Avenue"))
	knownbug.Always(t, "owner-leaks-to-former-kin", rowsAreWrongIf(rows[1].Owner != "", rows))
}

func TestARelativesAddressDoesNotFillTheSendersRow(t *testing.T) {
	rows := newBoard(newBench(t)).saveEach(texts("My brother is trapped on his roof"), texts("Help we are trapped"), texts("He is at 40 Oak Avenue"))
	knownbug.Always(t, "his-address-fills-senders-row", rowsAreWrongIf(rows[1].Name != "", rows))
}

func TestARowWithOnlyAStreetShowsTheSecondPlea(t *testing.T) {
	rows := newBoard(newBench(t)).saveEach(texts("We are trapped on Elm Street"), texts(forFather))
	knownbug.Always(t, "street-row-misses-second-plea", rowsAreWrongIf(len(rows[0].History) == 1, rows))
}

func TestAGateCodeIsNoPlace(t *testing.T) {
	rows := newBoard(newBench(t)).saveEach(texts(atElm), texts(forFather), texts("The gate code is 4412"))
	knownbug.Always(t, "gate-code-becomes-place", rowsAreWrongIf(rows[1].Name != "", rows))
}

func TestACorrectionAboutOnlyOneOfThemKeepsTheCount(t *testing.T) {
	rows := newBoard(newBench(t)).saveEach(says("a", "40 residents are trapped at 12 Oak Street", ""), correcting(1, says("a", "Only one of us can swim", "")))
	knownbug.Always(t, "only-shrinks-count", rowsAreWrongIf(rows[0].People != 40, rows))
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
	knownbug.Always(t, "undone-closing-misses-word", rowsAreWrongIf(rows[0].LatestText != word, rows))
}

func TestAnAnswerGoesToNoReceiptOfItsRowsKin(t *testing.T) {
	d := newBoard(newBench(t))
	first := d.saveEach(says("tablet", "My sister is trapped at 12 Elm Street", ""), says("tablet", forFather, ""))[0]
	must(0, d.hub.Decide(t.Context(), call.Decision{ID: first.ID, Answer: &call.Answer{Text: "A boat is on its way"}, By: "ops", Seen: first.Version}, time.Now()))
	i := slices.IndexFunc(d.journal.entries, func(e *call.Entry) bool { return e.Decision != nil })
	var wrong error
	for _, receipts := range d.journal.entries[i].Decision.Answer.To {
		if len(receipts) > 1 {
			wrong = fmt.Errorf("it goes to %d receipts", len(receipts))
		}
	}
	knownbug.Always(t, "answer-reaches-kins-receipt", wrong)
}
