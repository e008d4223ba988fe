package cloudlet

import (
	"strconv"
	"testing"

	"crest/internal/model/report"
	"crest/internal/model/rules"
)

// Its sender's plea is at another cloudlet, so only the contact suggests one.
func TestTheLastOfADiskTakesTheNewAddressOfACallerFromElsewhere(t *testing.T) {
	sorter := pleaSorter{rules: rules.Default}
	if !sorter.isPlea(&report.Report{Reporter: "ana", Contact: "504-555-0142", Text: "We moved to 14 Oak Street, the street is flooded"}) {
		t.Error("it is refused")
	}
}

func TestTheLastOfADiskTakesFewAddressesOfStrangersAndAllOfKnownCallers(t *testing.T) {
	sorter := pleaSorter{rules: rules.Default, hasCalled: func(r *report.Report) bool { return r.Reporter == "ana" }}
	told := report.Report{Contact: "504-555-0142", Text: "The power is out at 14 Oak Street"}
	for i := range 2 * maxPossibleCallers {
		if told.Reporter = strconv.Itoa(i); sorter.isPlea(&told) != (i < maxPossibleCallers) {
			t.Errorf("stranger %d is misjudged", i)
		}
	}
	if told.Reporter = "ana"; !sorter.isPlea(&told) {
		t.Error("the caller is refused")
	}
}
