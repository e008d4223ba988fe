package fleetclock

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	machineclock "crest/internal/cloudlet/clock"
	"crest/internal/hub/access"
	"crest/internal/hub/ledger"
	lt "crest/internal/hub/ledger/ledgertest"
)

var (
	today    = time.Date(2027, 1, 5, 10, 0, 0, 0, time.UTC)
	in1970   = time.Unix(0, 0)
	in2037   = today.AddDate(10, 0, 0)
	lastRank = today.Add(-time.Minute)
)

// clocksAt returns the clocks of some of three hubs, whose wall clocks start as given.
func clocksAt(floor time.Time, walls ...time.Time) (clocks []*Clock) {
	began := time.Now()
	for _, wall := range walls {
		c := New(3, floor, machineclock.Process().Uptime)
		c.wall = func() time.Time { return wall.Add(time.Since(began)) }
		clocks = append(clocks, c)
	}
	return clocks
}

func gossip(clocks ...*Clock) {
	for range 2 {
		for i, from := range clocks {
			for _, to := range clocks {
				if to != from {
					to.Hear(fmt.Sprint(i), from.Tell())
				}
			}
		}
	}
}

func TestOneWildClockDragsNobody(t *testing.T) {
	for _, walls := range [][]time.Time{
		{in1970, today, today}, {in2037, today, today}, {in1970, today, in2037},
		{in1970, today}, {in2037, today}, // the third hub is down
	} {
		for _, floor := range []time.Time{in1970, lastRank} {
			// Nothing tells this case from a hub in 1970 beside one in 2037, so it must wait.
			unsure := floor.Equal(in1970) && len(walls) == 2 && walls[0].Equal(in1970)
			synctest.Test(t, func(t *testing.T) {
				clocks := clocksAt(floor, walls...)
				if told := clocks[0].Tell().Fleet; !told.IsZero() {
					t.Errorf("a hub that has heard nobody offers the time %v", told)
				}
				gossip(clocks...)
				for _, c := range clocks {
					if unsure && !c.Tell().Fleet.IsZero() || !unsure && !c.Now().Equal(today) {
						t.Errorf("with wall clocks %v, the fleet's reads %v", walls, c.Now())
					}
				}
			})
		}
	}
}

func TestTwoWildClocksWaitForTheThird(t *testing.T) {
	for _, floor := range []time.Time{in1970, lastRank} {
		synctest.Test(t, func(t *testing.T) {
			clocks := clocksAt(floor, in1970, in2037, today)
			gossip(clocks[:2]...)
			gossip(clocks...)
			time.Sleep(2 * heardFor) // the right one falls silent again
			gossip(clocks[:2]...)
			for _, c := range clocks {
				if want := today.Add(2 * heardFor); !c.Now().Equal(want) {
					t.Errorf("after a ranking at %v, the fleet's clock reads %v", floor, c.Now())
				}
			}
		})
	}
}

func TestTheClockOutlastsTheHubsThatSetIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		behind := today.Add(-30 * time.Second)
		old := clocksAt(lastRank, today, today, behind)
		gossip(old...)
		time.Sleep(time.Minute)
		// One hub is gone, and another has restarted with its wall clock set back.
		restarted := clocksAt(lastRank, behind)[0]
		gossip(old[2], restarted)
		for _, c := range []*Clock{old[2], restarted} {
			if want := today.Add(time.Minute); !c.Now().Equal(want) {
				t.Errorf("the clock reads %v, not %v", c.Now(), want)
			}
		}
	})
}

func TestALoneHubThatBootsWithoutATimeTakesTheFirstGoodOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := New(0, lastRank, machineclock.Process().Uptime)
		for _, step := range [][2]time.Time{{in1970, lastRank}, {today, today}, {lastRank, today}, {in2037, today}} {
			c.wall = func() time.Time { return step[0] }
			if !c.Now().Equal(step[1]) {
				t.Errorf("with the wall clock at %v it reads %v, not %v", step[0], c.Now(), step[1])
			}
		}
	})
}

// Whatever the wall clocks do, and whichever hub restarts, the fleet's clock stays with the true time.
func TestNoJumpIsFollowed(t *testing.T) {
	jumps := []time.Duration{0, 0, 5 * time.Second, -5 * time.Second, 24 * time.Hour, -24 * time.Hour, 87600 * time.Hour, -876000 * time.Hour}
	for seed := range uint64(50) {
		synctest.Test(t, func(t *testing.T) {
			dice, began, uptime := rand.New(rand.NewPCG(seed, 0)), time.Now(), machineclock.Process().Uptime
			clocks := make([]*Clock, 1+seed%2*2)
			wrong := make([]time.Duration, len(clocks))
			boot := func(i int) {
				clocks[i] = New(len(clocks)/3*3, lastRank, uptime)
				clocks[i].wall = func() time.Time { return today.Add(time.Since(began) + wrong[i]) }
			}
			for i := range clocks {
				boot(i)
			}
			gossip(clocks...)
			clocks[0].Now()
			for range 200 {
				i := dice.IntN(len(clocks))
				if wrong[i] = jumps[dice.IntN(len(jumps))]; len(clocks) > 1 && dice.IntN(10) == 0 {
					boot(i)
				}
				time.Sleep(time.Duration(dice.IntN(3000)) * time.Millisecond)
				gossip(clocks...)
				for _, c := range clocks {
					if off := c.Now().Sub(today.Add(time.Since(began))); off != 0 {
						t.Fatalf("seed %d: with wall clocks off by %v, the fleet's is off by %v", seed, wrong, off)
					}
				}
			}
		})
	}
}

