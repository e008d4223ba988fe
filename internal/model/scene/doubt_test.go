package scene

import (
	"math"
	"testing"

	"crest/internal/model/call"
)

func TestANoteAtTheHubsHidesNoReopeningFromAcrossACut(t *testing.T) {
	var m Message
	m.Note(Mark{Stamp: Stamp{1, 1}, State: call.Open, Apart: true})
	m.Note(Mark{Stamp: Stamp{2, 2}, State: call.Open})
	m.Note(Mark{Stamp: Stamp{3, 3}, State: call.Closed, After: 2})
	if got := m.standingMark(m.Marks[0].As, math.MaxUint64).State; got != call.Open {
		t.Errorf("it is %s", got)
	}
}
