package alarm

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"testing"

	"crest/internal/model/report"
)

func TestNoUnknownWordMakesARemarkAnAllClear(t *testing.T) {
	const safe = "We are all safe now zqaritepu"
	d, dice := newBoard(newBench(t)), rand.New(rand.NewPCG(49, 9))
	var reports []report.Report
	for n := range 150 {
		remark := "We have a dog with us zq"
		for range 4 {
			remark += string([]byte{"bdfgklmnprstvz"[dice.IntN(14)], "aeiou"[dice.IntN(5)]})
		}
		remark = cmp.Or(map[int]string{0: safe, 1: "We have a dog with us zqritedapu"}[n], remark)
		reports = append(reports, report.Report{Reporter: fmt.Sprint(n), Text: cmp.Or(map[int]string{0: atElm}[n], "Please come zqdarazidu"), Danger: true}, says(fmt.Sprint(n), remark, ""))
	}
	d.save(reports...)
	rows := d.settle()
	failIf(t, len(rows) < 150, rows)
	for _, row := range rows {
		if row.AllClear != (row.LatestText == safe) {
			t.Errorf("after %q, all_clear is %v", row.LatestText, row.AllClear)
		}
	}
}