func TestDriftIsFollowedAndSuspendIsCounted(t *testing.T) {
	for _, perSecond := range []time.Duration{-500 * time.Microsecond, 500 * time.Microsecond} {
		var uptime time.Duration
		wall := today
		c := New(0, lastRank, func() time.Duration { return uptime })
		c.wall = func() time.Time { return wall }
		last := c.Now()
		for second := range 86400 {
			// The drift comes as one step every ten minutes, as from a time client without slewing.
			if uptime, wall = uptime+time.Second, wall.Add(time.Second); second%600 == 0 {
				wall = wall.Add(600 * perSecond)
			}
			if passed := c.Now().Sub(last); (passed - time.Second).Abs() > time.Millisecond {
				t.Fatalf("a second took %v", passed)
			}
			last = c.Now()
		}
		uptime, wall = uptime+9*time.Hour, wall.Add(9*time.Hour)
		if now := c.compare(); now.own != 0 || now.warning() != "" {
			t.Errorf("after a day of drift and a night asleep: %+v", now)
		}
	}
}

func TestACorrectionIsTakenOnlyOnAnOperatorsWord(t *testing.T) {
	for step, takes := range map[time.Duration]time.Duration{24 * time.Hour: 0, -30 * time.Second: 30_000 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			hubLedger := lt.Open(t, t.TempDir())
			began, dir, uptime := time.Now(), t.TempDir(), machineclock.Process().Uptime
			var wrong time.Duration
			start := func(boot string) *Watch {
				c := New(0, lastRank, uptime)
				c.wall = func() time.Time { return today.Add(time.Since(began) + wrong) }
				w := NewWatch(c, hubLedger, dir, boot)
				ctx, cancel := context.WithTimeout(t.Context(), time.Second)
				defer cancel()
				must(0, w.Run(ctx))
				return w
			}
			start("first")
			wrong = step
			if w := start("first"); w.clock.compare().own != step || w.State().Jumps != 1 || !strings.Contains(w.State().Warning, "accept-clock") {
				t.Fatalf("after a restart the skew is %v: %+v", w.clock.compare().own, w.State())
			} else if got := must(w.accept(access.Act{By: "ops"})); got != step {
				t.Errorf("the step is %v", got)
			}
			w := start("first")
			for range takes / time.Second {
				time.Sleep(time.Second)
				w.clock.Now()
			}
			if w.clock.compare().own.Abs() > time.Millisecond || w.State().Warning != "" {
				t.Errorf("after the correction the skew is %v", w.clock.compare().own)
			}
			wrong -= 2 * time.Hour
			if _, err := w.accept(access.Act{By: "ops"}); !errors.As(err, new(*ledger.Refusal)) {
				t.Errorf("two hours back gave %v", err)
			}
			if wrong = 48 * time.Hour; start("second").clock.compare().own != 0 {
				t.Error("a new boot did not start from the wall clock")
			}
		})
	}
}

func TestAWaitForTheThirdClockIsExplainedAndEndsWhenOneIsSet(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		clocks := clocksAt(today.AddDate(0, -1, 0), in1970, today)
		if clocks[0].Unset() == nil {
			t.Error("a hub that has heard nobody claims to know the time")
		}
		gossip(clocks...)
		for _, c := range clocks {
			if err := c.Unset(); !errors.Is(err, errClocksDiffer) {
				t.Errorf("got %v", err)
			}
		}
		clocks[0].wall = clocks[1].wall
		gossip(clocks...)
		if c := clocks[1]; c.Unset() != nil || !c.Now().Equal(today) {
			t.Errorf("the clock reads %v: %v", c.Now(), c.Unset())
		}
	})
}

func TestAHubThatHasGoneStillConfirmsTheTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		clocks := clocksAt(in1970, in1970, today, today)
		clocks[0].Hear("gone", clocks[2].Tell())
		time.Sleep(time.Hour)
		gossip(clocks[:2]...)
		if c := clocks[1]; c.Unset() != nil || !c.Now().Equal(today.Add(time.Hour)) {
			t.Errorf("the clock reads %v: %v", c.Now(), c.Unset())
		}
	})
}
