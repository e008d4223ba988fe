package alarm

import (
	"errors"
	"testing"

	"crest/internal/base/knownbug"
)

func TestAnAddressWithTheSendersKidsFillsNoBrothersRow(t *testing.T) {
	rows := newBoard(newBench(t)).saveEach(texts("Help we are trapped"), texts("My brother is trapped on his roof"), texts("12 Elm Street, my kids are here too"))
	var wrong error
	if rows[1].Name != "" {
		wrong = errors.New("the rows are " + summary(rows))
	}
	knownbug.Always(t, "kids-address-fills-brothers-row", wrong)
}
