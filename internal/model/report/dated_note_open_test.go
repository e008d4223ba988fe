package report

import (
	"errors"
	"testing"

	"crest/internal/base/knownbug"
)

func TestADayAndTimeThatReplaceWordsAreANewNote(t *testing.T) {
	saved, again := Report{Remarks: "Oxygen runs out: unknown"}, Report{Remarks: "Oxygen runs out: 1/9/2020 16:00"}
	var wrong error
	if !again.HasRemarksBeyond(&saved) {
		wrong = errors.New("the time is taken for nothing new")
	}
	knownbug.Always(t, "dated-note-dropped", wrong)
}
