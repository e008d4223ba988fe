package alarm

import (
	"fmt"
	"slices"
	"testing"

	"crest/internal/base/knownbug"
)

func TestAFireAtAnUnnamedOtherPlaceAddsNoPoints(t *testing.T) {
	addsPoints := func(later string) error {
		for _, row := range newBoard(newBench(t)).saveEach(texts(atElm), texts(later)) {
			if row.Weigh(row.Received); row.Text == atElm && slices.Contains(row.Reasons, "fire, smoke or gas") {
				return fmt.Errorf("after %q, her own row has a fire", later)
			}
		}
		return nil
	}
	if err := addsPoints("There is a fire at 900 Harbor Road"); err != nil {
		t.Fatal(err)
	}
	knownbug.Always(t, "fire-elsewhere-adds-points", addsPoints("There is a fire on the other side of town"))
}
