package alarm

import "testing"

func TestACallerWhoIsAtARelativesHouseFillsTheirOwnRow(t *testing.T) {
	rows := newBoard(newBench(t)).saveEach(texts("We are trapped, help"), texts("We are at my mom's house at 500 Heron Drive"))
	failIf(t, len(rows) != 1 || rows[0].Name == "", rows)
}
