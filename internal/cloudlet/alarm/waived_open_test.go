package alarm

import (
	"errors"
	"testing"

	"crest/internal/base/knownbug"
)

func TestAnAllClearThatNeedsNo911MarksItsRow(t *testing.T) {
	isMarkedBy := func(words string) bool {
		rows := newBoard(newBench(t)).saveEach(says("a", "We are trapped at 12 Elm Street", ""), says("a", words, ""))
		return len(rows) == 1 && rows[0].AllClear
	}
	if !isMarkedBy("We are safe now") {
		t.Fatal("a plain all-clear marks no row")
	}
	var wrong error
	if !isMarkedBy("We are safe now, no need for 911") {
		wrong = errors.New("the row is not marked")
	}
	knownbug.Always(t, "no-need-for-911-is-a-plea", wrong)
}
