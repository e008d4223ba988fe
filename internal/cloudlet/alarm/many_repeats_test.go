package alarm

import (
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"

	"crest/internal/model/call"
	"crest/internal/model/report"
)

// The cloudlet delivers the first of a device's repeats, among other reports, and a neighbour some stretch of them.
func TestCarryingSomeOfOverAHundredRepeatsCountsNoneTwice(t *testing.T) {
	type way struct{ sent, from, to int }
	ways := []way{{mostSenders, usualRun, usualRun + 2}, {128, usualRun, usualRun + 2}, {128, 108, 128}, {128, 0, 128}, {128, 0, 300}, {20, 0, 300}}
	dice := rand.New(rand.NewPCG(49, 23))
	for range 8 {
		from := dice.IntN(200)
		ways = append(ways, way{110 + dice.IntN(100), from, from + 1 + dice.IntN(200)})
	}
	for _, w := range ways {
		synctest.Test(t, func(t *testing.T) { // A slow machine must not part the fold.
			home := newBoard(newBench(t))
			repeat := func(times int) {
				var reports []report.Report
				for range times {
					reports = append(reports, says("b", "The power is out", ""), says("a", atElm, ""))
				}
				home.save(reports...)
			}
			repeat(w.sent)
			must(0, home.decide(home.settle()[0], call.Closed))
			repeat(w.to - w.sent)
			carrier := home.neighbour()
			isSentinel := func(r report.Report) bool { return r.Reporter == "" }
			carrier.save(slices.DeleteFunc(home.export(home.Log.Head()), isSentinel)[2*w.from : 2*w.to]...)
			want := w.sent + max(w.to-max(w.from, w.sent), 0)
			rows := carrier.settle()
			if len(rows) != 1 || rows[0].Calls != want || (rows[0].State == call.Open) != (want > w.sent) {
				t.Errorf("%+v: %d calls count as %d in %s", w, want, rows[0].Calls, summary(rows))
			}
		})
	}
}
