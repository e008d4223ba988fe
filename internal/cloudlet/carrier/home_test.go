package carrier

import (
	"reflect"
	"testing"
	"time"

	"crest/internal/cloudlet/votes"
	"crest/internal/model/holding"
	"crest/internal/model/report"
	"crest/internal/model/rules"
	"crest/internal/step/tally"
)

func TestACountedReportThatComesBackToANewDiskKeepsItsAge(t *testing.T) {
	log, r := openLog(t), rules.Default()
	line, err := ParseLine([]byte(`{"text": "Fire", "crest_origin": {"id": "p1:0000000000000007:1", "latest": "2027-01-05T10:03:00Z"}}`))
	must(t, err)
	s, run := r.Settings, report.Run{First: line.Origin.ID, Count: 1}
	first, window := s.EpochOf(line.Origin.Latest), int64(s.Window)
	line.LapsesAt = s.End(first + window - 1)
	must(t, log.SetClock(s.End(first+1).Add(time.Second), time.Now(), 0))
	_, _, err = log.Save(t.Context(), line.submissionTo(log).Report, nil)
	must(t, err)

	h := NewHoldings(log, rules.Default)
	want := holding.Answer{Held: report.Runs{run}, Parcel: []byte{}, Returns: []holding.Return{{Doubt: holding.Doubt{Copies: report.Runs{run}, Epoch: first}, SavedIn: first + 2}}}
	if got, err := ask(t.Context(), h, holding.Question{}); !reflect.DeepEqual(got, want) {
		t.Errorf("unasked, it tells the hub %+v, %v", got, err)
	}
	must(t, log.SetClock(s.End(first+1+window).Add(time.Second), time.Now(), 0))
	if got, err := ask(t.Context(), h, holding.Question{}); len(got.Held)+len(got.Returns) > 0 {
		t.Errorf("a window later it still tells %+v, %v", got, err)
	}

	r.Carried = []rules.Carried{{Run: run, CountedBy: "p1", Aged: 2}}
	frame, err := rules.FromEntries(r.Entries())
	must(t, err)
	for age := int64(2); age < window; age++ {
		cuts := tally.CutsOf(r, first+age, func(at time.Time) uint64 {
			cut, err := log.CutAt(t.Context(), at)
			must(t, err)
			return cut
		})
		w, err := votes.New(log, "p1", nil).Window(tally.NewReader(frame), cuts, tally.Final)
		must(t, err)
		if got := w.Load(tally.Final); got != (tally.Load{Reports: 1, Mass: uint64(window - age)}) {
			t.Errorf("%d epochs after its first save it weighs %+v", age, got)
		}
	}
}
