package alarm

import (
	"errors"
	"slices"
	"testing"

	"crest/internal/base/knownbug"
	"crest/internal/hub/calls"
)

func TestASecondTextedPleaForAFatherInTheRoomHasItsPlace(t *testing.T) {
	rows := newBoard(newBench(t)).saveEach(texts(atElm), texts(forFather))
	failIf(t, rows[0].LatestText != forFather || !slices.ContainsFunc(rows[1].History, func(p calls.Past) bool { return p.Text == atElm }), rows)
	var wrong error
	if rows[1].Name == "" {
		wrong = errors.New("the rows are " + summary(rows))
	}
	knownbug.Always(t, "relatives-row-lacks-place", wrong)
}
