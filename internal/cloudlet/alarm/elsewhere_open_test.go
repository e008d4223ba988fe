package alarm

import (
	"errors"
	"testing"
	"time"

	"crest/internal/base/knownbug"
	"crest/internal/hub/calls"
	"crest/internal/model/report"
)

// thenWrites has someone call, and then write at the same cloudlet or at another, which has heard of the call.
func thenWrites(t *testing.T, elsewhere bool, plea, later report.Report) []calls.Row {
	d := newBoard(newBench(t))
	d.setClock(0)
	d.saveEach(plea)
	if elsewhere {
		d = d.neighbour()
		d.setClock(time.Minute)
		d.settle()
		d.hearOf(plea.Reporter, time.Now())
	}
	return d.saveEach(later)
}

func TestAnAllClearAtAnotherCloudletMarksItsRow(t *testing.T) {
	isUnmarked := func(elsewhere bool) error {
		if rows := thenWrites(t, elsewhere, says("a", atElm, ""), says("a", "We were rescued, we are safe now", "")); !rows[0].AllClear {
			return errors.New("the rows are " + summary(rows))
		}
		return nil
	}
	must(0, isUnmarked(false))
	knownbug.Always(t, "word-elsewhere-leaves-its-row", isUnmarked(true))
}

func TestATextedAddressAtAnotherCloudletFillsItsRow(t *testing.T) {
	isUnplaced := func(elsewhere bool) error {
		if rows := thenWrites(t, elsewhere, texts("Help we are trapped"), texts("We are at 12 Elm Street")); rows[0].Name == "" {
			return errors.New("the rows are " + summary(rows))
		}
		return nil
	}
	must(0, isUnplaced(false))
	knownbug.Always(t, "word-elsewhere-leaves-its-row", isUnplaced(true))
}
