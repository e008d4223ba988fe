package alarm

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"crest/internal/model/report"
)

func TestNoUnknownWordMakesARemarkAnAllClear(t *testing.T) {
	const safe = "We have been rescued, thank you Zqaritepu"
	d, dice := newBoard(newBench(t)), rand.New(rand.NewPCG(49, 9))
	var reports []report.Report
	for n := range 400 {
		remark := "We have a dog with us zq"
		for range 4 {
			remark += string([]byte{"bdfgklmnprstvz"[dice.IntN(14)], "aeiou"[dice.IntN(5)]})
		}
		if n == 0 {
			remark = safe
		}
		reports = append(reports, report.Report{Reporter: fmt.Sprint(n), Text: "Please come", Danger: true}, says(fmt.Sprint(n), remark, ""))
	}
	d.save(reports...)
	for _, row := range d.settle() {
		if row.AllClear != (row.LatestText == safe) {
			t.Errorf("after %q, all_clear is %v", row.LatestText, row.AllClear)
		}
	}
}
