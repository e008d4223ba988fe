package alarm

import (
	"testing"
	"time"

	"crest/internal/model/call"
)

func TestAForeignTextThatTravelsAgainMakesNoSecondRow(t *testing.T) {
	d := newBoard(newBench(t))
	d.setClock(0)
	rows := d.saveEach(says("ana", "Wir sind eingeschlossen bitte kommen Sie schnell", ""), says("ana", "help", ""))
	must(0, d.decide(rows[0], call.Closed))
	d.restart()
	d.hearOf("ana", time.Now())
	d.settle()
	rows = d.settle()
	failIf(t, len(rows) != 1 || rows[0].State != call.Closed || rows[0].History[2].Kind != call.UnreadKind, rows)
}
