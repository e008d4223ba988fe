package store

import (
	"testing"
	"time"

	"crest/internal/model/operation"
	"crest/internal/model/report"
)

// The hubs' order allows for no drift, as after a restore from before their clock was put forward.
func TestAReportAfterADrillsEndIsRealThoughItsClockWasBehind(t *testing.T) {
	s, ctx, ended := openStore(t, t.TempDir()), t.Context(), time.Now().Add(-time.Minute)
	must(t, s.SetClock(time.Now().Add(-time.Hour), time.Now(), 0))
	must(t, s.Follow(ctx, operation.Order{List: operation.List{{Drill: true}}}, byFirstWord(true)))
	_, _, err := s.Save(ctx, &report.Report{Text: "plea"}, nil)
	must(t, err)
	must(t, s.SetClock(time.Now(), time.Now(), 0))
	must(t, s.Follow(ctx, operation.Order{List: operation.List{{Drill: true}, {ID: operation.ID(ended.UnixMilli())}}}, byFirstWord(true)))
	if all, err := scanAll(s); err != nil || len(all) != 1 {
		t.Fatalf("the storm has %+v, %v", all, err)
	}
}
