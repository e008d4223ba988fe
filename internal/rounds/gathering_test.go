package rounds

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"crest/internal/base/knownbug"
	"crest/internal/model/ranking"
	"crest/internal/rounds/bounds"
	"crest/internal/rounds/message"
)

func TestAFailoverInABlackoutHoldsNoRankingForTenSeconds(t *testing.T) {
	for _, linked := range [][]string{nil, {"p0", "p1"}} {
		for _, elected := range []time.Duration{28 * time.Second, 31 * time.Second, 33 * time.Second, 33500 * time.Millisecond} {
			f := newIdleFleet(t, 5)
			f.runUntil(27 * time.Second)
			f.succeed(elected)
			for _, id := range linked {
				f.call(id)
			}
			f.runUntil(60 * time.Second)
			for _, r := range f.published {
				if late := r.PublishedAt.Sub(r.EndsAt); r.Revision == 1 && late > 9*time.Second {
					t.Errorf("elected at %v, with %d links: a ranking came after %v", elected, len(linked), late)
				}
			}
			if f.newest(2).Epoch == 0 {
				t.Errorf("elected at %v, with %d links: the epoch has no ranking", elected, len(linked))
			}
		}
	}
}

// The last leader waited for the dark cloudlets, and only then found its disk full. The election ends 6.7 s after the cut.
func TestALateFailoverInABlackoutHoldsNoRankingForTenSeconds(t *testing.T) {
	delayWith := func(linked ...string) time.Duration {
		f := newIdleFleet(t, 5)
		f.runUntil(27 * time.Second)
		f.succeed(36700 * time.Millisecond)
		for _, id := range linked {
			f.call(id)
		}
		f.runUntil(45 * time.Second)
		i := slices.IndexFunc(f.published, func(r ranking.Ranking) bool { return r.Epoch == f.epoch(2) })
		if i < 0 {
			t.Fatalf("with %d links, the epoch has no ranking", len(linked))
		}
		return f.published[i].PublishedAt.Sub(f.published[i].EndsAt)
	}
	if delay := delayWith("p0", "p1", "p2", "p3", "p4"); delay > 10*time.Second {
		t.Fatalf("with the whole fleet, the ranking came after %v", delay)
	}
	var wrong error
	if delay := delayWith("p4"); delay > 10*time.Second {
		wrong = fmt.Errorf("the ranking came after %v", delay)
	}
	knownbug.Always(t, "late-failover-waits-again", wrong)
}

func TestALoneHubThatWasSlowToStartWaitsAsLongForItsFleet(t *testing.T) {
	for _, started := range []time.Duration{28 * time.Second, 31 * time.Second, 34 * time.Second} {
		f := newIdleFleet(t, 2)
		f.runUntil(27 * time.Second)
		f.config.Alone = true
		f.succeed(started)
		for i, id := range []string{"p0", "p1"} {
			f.runUntil(started + 7*time.Second + time.Duration(i)*600*time.Millisecond)
			f.call(id)
		}
		if f.runUntil(45 * time.Second); !slices.Equal(f.sizes(2), [][2]int{{2, 0}}) {
			t.Errorf("started at %v, the revisions have %v producers and missing", started, f.sizes(2))
		}
	}
}

// A starved hub takes 20 s over the hellos of its fleet.
func TestANewLeaderThatIsStillTakingHellosLeavesNobodyOut(t *testing.T) {
	const fleet = 100
	f := newIdleFleet(t, fleet, epochsOf(time.Minute))
	f.runUntil(119 * time.Second)
	f.succeed(121 * time.Second)
	for i, p := range f.peers {
		f.runUntil(121*time.Second + time.Duration(min(i, fleet-few-1))*200*time.Millisecond)
		f.call(p.ID)
	}
	if f.runUntil(142 * time.Second); !slices.Equal(f.sizes(1), [][2]int{{fleet, 0}}) {
		t.Errorf("the revisions have %v producers and missing", f.sizes(1))
	}
}

