package alarm

import (
	"errors"
	"testing"

	"crest/internal/base/knownbug"
)

func TestARelativesAddressDoesNotFillTheCallersRow(t *testing.T) {
	var wrong error
	for _, words := range []string{"We are on the roof my mom lives at 12 Elm Street", "Mom was taken to 12 Elm Street"} {
		if rows := newBoard(newBench(t)).saveEach(texts("We are trapped on the roof, please help"), texts(words)); rows[0].Name == "12 Elm Street" {
			wrong = errors.New("the rows are " + summary(rows))
		}
	}
	knownbug.Always(t, "relatives-address-fills-own-row", wrong)
}
