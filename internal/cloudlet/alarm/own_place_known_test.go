package alarm

import (
	"fmt"
	"testing"

	"crest/internal/base/knownbug"
)

func TestACallerWhoIsAtARelativesHouseFillsTheirOwnRow(t *testing.T) {
	rows := newBoard(newBench(t)).saveEach(texts("We are trapped, help"), texts("We are at my mom's house at 500 Heron Drive"))
	var wrong error
	if len(rows) != 1 || rows[0].Name == "" {
		wrong = fmt.Errorf("the rows are %s", summary(rows))
	}
	knownbug.Always(t, "asked-for-address-misses-row", wrong)
}
