package alarm

import (
	"slices"
	"testing"
	"time"

	"crest/internal/hub/calls"
	"crest/internal/model/call"
)

func TestAForeignTextThatTravelsAgainMakesNoSecondRow(t *testing.T) {
	d := newBoard(newBench(t))
	d.setClock(0)
	rows := d.saveEach(says("ana", "Wir sind eingeschlossen bitte kommen Sie schnell", ""), says("ana", "help", ""))
	for _, row := range rows {
		must(0, d.decide(row, call.Closed))
	}
	before := d.rows()
	d.restart()
	d.hearOf("ana", time.Now())
	d.settle()
	rows = d.settle()
	isOpen := func(row calls.Row) bool { return row.State != call.Closed }
	failIf(t, summary(rows) != summary(before) || len(rows) != 2 || slices.ContainsFunc(rows, isOpen) || rows[0].Kind != call.UnreadKind, rows)
}
