package streets

import (
	"fmt"
	"testing"

	"crest/internal/model/call"
	"crest/internal/model/report"
)

func TestACarriedCallIsLookedUpAroundItsOwnCloudlet(t *testing.T) {
	carried, got := call.Call{Origin: report.OriginID{Producer: "p1"}}, ""
	for home, theirs := range byHome("p2", []call.Call{carried, carried, {}, carried}) {
		got += fmt.Sprintf("%s:%d ", home, len(theirs))
	}
	if got != "p1:2 p2:1 p1:1 " {
		t.Error(got)
	}
}
