package bench

import (
	"strings"
	"testing"

	"crest/internal/model/ranking"
	"crest/internal/ops/rehearsal"
	"crest/internal/workload"
)

// withPhotos is a later sight of a ranking, with the given number of photos for each event.
func withPhotos(r *ranking.Ranking, seconds float64, counts ...int) sighting {
	r = clone(r)
	for i, n := range counts {
		r.Events[i].Photos = make([]ranking.Photo, n)
	}
	return sighting{r, at(seconds)}
}

func expectMetrics(t *testing.T, rec *record, want string) {
	t.Helper()
	got := map[string]string{}
	for _, m := range rec.metrics(0) {
		got[m.name] = m.value
	}
	for _, line := range strings.Fields(want) {
		if name, value, _ := strings.Cut(line, "="); got[name] != value {
			t.Errorf("got %s=%s, want %s", name, got[name], value)
		}
	}
}

func TestFiguresLeaveOutTheWarmUp(t *testing.T) {
	expectMetrics(t, soundRecord(), `
		epochs=3 epochs_timed=2 rankings_checked=4 reports_acknowledged=5 sender_behind=0
		ranking_delay_median_s=0.500 ranking_delay_p99_s=3.000 ranking_delay_worst_s=3.000
		ack_median_ms=20.000 ack_worst_ms=40.000 photo1_delay_p99_s=NaN bytes_include_photos=0
		bytes_up_mean=1250 bytes_up_busiest=2000 bytes_down_mean=750 bytes_both_mean=2000 bytes_both_busiest=3000
		budget_share_max=0.5000`)
}

func TestOnlyTheFaultListExcusesACloudlet(t *testing.T) {
	for _, c := range []struct {
		from, to float64
		worst    string
	}{
		{28, 32, "1.000"},   // down at the cut
		{30.5, 40, "1.000"}, // dying just after it
		{15, 21, "1.000"},   // healed less than an epoch ago
		{15, 19, "3.000"},
		{32, 40, "3.000"}, // only after the partial ranking
	} {
		rec := soundRecord()
		rec.outages["b"] = []rehearsal.Outage{{Producer: "b", Fault: workload.Cut, From: at(c.from), To: at(c.to)}}
		expectMetrics(t, rec, "ranking_delay_worst_s="+c.worst)
	}
}

func TestAnEarlyCutStartsTheClock(t *testing.T) {
	rec := soundRecord()
	rec.receipts["a"][3] = receiptAt(19.19, 19.2)
	expectMetrics(t, rec, "ranking_delay_median_s=1.300")
}

func TestASlowSenderIsReported(t *testing.T) {
	rec := soundRecord()
	late := rec.receipts["a"][4]
	late.due = at(23).UnixNano()
	rec.receipts["a"][4] = late
	expectMetrics(t, rec, "sender_behind=1 send_lag_worst_ms=2000.000")
	rec.outages["a"] = []rehearsal.Outage{{Producer: "a", Fault: workload.Pause, From: at(22), To: at(25)}}
	expectMetrics(t, rec, "sender_behind=0")
}

func TestReportsThatMissTheirEpochAreCounted(t *testing.T) {
	rec := soundRecord()
	expectMetrics(t, rec, "sent_after_cut_most=0")
	late := receiptAt(20.01, 20.02)
	late.due = at(19.99).UnixNano()
	rec.receipts["a"][3] = late
	expectMetrics(t, rec, "sender_behind=0 sent_after_cut_most=1")
}

func TestPhotoDelayWaitsForEveryEventThatHasPhotos(t *testing.T) {
	rec := soundRecord()
	rec.photosOf = map[reportKey][]int{{"a", "x"}: {1, 2}, {"a", "y"}: {3}, {"a", "z"}: {4, 4, 4}}
	labels := "epoch,producer,id,event\n102,a,x,E-1\n102,a,y,E-1\n102,a,z,E-2\n102,b,x,E-2\n"
	if err := rec.countAvailablePhotos(strings.NewReader(labels)); err != nil {
		t.Fatal(err)
	}
	e := rec.epochs[1]
	e.see(withPhotos(e.newest(), 22, 1, 0))
	e.see(withPhotos(e.newest(), 24, 2, 1))
	expectMetrics(t, rec, "photo1_delay_worst_s=4.000 photo1_events_short=0 photo3_delay_worst_s=40.000 photo3_events_short=1")
	e.see(withPhotos(e.newest(), 29, 3, 1))
	expectMetrics(t, rec, "photo3_delay_worst_s=9.000 photo3_events_short=0 bytes_include_photos=1")
}
