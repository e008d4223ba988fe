package carrier

import (
	"testing"
	"time"

	"crest/internal/cloudlet/ranked"
	"crest/internal/cloudlet/store"
	"crest/internal/model/report"
	"crest/internal/model/rules"
)

func TestACountedReportLapsesJustAsItLeavesTheWindow(t *testing.T) {
	log, r := openLog(t), rules.Default()
	const first = 5_000_000
	must(t, log.SetClock(r.Settings.End(first-1).Add(time.Second), time.Now(), 0))
	_, _, err := log.Save(t.Context(), &report.Report{Text: "Fire"}, nil)
	must(t, err)
	for age := 1; age <= r.Settings.Window; age++ {
		must(t, log.SetClock(r.Settings.End(first+int64(age)-1).Add(time.Second), time.Now(), 0))
		must(t, ranked.Note(log.Dir(), log, 0, 1))
		must(t, Export(t.Context(), log, r, func(line *Line) error {
			if line.Lapsed != (age == r.Settings.Window) {
				t.Errorf("after %d epochs it has lapsed: %t", age, line.Lapsed)
			}
			return nil
		}))
	}
}

func TestACountedReportLapsesWhileItsExportIsOnTheWay(t *testing.T) {
	log, r := openLog(t), rules.Default()
	const first = 5_000_000
	must(t, log.SetClock(r.Settings.End(first-1).Add(time.Second), time.Now(), 0))
	log.SaveAll(t.Context(), []store.Submission{{Report: &report.Report{Text: "counted"}}, {Report: &report.Report{Text: "not counted"}}})
	must(t, ranked.Note(log.Dir(), log, 0, 1))
	for _, age := range []int{r.Settings.Window - 1, r.Settings.Window} {
		to := openLog(t)
		must(t, to.SetClock(r.Settings.End(first+int64(age)-1).Add(time.Second), time.Now(), 0))
		must(t, Export(t.Context(), log, r, func(line *Line) error {
			if got := line.submissionTo(to).Report.CountedElsewhere; got != (age == r.Settings.Window && line.Seq == 1) {
				t.Errorf("after %d epochs, %q has lapsed: %t", age, line.Text, got)
			}
			return nil
		}))
	}
}
