package fleetclock

import (
	"errors"
	"os"
	"path/filepath"
	"regexp"
	"testing"
	"testing/synctest"
	"time"

	"pgregory.net/rapid"

	_ "crest/internal/base/seeded"
)

func TestTwoWrongClocksOfFiveDragNobodyInAnyOrderOfStarting(t *testing.T) {
	rapid.Check(t, func(draws *rapid.T) {
		wrong := rapid.SliceOfN(rapid.SampledFrom([]time.Time{today.Add(time.Minute), today.AddDate(0, 0, 1), in2037, today.Add(-time.Minute)}), 2, 2).Draw(draws, "wrong")
		walls := rapid.Permutation(append(wrong, today, today, today)).Draw(draws, "order")
		rapid.SyncTest(draws, func(t *rapid.T) {
			clocks := clocksAt(lastRank, walls...)
			for started, c := range clocks {
				c.hubs = len(clocks)
				gossip(clocks[:started+1]...)
			}
			for _, c := range clocks {
				if !c.Now().Equal(today) {
					t.Fatalf("the fleet's clock reads %v", c.Now())
				}
			}
		})
	})
}

func TestAClockInDoubtWaitsForTheCloudletsOrARunningHub(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		clocks := clocksAt(lastRank, in2037, in2037, in2037)
		for _, c := range clocks {
			c.doubts = true
		}
		if gossip(clocks...); clocks[0].Unset() == nil || !clocks[0].Now().Equal(lastRank) {
			t.Errorf("it reads %v", clocks[0].Now())
		}
		clocks[0].resume(reading{today, clocks[0].uptime()})
		if gossip(clocks...); clocks[2].Unset() != nil || !clocks[2].Now().Equal(today) {
			t.Errorf("it reads %v", clocks[2].Now())
		}
	})
}

func TestCloudletsSetTheClockAheadOnlyAsAMajority(t *testing.T) {
	const minute, day = time.Minute, 24 * time.Hour
	for name, c := range map[string]struct {
		step  time.Duration
		leads []time.Duration
		want  time.Duration
	}{
		"all have booted too":       {day, nil, 0},
		"the wall clock is ahead":   {day, []time.Duration{minute}, minute},
		"one of them stood still":   {day, []time.Duration{time.Second, minute, minute}, minute},
		"the wall clock is behind":  {0, []time.Duration{day, day, 2 * day}, day},
		"two of five ask for a day": {minute, []time.Duration{day, day}, 0},
	} {
		if got, overruled := overrule(c.step, c.leads, 5); got != c.want || overruled != (c.want != 0) {
			t.Errorf("%s: the step is %v (%t), want %v", name, got, overruled, c.want)
		}
	}
}

func TestADamagedAnchorSetsNoClock(t *testing.T) {
	dir, uptime := t.TempDir(), func() time.Duration { return time.Hour }
	NewWatch(New(3, lastRank, uptime), nil, dir, "boot").save(reading{today, time.Hour})
	path := filepath.Join(dir, anchorFile)
	for year, want := range map[string]time.Time{"2027-": today, "2037-": lastRank} {
		text := regexp.MustCompile(`20.7-`).ReplaceAll(must(os.ReadFile(path)), []byte(year))
		must(0, os.WriteFile(path, text, 0o600))
		if got := NewWatch(New(3, lastRank, uptime), nil, dir, "boot").clock.Now(); !got.Equal(want) {
			t.Errorf("from %s the clock reads %v", text, got)
		}
	}
}

func TestOnlyAStepOfTheClockEndsTheLinks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		clocks := clocksAt(lastRank, today, today, today)
		gossip(clocks...)
		ended := make(chan error, 1)
		go func() { ended <- clocks[0].AwaitStep(t.Context()) }()
		if time.Sleep(time.Minute); len(ended) > 0 {
			t.Fatal("a clock that runs on ends them")
		}
		clocks[0].correct(clocks[0].Now(), clocks[0].Now().Add(time.Minute))
		if err := <-ended; !errors.Is(err, ErrStepped) {
			t.Errorf("got %v", err)
		}
	})
}

func TestANewFleetOverrulesOnlyAWallClockThatIsYearsAhead(t *testing.T) {
	imaged := today.AddDate(0, -9, 0)
	for name, c := range map[string]struct {
		wall time.Time
		told []time.Time
		want time.Time
	}{
		"the cloudlets know the date":  {in2037, []time.Time{today, in1970, today}, today},
		"they have no clocks":          {in2037, []time.Time{in1970, in1970}, in2037},
		"their cards are months old":   {today, []time.Time{imaged, imaged}, today},
		"one of three is years behind": {in2037, []time.Time{in2037, today, in2037}, in2037},
	} {
		if got, overruled := earlierDate(c.wall, c.told); overruled != (c.want != c.wall) || overruled && got != c.want {
			t.Errorf("%s: it starts from %v (%t)", name, got, overruled)
		}
	}
}
