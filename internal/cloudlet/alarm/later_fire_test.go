package alarm

import (
	"fmt"
	"testing"
	"time"

	"crest/internal/base/knownbug"
	"crest/internal/model/plight"
	"crest/internal/model/report"
)

func TestACallersLaterWordOfFireAddsItsSign(t *testing.T) {
	b, began := newBenchAt(t, "p1"), time.Now()
	b.send(report.Report{Reporter: "ana", Text: "We are trapped at 12 Elm Street"}, began)
	later := b.send(report.Report{Reporter: "ana", Text: "The house is on fire"}, began.Add(time.Minute))
	if later.Hazards == 0 {
		t.Fatal("the fire is not even read")
	}
	var wrong error
	if later.Plight.Signs&plight.Fire == 0 {
		wrong = fmt.Errorf("%q has the plight %+v", later.Text, later.Plight)
	}
	knownbug.Always(t, "later-fire-adds-no-points", wrong)
}
