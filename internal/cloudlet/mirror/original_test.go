package mirror

import (
	"testing"

	"crest/internal/cloudlet/store"
)

func TestAnOriginalThatIsPutBackKeepsItsSeqsAgainstTheVoidsOfAStandIn(t *testing.T) {
	s, c, id := scenario(t)
	s.stopMirror()
	c.want("c", store.Result{Seq: 3})
	c.want("d", store.Result{Seq: 4})
	original := c.image()
	c.swapDisk("")
	s.startMirror()
	s.startCloudlet()
	s.awaitStep()
	s.saveInStep("e", 4)
	s.saveInStep("f", 5)
	s.loseDisk(original)
	s.startCloudlet()
	s.wantBoth(seqs{"a": 1, "b": 2, "c": 3, "d": 4, "e": 5, "f": 6}, id, true)
}
