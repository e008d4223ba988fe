package central

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"crest/internal/base/knownbug"
)

// version is a report of ana's with some more fields.
func version(id, received, fields string) string {
	return strings.Replace(line("p1", id, "ana", received, 0), `"seq": 0`, fields, 1)
}

const withdrawalOfA = `{"producer": "p1", "id": "d", "reporter": "ana", "received": "2027-01-05T10:17:00Z", "corrects_id": "a", "withdraws": true}` + "\n"

func TestAWithdrawalOfAnOriginalEndsItsNewestCorrection(t *testing.T) {
	file := fileOf(line("p1", "a", "ana", "10:00:00", 0), version("b", "10:01:00", `"corrects_id": "a"`), version("c", "10:16:00", `"corrects_id": "b"`), withdrawalOfA)
	var got []string
	if err := Rank(file, rulesOf(t, "2"), nil, summary(&got)); err != nil || !slices.Equal(got, []string{"05: E-1 2/1", "10: E-1 1/1", "15:", "20:"}) {
		t.Errorf("got %q, %v", got, err)
	}
}

func TestAWithdrawalOfAnOriginalEndsACorrectionThatOvertookAnother(t *testing.T) {
	file := fileOf(line("p1", "a", "ana", "10:15:00", 0), version("c", "10:15:30", `"corrects_id": "b"`), version("b", "10:16:00", `"corrects_id": "a"`), withdrawalOfA)
	var got []string
	if err := Rank(file, rulesOf(t, "2"), nil, summary(&got)); err != nil {
		t.Fatal(err)
	}
	var wrong error
	if !slices.Equal(got, []string{"20:"}) {
		wrong = fmt.Errorf("it was taken back: %q", got)
	}
	knownbug.Always(t, "overtaking-correction-stays", wrong)
}
