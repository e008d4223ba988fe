package alarm

import (
	"testing"
)

func TestAnAllClearThatNeedsNo911MarksItsRow(t *testing.T) {
	isMarkedBy := func(words string) bool {
		rows := newBoard(newBench(t)).saveEach(says("a", "We are trapped at 12 Elm Street", ""), says("a", words, ""))
		return len(rows) == 1 && rows[0].AllClear
	}
	if !isMarkedBy("We are safe now") {
		t.Fatal("a plain all-clear marks no row")
	}
	if !isMarkedBy("We are safe now, no need for 911") {
		t.Error("the row is not marked")
	}
}
