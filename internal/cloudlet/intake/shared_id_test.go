package intake

import (
	"errors"
	"fmt"
	"testing"

	"crest/internal/base/knownbug"
)

func TestAWithdrawalSparesAnotherDevicesReportWithTheSameID(t *testing.T) {
	// Two devices number their first reports "1", at two cloudlets. The second moves to the first's cloudlet, and withdraws its own.
	withdrawsThePlea := func(first, second string) bool {
		here, there := start(t), start(t)
		plea := here.post(t, "", fmt.Sprintf(`{"id": "1", "reporter": %q, "text": "We are trapped at 12 Elm Street"}`, first))
		fire := there.post(t, "", fmt.Sprintf(`{"id": "1", "reporter": %q, "text": "Fire at 5 Oak Street"}`, second))
		withdrawal := here.post(t, "", fmt.Sprintf(`{"id": "2", "reporter": %q, "corrects_id": "1", "withdraws": true}`, second))
		if plea.Status != 201 || fire.Status != 201 || withdrawal.Status != 201 {
			t.Fatalf("they got %+v, %+v and %+v", plea, fire, withdrawal)
		}
		return here.newest(t).Report.Corrects == plea.Seq
	}
	if withdrawsThePlea("ana", "bob") {
		t.Fatal("another reporter withdrew the plea")
	}
	var wrong error
	if withdrawsThePlea("app", "app") {
		wrong = errors.New("the other device's plea is withdrawn")
	}
	knownbug.Always(t, "shared-id-withdraws-anothers-report", wrong)
}
