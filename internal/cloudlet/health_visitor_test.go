package cloudlet

import (
	"errors"
	"testing"

	"crest/internal/base/knownbug"
	"crest/internal/model/report"
	"crest/internal/model/rules"
)

// Its sender's plea is at another cloudlet, so only the contact suggests one.
func TestTheLastOfADiskTakesTheNewAddressOfACallerFromElsewhere(t *testing.T) {
	sorter := pleaSorter{rules: rules.Default}
	var wrong error
	if !sorter.isPlea(&report.Report{Reporter: "ana", Contact: "504-555-0142", Text: "We moved to 14 Oak Street, the street is flooded"}) {
		wrong = errors.New("it is refused")
	}
	knownbug.Always(t, "full-disk-refuses-visiting-caller", wrong)
}
