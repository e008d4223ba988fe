package alarm

import (
	"strings"
	"testing"
)

func TestASecondPleaThatAnEarlierReaderPassedOverIsSent(t *testing.T) {
	d := newBoard(newBench(t))
	d.save(says("ana", "I need help", ""), says("ana", "Help, fire at 12 Elm Street", ""))
	d.cursor.Marks[0], d.cursor.Earlier = shortMark(2, must(d.Log.Hash(2))), 2
	if got := summary(d.settle()); !strings.Contains(got, "12 Elm Street") {
		t.Errorf("the rows are %s", got)
	}
}