func TestANewLeaderInABlackoutAnswersARequestWithinElevenSeconds(t *testing.T) {
	f := newIdleFleet(t, 2, epochsOf(time.Minute))
	f.runUntil(61 * time.Second)
	f.succeed(62 * time.Second)
	var answer *ranking.Ranking
	f.Ask(ranking.Query{K: 3}, func(r *ranking.Ranking, err error) { f.must(err); answer = r })
	if f.runUntil(73 * time.Second); answer == nil {
		t.Error("it has no answer")
	}
}

// Its sign came half a second after the cut, and the new leader's call takes 1.9 s there and back. The others' links have long paused by then.
func TestANewLeaderWaitsForASlowLinkThatItHasHeardSinceTheCut(t *testing.T) {
	f := newIdleFleet(t, 10, epochsOf(time.Minute))
	f.runUntil(119 * time.Second)
	f.config.Link = func(string) LinkState {
		return LinkState{WasHeard: true, SilentFor: f.clock.Sub(benchStart.Add(120500 * time.Millisecond))}
	}
	f.succeed(123 * time.Second)
	for _, p := range f.peers[1:] {
		f.call(p.ID)
	}
	f.runUntil(124900 * time.Millisecond)
	f.call("p0")
	if f.runUntil(130 * time.Second); !slices.Equal(f.sizes(1), [][2]int{{10, 0}}) {
		t.Errorf("the revisions have %v producers and missing", f.sizes(1))
	}
}

func TestSilenceSinceTheCutCountsOnlyAgainstACloudletThatWouldHaveSpoken(t *testing.T) {
	type failover struct {
		after        time.Duration
		copies       int
		standsBy     bool
		briefedAbout int64
	}
	for name, change := range map[string]func(*failover){
		"":                                     func(*failover) {},
		"a slow link's signs are on their way": func(o *failover) { o.after = 1500 * time.Millisecond },
		"the fleet sent its copies elsewhere":  func(o *failover) { o.copies = 2 },
		"its link is by TCP":                   func(o *failover) { o.standsBy = false },
		"its push is under a part":             func(o *failover) { o.briefedAbout = 0 },
	} {
		o, f := failover{3 * time.Second, 9, true, 1}, newIdleFleet(t, 10, epochsOf(time.Minute))
		change(&o)
		f.runUntil(119 * time.Second)
		push := &message.Question{ID: 1, Epoch: f.epoch(o.briefedAbout), WantEarlier: true, Sums: &bounds.Request{}}
		f.config.Briefings = map[string]map[string][]byte{"p0": {pushKey: message.Brief{Hello: message.Hello{Log: 1, Resumed: push}}.Encode()}}
		f.config.StandsBy = func(string) bool { return o.standsBy }
		f.hears()
		f.succeed(120*time.Second + o.after)
		f.copies = o.copies
		if isSilent := f.fellSilentAtTheCut(f.byID["p0"], f.epoch(1)); isSilent != (name == "") {
			t.Errorf("%q: it is taken for silent: %t", name, isSilent)
		}
	}
}

// The hub began the operation 10 s before the cut. p0 is heard throughout, and says Hello 3 s after the cut. p1 is heard until the cut, and p2 never.
// p3 is heard throughout too, but was deaf before the switch, and still is.
func TestAnOperationsFirstRankingWaitsForTheCloudletsThatAreStillSwitching(t *testing.T) {
	f := newIdleFleet(t, 20)
	ended := *f.state
	ended.Epoch = f.epoch(-1)
	f.state = &ended
	for _, id := range []string{"p0", "p1", "p2", "p3"} {
		f.hangUp(id)
	}
	f.config.WasCountedAtTheSwitch = func(id string) bool { return id != "p3" }
	f.config.Link = func(id string) LinkState {
		if id == "p1" {
			return LinkState{WasHeard: true, SilentFor: max(f.clock.Sub(benchStart.Add(10*time.Second)), 0)}
		}
		return LinkState{WasHeard: id != "p2", SilentFor: time.Second}
	}
	f.runUntil(13 * time.Second)
	f.call("p0")
	if f.runUntil(19 * time.Second); !slices.Equal(f.sizes(0), [][2]int{{17, 3}}) {
		t.Errorf("the revisions have %v producers and missing", f.sizes(0))
	}
}
