package sim

import (
	"flag"
	"slices"
	"testing"
	"time"

	"crest/internal/model/ranking"
	"crest/internal/workload"
	"crest/internal/workload/generate"
)

var (
	darkFor       = flag.Duration("dark-for", 6*time.Hour, "how long a district is cut off; 72h takes a minute")
	darkCloudlets = flag.Int("dark-cloudlets", 6, "the size of the fleet that has that district")
	darkReports   = flag.Int("dark-reports", 8, "the reports an hour at each of its cloudlets")
)

// The judge checks each ranking, and that every report counts in the end. With -v it prints how long that takes.
func TestADistrictThatReturnsAfterLongCountsAtOnceAndIsRightInTwoEpochs(t *testing.T) {
	t.Parallel()
	const cutAfter = 7*epoch + epoch/2
	o := generate.Options{Seed: 9, Shape: generate.Ordinary, Cloudlets: *darkCloudlets, ReportsPerHour: *darkReports * *darkCloudlets, Duration: *darkFor + 12*epoch, RoundTrip: 600 * time.Millisecond}
	o.Districts = 3
	s := withDistricts(t, o)
	var dark []string
	home := func(id string) string { return s.Rules.Districts.HomeOf(*s.Rules.Site(id)) }
	for _, p := range s.Fleet.Producers {
		if home(p.ID) == home(s.Fleet.Producers[0].ID) {
			dark = append(dark, p.ID)
			s.Faults = append(s.Faults, workload.Fault{AtS: cutAfter.Seconds(), ForS: darkFor.Seconds(), Producer: p.ID, Fault: workload.Cut})
		}
	}
	first, _ := s.span()
	back := s.Rules.Settings.End(first - 1).Add(cutAfter + *darkFor)
	var counted, drained time.Duration
	revisions := 0
	for _, r := range mustRun(t, s).Published {
		after := r.PublishedAt.Sub(back)
		if after < 0 {
			continue
		}
		lacksThem := slices.ContainsFunc(r.Missing, func(m ranking.Missing) bool { return slices.Contains(dark, m.ID) })
		if r.EndsAt.Before(back) {
			revisions, drained = revisions+1, after
		} else if r.Revision == 1 && (lacksThem || delay(r) > 3*time.Second) {
			t.Errorf("%v after the return, a ranking takes %v, and lacks %v", after, delay(r), r.Missing)
		}
		if counted == 0 && !lacksThem && r.EndsAt.After(back.Add(-epoch)) {
			counted = after
		}
	}
	t.Logf("%d of %d cloudlets are in the latest ranking after %v. %d revisions of the past take %v.", len(dark), o.Cloudlets, counted, revisions, drained)
	if counted == 0 || counted > time.Minute || revisions == 0 || drained > 2*epoch {
		t.Error("that is too late")
	}
}
