package alarm

import (
	"errors"
	"testing"

	"crest/internal/base/knownbug"
	"crest/internal/model/report"
)

func TestAPinFarFromItsSendersAddressJoinsNoRowWithoutAStreetFile(t *testing.T) {
	later := says("a", "call 504-555-5707", "")
	later.Location = &report.Location{Lat: 29.4285, Lon: -89.85, AccuracyM: 10}
	var wrong error
	if rows := newBoard(newBench(t)).saveEach(says("a", atElm, ""), later); len(rows) == 1 {
		wrong = errors.New("the rows are " + summary(rows))
	}
	knownbug.Always(t, "own-pin-joins-far-address", wrong)
}
