package rounds

import (
	"slices"
	"testing"
	"time"
)

// lateFleet has five cloudlets and epochs of a minute. Some answer for the second only so long after its end.
func lateFleet(t *testing.T, late map[string]time.Duration) *idleFleet {
	f := newIdleFleet(t, 5, epochsOf(time.Minute))
	f.runUntil(119 * time.Second)
	f.deaf = func(id string, epoch int64) bool { return f.clock.Before(f.settings.End(epoch).Add(late[id])) }
	return f
}

func (f *idleFleet) hears(ids ...string) {
	f.config.Link = func(id string) LinkState {
		if slices.Contains(ids, id) {
			return LinkState{WasHeard: true}
		}
		return LinkState{WasHeard: true, SilentFor: time.Hour}
	}
}

func TestARankingWaitsForAStragglerOnlyWhileItIsHeard(t *testing.T) {
	for heard, want := range map[string][][2]int{"p1": {{5, 0}}, "p0": {{4, 1}, {5, 0}}} {
		f := lateFleet(t, map[string]time.Duration{"p1": 2 * time.Second})
		f.hears(heard)
		if f.runUntil(125 * time.Second); !slices.Equal(f.sizes(1), want) {
			t.Errorf("while %s is heard, the revisions have %v producers and missing", heard, f.sizes(1))
		}
	}
}

func TestALinkThatIsAlwaysLateHoldsUpOneRanking(t *testing.T) {
	f := lateFleet(t, map[string]time.Duration{"p1": 8 * time.Second})
	f.hears("p1")
	f.runUntil(250 * time.Second)
	for _, r := range f.published {
		limit := 1500 * time.Millisecond
		if r.Epoch == f.epoch(1) {
			limit = publishBy - lastExchange
		}
		if delay := r.PublishedAt.Sub(r.EndsAt); r.Revision == 1 && delay > limit {
			t.Errorf("epoch %d came after %v", r.Epoch-f.epoch(0), delay)
		}
	}
}

// Both lag. The time of p2 is then put off, as by a queue, so the ranking waits for it until it is due.
func TestAStragglerThatWaitsForCompanyIsNotLeftOut(t *testing.T) {
	f := lateFleet(t, map[string]time.Duration{"p1": 1300 * time.Millisecond, "p2": time.Minute})
	f.noteComputing(time.Second)
	f.runUntil(121300 * time.Millisecond)
	f.byID["p2"].link.asked[0].lagsAt = benchStart.Add(130 * time.Second)
	f.byID["p2"].link.asked[0].deadline = benchStart.Add(130 * time.Second)
	if f.runUntil(125 * time.Second); !slices.Equal(f.sizes(1), [][2]int{{4, 1}}) {
		t.Errorf("the revisions have %v producers and missing", f.sizes(1))
	}
}

func TestARankingWaitsForAStalledLinkOnlyUntilItCouldHaveBeenHeard(t *testing.T) {
	const trip = 1800 * time.Millisecond
	for _, c := range []struct {
		stalled      bool
		answersAfter time.Duration
		want         [][2]int
		within       time.Duration
	}{
		{false, 1300 * time.Millisecond, [][2]int{{5, 0}}, 1300 * time.Millisecond},
		{true, trip / 2, [][2]int{{5, 0}}, trip / 2},
		{true, 1300 * time.Millisecond, [][2]int{{4, 1}, {5, 0}}, time.Second},
	} {
		f := lateFleet(t, map[string]time.Duration{"p1": c.answersAfter})
		f.hears()
		f.byID["p1"].Pace = func() Pace { return Pace{RoundTrip: trip, Stalled: c.stalled} }
		if f.runUntil(120300 * time.Millisecond); slices.Contains(f.regular.attempt.peers, f.byID["p1"]) == c.stalled {
			t.Errorf("%+v: just after the cut, the step counts on %d cloudlets", c, len(f.regular.attempt.peers))
		}
		if f.runUntil(125 * time.Second); !slices.Equal(f.sizes(1), c.want) {
			t.Fatalf("%+v: the revisions have %v producers and missing", c, f.sizes(1))
		}
		if first := f.published[len(f.published)-len(c.want)]; first.PublishedAt.Sub(first.EndsAt) > c.within {
			t.Errorf("%+v: the ranking came after %v", c, first.PublishedAt.Sub(first.EndsAt))
		}
	}
}
