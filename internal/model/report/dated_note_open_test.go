package report

import "testing"

func TestADayAndTimeThatReplaceWordsAreANewNote(t *testing.T) {
	saved, again := Report{Remarks: "Oxygen runs out: unknown"}, Report{Remarks: "Oxygen runs out: 1/9/2020 16:00"}
	if !again.HasRemarksBeyond(&saved) || !again.HasRemarksBeyond(&Report{}) {
		t.Error("the time is taken for nothing new")
	}
}
