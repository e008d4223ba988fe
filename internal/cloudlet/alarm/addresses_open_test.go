package alarm

import (
	"errors"
	"testing"

	"crest/internal/base/knownbug"
)

func TestAnUnlistedTownAfterHerAddressGivesACallerNoSecondRow(t *testing.T) {
	var wrong error
	if rows := newBoard(newBench(t)).saveEach(texts("We are trapped at 12 Oak Street"), texts("Still trapped at 12 Oak Street Pellam")); len(rows) != 1 {
		wrong = errors.New("the rows are " + summary(rows))
	}
	knownbug.Always(t, "word-beside-an-address-parts-it", wrong)
}
