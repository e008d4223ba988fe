package mirror

import (
	"fmt"
	"testing"

	"crest/internal/base/knownbug"
)

// The cloudlet's whole machine is put back from an image, so no witness tells it that it is short.
func TestAMergeKeepsTheOrderAndTheSeqsOfReceipts(t *testing.T) {
	s, c, _ := scenario(t)
	older := c.image()
	s.startCloudlet()
	s.awaitStep()
	s.saveInStep("earlier", 3)
	s.loseDisk(older)
	s.stopMirror()
	s.startAlone()
	must(t, c.save("later").Err)
	c.Counted(c.Head())
	s.startMirror()
	s.awaitStep()
	got, err := c.names()
	if len(got) != 4 || err != nil {
		t.Fatalf("it holds %v, %v", got, err)
	}
	var wrong error
	if got["earlier"] != 3 || got["later"] < got["earlier"] {
		wrong = fmt.Errorf("the seqs are %v", got)
	}
	knownbug.Always(t, "merge-renumbers", wrong)
}
