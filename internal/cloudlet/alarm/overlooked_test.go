package alarm

import (
	"strings"
	"testing"

	"crest/internal/hub/calls"
	"crest/internal/model/call"
)

func TestASecondPleaThatAnEarlierReaderPassedOverIsSent(t *testing.T) {
	d := newBoard(newBench(t))
	d.save(says("ana", "I need help", ""), says("ana", "Help, fire at 12 Elm Street", ""))
	d.cursor.Marks[0], d.cursor.Earlier = shortMark(2, must(d.Log.Hash(2))), 2
	if got := summary(d.settle()); !strings.Contains(got, "12 Elm Street") {
		t.Errorf("the rows are %s", got)
	}
}

func TestAPossiblePleaThatAnEarlierReleaseHasSavedIsListed(t *testing.T) {
	d := newBoard(newBench(t))
	d.save(says("ana", "I feel dizzy", ""), says("bob", "A tree is down on Elm Street", ""))
	d.cursor.Marks[0], d.cursor.Earlier = shortMark(2, must(d.Log.Hash(2))), 2
	d.settle()
	rows, _, err := d.hub.Page(calls.Query{States: []call.State{call.Open}, Kind: call.DoubtfulKind, Limit: 9})
	if err != nil || len(rows) != 1 || rows[0].Text != "I feel dizzy" {
		t.Errorf("the possible pleas are %+v, %v", rows, err)
	}
}
