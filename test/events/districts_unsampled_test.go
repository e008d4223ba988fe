package events

import (
	"fmt"
	"slices"
	"testing"

	"crest/internal/base/knownbug"
	"crest/internal/model/district/districttest"
	"crest/internal/model/ranking"
	"crest/internal/model/report"
	"crest/internal/step/tally"
)

// Senders are drawn by a hash, so the test can pick a crowd that chance seldom would.
func TestADistrictMissesNoCrowdThatItsSampleLacks(t *testing.T) {
	t.Parallel()
	const last, crowd, value = 100, 110, 6
	s := newScene(t, 1)
	s.rules().Districts, s.rules().Settings.K, s.rules().DistrictK = districttest.Strips(2, 29, -90.75, 2, 0.5), 2, 1
	s.others(2, 900)
	s.say(last, "Fire at Cypress School", within(20, at(55_000, 0)))
	s.rank()
	reader := tally.NewReader(s.rules())
	lat, lon := at(50_000, 0).Degrees()
	for sender, sent := 0, 0; sent < crowd; sender++ {
		r := report.Report{Reporter: fmt.Sprint("unlucky", sender), Text: "Fire at Heron Market", Location: &report.Location{Lat: lat, Lon: lon, AccuracyM: 10}}
		vote, _ := reader.Vote("p0", s.rules().Site("p0"), 1, &r)
		alone := tally.Window{Cuts: ranking.Cuts{Cut: 1, Earlier: make([]uint64, value)}, Votes: []tally.Vote{vote}}
		if drawn, _ := alone.Sample(tally.Query{At: tally.Final, Stride: value + 1}, 1); len(drawn) == 0 {
			s.save("p0", r)
			sent++
		}
	}
	s.rank()
	var wrong error
	d := s.last.Districts[1]
	if d.Events[0].Reporters != crowd && !slices.ContainsFunc(d.Unresolved, func(u ranking.Unresolved) bool { return u.Score >= crowd*value }) {
		wrong = fmt.Errorf("a crowd scores %d, and the district ends at %d, with %+v unresolved", crowd*value, d.Events[0].Score, d.Unresolved)
	}
	knownbug.Always(t, "district-misses-unsampled-crowd", wrong)
}
