package call

import (
	"slices"
	"testing"
)

// A cloudlet runs on an older folder, which lacks a possible plea that the hubs ask for. The true folder must offer that again.
func TestALogThatLacksAPossiblePleaEndsTheOtherLogsMarks(t *testing.T) {
	for _, lost := range []bool{false, true} {
		var c Cursor
		whole, common := Mark{Seq: 91, Hash: 7}, Mark{Seq: 1, Hash: 3}
		c.Advance(&Batch{Through: whole})
		c.Advance(&Batch{Through: common, Stubs: Stubs{{Lost: lost}}})
		if slices.Contains(c.Marks[:], whole) == lost || c.Marks[0] != common {
			t.Errorf("with a lost stub: %v: the marks are %v", lost, c.Marks)
		}
	}
}
